package console

import (
	"strings"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func TestPagesSayWhatHoldsAndAdviseWhatWorks(t *testing.T) {
	later := ident.Job{0xab}
	page := func(s api.JobStatus) view {
		s.Terms.Groups, s.Terms.Cap = 500, 160
		return jobView(s, api.ExposureList{Limit: 80, Cap: 160}, job.Plan{})
	}
	tagged := api.JobStatus{Name: "mail", Status: job.Status{State: job.Held, Hold: job.HoldOwners, Reason: "too few", Terms: job.Terms{Readers: job.Readers{Require: "de nda"}}}}
	waiting := &layout.Replica{Waiting: "the store's error"}
	for _, c := range []struct {
		view
		want, never string
	}{
		{page(api.JobStatus{Status: job.Status{State: job.Finished, Faulty: 3, Accepted: 500}}), "capline finish", "is held"},
		{page(tagged), "capline invite NAME --tag de --tag nda<", "no label"},
		{page(api.JobStatus{Runs: 2, LatestLimit: 140, Status: job.Status{LargestExposure: 98}}), "dealt up to 140 groups for now", "gets nothing more"},
		{page(api.JobStatus{LatestRun: later, LatestDeleted: true}), "which was deleted", "/jobs/ab"},
		{page(api.JobStatus{Status: job.Status{Overruns: []job.Overrun{{Forbidden: true, Groups: []uint32{1}, Runs: []ident.Job{later}}}}}), "1 group against the terms of job ab", "further key."},
		{jobsView([]api.JobStatus{tagged}, "NDA", ""), "mail", "matches."},
		{view{Template: "fleet", Body: fleetPage{Owners: []api.Account{{Tags: "de nda", VoidTags: "nda"}}}}, "merged with it lacks: nda", "lacks: de"},
		{view{Template: "cluster", Body: clusterPage{
			Health: layout.Health{Nodes: []layout.NodeHealth{{Node: layout.Node{ID: 1, Zone: "east"}}}},
			Groups: []groupRow{{Cells: []*layout.Replica{waiting}}},
		}}, "Ledger 1, in zone <bdi>east", "s error"},
	} {
		var html strings.Builder
		c.User = &user{Role: api.Operator}
		ok(0, templates.ExecuteTemplate(&html, c.Template+".html", c.view))(t)
		if text := html.String(); !strings.Contains(text, c.want) || strings.Contains(text, c.never) {
			t.Errorf("want %q and not %q, in:\n%s", c.want, c.never, text)
		}
	}
}
