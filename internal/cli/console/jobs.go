package console

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

const shownUploads = 1000

type jobsPage struct {
	Uploads head[*upload]
	Tallies []tally
	// Shown, if set, is the tally whose jobs alone are listed.
	Shown *tally
	// Unread counts the jobs whose status could not be read.
	Unread int
}

// A tally counts some of the jobs. It is Unknown if a job that could not be read might be one of them.
type tally struct {
	Key, Title, Tone string
	Count            int
	Unknown          bool
	counts           func(api.JobStatus) bool
	// live tallies count no archived job.
	live bool
}

func (t *tally) mightCount(j api.JobStatus) bool { return j.Problem != "" && (!t.live || !j.Archived) }

func listJobs(ctx context.Context, caller *api.Caller) (jobs []api.JobStatus, err error) {
	for request := (api.JobsRequest{}); ; {
		list, err := api.Jobs.Call(ctx, caller, request)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, list.Jobs...)
		request.Skip = list.Next
		if list.Next == 0 {
			return jobs, nil
		}
	}
}

func loadJobs(ctx context.Context, caller *api.Caller, r *http.Request) (view, error) {
	jobs, err := listJobs(ctx, caller)
	return jobsView(jobs, searchOf(r), r.URL.Query().Get("show")), err
}

// jobsView counts all the jobs, and lists those that the search finds among the ones that a tally counts, if show names one.
func jobsView(jobs []api.JobStatus, search, show string) view {
	page := jobsPage{Tallies: []tally{
		{Key: "running", Title: "Running", live: true, counts: func(j api.JobStatus) bool { return j.State == job.Running }},
		{Key: "held", Title: "Held", Tone: "warn", live: true, counts: func(j api.JobStatus) bool { return j.State == job.Held }},
		{Key: "finished", Title: "Finished", counts: func(j api.JobStatus) bool { return j.State == job.Finished }},
		{Key: "in-doubt", Title: "In doubt", Tone: "warn", counts: func(j api.JobStatus) bool { return jobtext.InDoubt(j.Status) }},
		{Key: "over-the-cap", Title: "Over the cap", Tone: "bad", counts: func(j api.JobStatus) bool { return j.IsOverCap() }},
	}}
	if hasForbidden := func(j api.JobStatus) bool { return len(job.Forbidden(j.Overruns)) > 0 }; slices.ContainsFunc(jobs, hasForbidden) {
		page.Tallies = append(page.Tallies, tally{Key: "forbidden", Title: "Forbidden reader", Tone: "bad", counts: hasForbidden})
	}
	for _, j := range jobs {
		if j.Problem != "" {
			page.Unread++
		}
	}
	for i := range page.Tallies {
		t := &page.Tallies[i]
		for _, j := range jobs {
			t.Unknown = t.Unknown || t.mightCount(j)
			if t.counts(j) {
				t.Count++
			}
		}
		if t.Key == show {
			page.Shown = t
		}
	}

	uploads := slices.DeleteFunc(uploadsOf(jobs), func(u *upload) bool {
		u.Runs = slices.DeleteFunc(u.Runs, func(r run) bool {
			found := words.Mentions(search, r.Name, r.Customer) || u.Several && words.Mentions(search, u.Name) || jobtext.Names(search, r.JobStatus) ||
				r.Terms.Readers.Require.Has(strings.ToLower(search))
			return !found || page.Shown != nil && !page.Shown.counts(r.JobStatus) && !page.Shown.mightCount(r.JobStatus)
		})
		return len(u.Runs) == 0
	})
	slices.SortStableFunc(uploads, func(a, b *upload) int { return a.urgency() - b.urgency() })
	page.Uploads = headOf(uploads, shownUploads)
	return view{Template: "jobs", Title: "Jobs", Section: "jobs", Live: true, Search: search, Show: show, Body: page}
}

// toneOf colours a job by the worst that is true of it.
func toneOf(j api.JobStatus) string {
	switch {
	case len(j.Overruns) > 0:
		return "bad"
	case j.Problem != "" || len(jobtext.Warnings(j.Status)) > 0:
		return "warn"
	}
	return string(j.State)
}
