package cli

import (
	"context"
	"strings"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// A rowsReport counts the rows whose doubt the cluster cannot see, since it is sealed in their results or follows from the lists.
type rowsReport struct {
	Apart    int `json:"apart"`
	Outdated int `json:"outdated"`
	// Problem says why they could not be counted.
	Problem string `json:"problem,omitempty"`
}

// rowsOf opens an ended job's results, if it can have such rows and this profile has its secret. Otherwise it returns nil.
func (a *statusCommands) rowsOf(ctx context.Context, c *client.Client, status client.JobStatus) *rowsReport {
	if !status.State.Ended() || !jobdir.SeesFamilies(status.Terms.Function) {
		return nil
	}
	local, err := a.fetchJob(ctx, c, status.ID)
	if err != nil || local.Reading().HasNoFamilies() {
		return nil
	}
	lacking, err := c.Reader().TallyInMatter(results.WithPartial(ctx), local)
	if client.CodeOf(err) == client.Forbidden {
		return nil
	} else if err != nil {
		return &rowsReport{Problem: err.Error()}
	}
	return &rowsReport{Apart: lacking.Apart, Outdated: lacking.Outdated}
}

func (r rowsReport) text() string {
	var parts []string
	if r.Apart > 0 {
		parts = append(parts, words.Number(r.Apart)+" in doubt, since they were labelled apart from the rest of their families")
	}
	if r.Outdated > 0 {
		parts = append(parts, words.Number(r.Outdated)+" outdated, since another batch has changed their families")
	}
	if r.Problem != "" {
		parts = append(parts, "whether any is in doubt is not known: "+r.Problem)
	}
	return strings.Join(parts, "; ")
}

// noteHiddenApartRows says what an earlier release's results do not.
func (a *statusCommands) noteHiddenApartRows(ctx context.Context, jobs []*jobdir.Job) error {
	for _, local := range jobs {
		if mayHide, err := results.MayHideApartRows(ctx, local); err != nil {
			return err
		} else if mayHide {
			a.notef("An earlier capline began job %s, and did not mark a family that its function could take only one document at a time. Such rows look sound here. "+
				"`capline rerun %[1]s --name NEW` makes rows that tell, and so does `capline try` on its input.", words.ShortID(local.ID()))
		}
	}
	return nil
}
