package console

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	shownOwners = 8
	shownGroups = 50
)

type jobPage struct {
	api.JobStatus
	Elapsed string
	Chart   chart
	Largest []ownerExposure
	Over    head[overrun]
	// OtherTerms says what would run, for a job that has been held for owners from its start.
	OtherTerms []string
}

// RunAgain reports whether a later job has run the same documents.
func (p jobPage) RunAgain() bool { return p.LatestRun != ident.Job{} }

// IsMended reports whether a later run has what this job lacks.
func (p jobPage) IsMended() bool { return p.WholeRun != ident.Job{} }

// Why says what bounds the job, while it runs.
func (p jobPage) Why() []jobtext.Figure { return jobtext.Bounds(p.Status) }

// Readers says who may read the job.
func (p jobPage) Readers() string { return jobtext.Readers(p.JobStatus) }

type ownerExposure struct {
	Number      ident.Enrollment
	Name, Class string
	Groups      uint32
}

type overrun struct {
	Owner string
	// Enrollments names all that the owner was enrolled as.
	Enrollments             string
	Read                    int
	Groups                  head[uint32]
	Acknowledged, Forbidden bool
	InRuns, Why             string
}

func loadJob(ctx context.Context, caller *api.Caller, r *http.Request) (view, error) {
	id, err := ident.ParseJob(r.PathValue("id"))
	if err != nil {
		return findJob(ctx, caller, r.PathValue("id"))
	}
	status, err := api.Status.Call(ctx, caller, api.JobRef{Job: id})
	if api.CodeOf(err) == api.NotFound {
		return view{}, errNoSuchJob
	} else if err != nil {
		return view{}, err
	}
	exposures, err := api.Exposures.Call(ctx, caller, api.ExposuresRequest{Job: id})
	if err != nil {
		return view{}, err
	}
	// Once owners have read anything, a new job would expose the same documents a second time.
	var plan job.Plan
	if status.Hold == job.HoldOwners && status.Reads == 0 && status.Rerun == nil {
		plan, err = api.Plan.Call(ctx, caller, api.PlanRequest{Terms: status.Terms})
	}
	return jobView(status, exposures, plan), err
}

// findJob leads to the job that a short ID or a name stands for, or to a list if it could be several.
func findJob(ctx context.Context, caller *api.Caller, text string) (view, error) {
	jobs, err := listJobs(ctx, caller)
	switch jobs = slices.DeleteFunc(jobs, func(j api.JobStatus) bool { return !jobtext.Names(text, j) }); {
	case err != nil:
		return view{}, err
	case len(jobs) == 0:
		return view{}, api.Errorf(api.NotFound, "you have no job whose name is %.80q, or whose ID starts so", text)
	case len(jobs) == 1:
		return view{Redirect: "/jobs/" + jobs[0].ID.String()}, nil
	}
	return view{Redirect: "/?q=" + url.QueryEscape(text)}, nil
}

func jobView(status api.JobStatus, list api.ExposureList, plan job.Plan) view {
	page, end := jobPage{JobStatus: status}, time.Now()
	if plan != (job.Plan{}) {
		page.OtherTerms = jobtext.OtherTerms(status.Terms, plan, jobtext.SmallestCapRegrouped(status.Terms, plan, intake.DefaultDocsPerGroup))
	}
	// Customers are told only the names of owners who are over the cap or excluded.
	name := func(e ident.Enrollment) string {
		return cmp.Or(status.Names[e], list.Names[e], "Owner "+strconv.Itoa(int(e)))
	}
	if status.EndedMs != 0 {
		end = time.UnixMilli(status.EndedMs)
	}
	page.Elapsed = words.Span(end.Sub(time.UnixMilli(status.OpenedMs)))

	// The list is the later of the two reads, so the figures beside the chart come from it too.
	page.Limit, page.Owners, page.Lifted = list.Limit, uint32(list.Owners), list.Limit > status.Terms.FirstLimit()
	groups := make([]uint32, len(list.Exposures))
	for i, e := range list.Exposures {
		groups[i], page.LargestExposure = e.Groups, max(page.LargestExposure, e.Groups)
	}
	page.Chart = newChart(groups, list.Limit, list.Cap)
	for _, e := range headOf(list.Exposures, shownOwners).Items {
		page.Largest = append(page.Largest, ownerExposure{e.Owner, name(e.Owner), classOf(e.Groups, list.Limit, list.Cap), e.Groups})
	}

	var overruns []overrun
	for _, o := range status.Overruns {
		var names []string
		for _, e := range o.Enrollments {
			names = append(names, name(e))
		}
		overruns = append(overruns, overrun{name(o.Owner), strings.Join(names, ", "), len(o.Groups), headOf(o.Groups, shownGroups), o.Acknowledged, o.Forbidden, jobtext.InRuns(o), jobtext.Why(status, o)})
	}
	page.Over = headOf(overruns, shownOwners)
	return view{Template: "job", Title: "Job " + words.ShortID(status.ID), Section: "jobs", Live: !status.State.Ended(), Job: status.ID.String(), Body: page}
}
