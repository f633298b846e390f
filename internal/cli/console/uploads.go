package console

import (
	"cmp"
	"slices"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An upload is some documents, and those of their runs that a page lists.
type upload struct {
	ID ident.Job
	// Name is that of the first run. Several tells that there has been another.
	Name    string
	Several bool
	Runs    []run
}

type run struct {
	api.JobStatus
	Number uint32
}

// uploadsOf gathers jobs, which come oldest first, by upload. The upload that was run last comes first.
func uploadsOf(jobs []api.JobStatus) (uploads []*upload) {
	byID := map[ident.Job]*upload{}
	for _, j := range slices.Backward(jobs) {
		id, number := j.ID, uint32(1)
		if j.Rerun != nil {
			id, number = j.Rerun.Input, j.Rerun.Earlier+1
		}
		u := byID[id]
		if u == nil {
			u = &upload{ID: id, Name: "Upload " + words.ShortID(id)}
			byID[id], uploads = u, append(uploads, u)
		}
		if j.Rerun == nil {
			u.Name = cmp.Or(j.Name, u.Name)
		}
		u.Several, u.Runs = u.Several || j.Rerun != nil, append(u.Runs, run{j, number})
	}
	return uploads
}

// urgency is least for the upload that most needs attention.
func (u *upload) urgency() int {
	least := 4
	for _, j := range u.Runs {
		least = min(least, slices.Index([]bool{j.State == job.Held || j.Stalled, !j.State.Ended(), len(j.Overruns) > 0, jobtext.InDoubt(j.Status), true}, true))
	}
	return least
}
