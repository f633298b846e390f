package console

import (
	"context"
	"net/http"
	"slices"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

const shownJobs = 1000

type jobsPage struct {
	Jobs    head[api.JobStatus]
	Tallies []tally
	// Unread counts the jobs whose status could not be read.
	Unread int
}

// A tally counts some of the jobs. It is Unknown if a job that could not be read might be one of them.
type tally struct {
	Title, Tone string
	Count       int
	Unknown     bool
}

func listJobs(ctx context.Context, caller *api.Caller) (jobs []api.JobStatus, err error) {
	for request := (api.JobsRequest{}); ; {
		list, err := api.Jobs.Call(ctx, caller, request)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, list.Jobs...)
		if request.Skip = list.Next; list.Next == 0 {
			return jobs, nil
		}
	}
}

func loadJobs(ctx context.Context, caller *api.Caller, r *http.Request) (view, error) {
	jobs, err := listJobs(ctx, caller)
	return jobsView(jobs, searchOf(r)), err
}

// jobsView counts all the jobs, and lists those that the search finds: what needs attention first, and otherwise the newest.
func jobsView(jobs []api.JobStatus, search string) view {
	count := func(is func(api.JobStatus) bool) (n int) {
		for _, j := range jobs {
			if is(j) {
				n++
			}
		}
		return n
	}
	in := func(state job.State) int { return count(func(j api.JobStatus) bool { return j.State == state }) }
	unread := count(func(j api.JobStatus) bool { return j.Problem != "" })
	unreadLive := count(func(j api.JobStatus) bool { return j.Problem != "" && !j.Archived })
	page := jobsPage{Unread: unread, Tallies: []tally{
		{"Running", "", in(job.Running), unreadLive > 0},
		{"Held", "warn", in(job.Held), unreadLive > 0},
		{"Finished", "", in(job.Finished), unread > 0},
		{"In doubt", "warn", count(func(j api.JobStatus) bool { return jobtext.InDoubt(j.Status) }), unread > 0},
		{"Over the cap", "bad", count(func(j api.JobStatus) bool { return len(j.Overruns) > 0 }), unread > 0},
	}}

	jobs = slices.DeleteFunc(jobs, func(j api.JobStatus) bool {
		return !words.Mentions(search, j.Name, j.Customer) && !jobtext.Names(search, j)
	})
	urgency := func(j api.JobStatus) int {
		return slices.Index([]bool{j.State == job.Held || j.Stalled, !j.State.Ended(), len(j.Overruns) > 0, jobtext.InDoubt(j.Status), true}, true)
	}
	slices.Reverse(jobs)
	slices.SortStableFunc(jobs, func(a, b api.JobStatus) int { return urgency(a) - urgency(b) })
	page.Jobs = headOf(jobs, shownJobs)
	return view{Template: "jobs", Title: "Jobs", Section: "jobs", Live: true, Body: page}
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
