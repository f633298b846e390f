package console

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	shownJobs   = 1000
	shownOwners = 8
	shownGroups = 50
)

type jobsPage struct {
	Jobs                              head[api.JobStatus]
	Running, Held, Finished, Overruns int
}

func loadJobs(ctx context.Context, caller *api.Caller, _ *http.Request) (view, error) {
	var jobs []api.JobStatus
	for request := (api.JobsRequest{}); ; {
		list, err := api.Jobs.Call(ctx, caller, request)
		if err != nil {
			return view{}, err
		}
		jobs = append(jobs, list.Jobs...)
		if request.Skip = list.Next; list.Next == 0 {
			break
		}
	}
	return jobsView(jobs), nil
}

// jobsView puts what needs attention first, and otherwise the newest.
func jobsView(jobs []api.JobStatus) view {
	urgency := func(j api.JobStatus) int {
		return slices.Index([]bool{j.State == job.Held, !j.State.Ended(), len(j.Overruns) > 0, true}, true)
	}
	slices.Reverse(jobs)
	slices.SortStableFunc(jobs, func(a, b api.JobStatus) int { return urgency(a) - urgency(b) })

	page, states := jobsPage{Jobs: headOf(jobs, shownJobs)}, map[job.State]int{}
	for _, j := range jobs {
		if states[j.State]++; len(j.Overruns) > 0 {
			page.Overruns++
		}
	}
	page.Running, page.Held, page.Finished = states[job.Running], states[job.Held], states[job.Finished]
	return view{Template: "jobs", Title: "Jobs", Section: "jobs", Live: true, Body: page}
}

type jobPage struct {
	api.JobStatus
	Elapsed string
	Chart   chart
	Largest []ownerExposure
	Over    head[overrun]
}

type ownerExposure struct {
	Name, Class string
	Groups      uint32
}

type overrun struct {
	Owner        string
	Read         int
	Groups       head[uint32]
	Acknowledged bool
}

func loadJob(ctx context.Context, caller *api.Caller, r *http.Request) (view, error) {
	id, err := ident.ParseJob(r.PathValue("id"))
	if err != nil {
		return view{}, api.Errorf(api.NotFound, "%v", err)
	}
	status, err := api.Status.Call(ctx, caller, api.JobRef{Job: id})
	if err != nil {
		return view{}, err
	}
	exposures, err := api.Exposures.Call(ctx, caller, api.ExposuresRequest{Job: id})
	if err != nil {
		return view{}, err
	}
	return jobView(status, exposures), nil
}

func jobView(status api.JobStatus, list api.ExposureList) view {
	page, end := jobPage{JobStatus: status}, time.Now()
	if status.EndedMs != 0 {
		end = time.UnixMilli(status.EndedMs)
	}
	page.Elapsed = words.Span(end.Sub(time.UnixMilli(status.OpenedMs)))

	// The list is the later of the two reads, so the figures beside the chart come from it too.
	page.Limit, page.Owners = list.Limit, uint32(list.Owners)
	groups := make([]uint32, len(list.Exposures))
	for i, e := range list.Exposures {
		groups[i], page.LargestExposure = e.Groups, max(page.LargestExposure, e.Groups)
	}
	page.Chart = newChart(groups, list.Limit, list.Cap)
	for _, e := range headOf(list.Exposures, shownOwners).Items {
		page.Largest = append(page.Largest, ownerExposure{ownerName(e.Owner, list.Names), classOf(e.Groups, list.Limit, list.Cap), e.Groups})
	}

	var overruns []overrun
	for _, o := range status.Overruns {
		overruns = append(overruns, overrun{ownerName(o.Owner, status.Names), len(o.Groups), headOf(o.Groups, shownGroups), o.Acknowledged})
	}
	page.Over = headOf(overruns, shownOwners)
	return view{Template: "job", Title: "Job " + words.ShortID(status.ID), Section: "jobs", Live: !status.State.Ended(), Body: page}
}

// ownerName falls back on the number, since customers are not told the names of owners who kept to the cap.
func ownerName(owner ident.Enrollment, names map[ident.Enrollment]string) string {
	if name := names[owner]; name != "" {
		return name
	}
	return "Owner " + strconv.Itoa(int(owner))
}
