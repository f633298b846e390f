package console

import (
	"crypto/sha256"
	"strings"
	"testing"

	"capline/internal/inference/shipped"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestAJobsPagePromisesAndAdvisesOnlyWhatHolds(t *testing.T) {
	later, faulty := ident.Job{0xab}, job.Status{State: job.Finished, Accepted: 500, Faulty: 3}
	held, model := job.Status{State: job.Held, Hold: job.HoldOwners, Reason: "too few", LargestExposure: 98}, faulty
	tagged, strict := held, held
	tagged.Terms.Readers.Require, strict.Terms.MergeMargin = "de nda", 2
	model.Terms.Function = spec.Spec{Module: sha256.Sum256(shipped.Module()), Data: spec.Data{Bytes: 1}}
	forbidden := func(owner ident.Enrollment) job.Status {
		readers := job.Readers{Require: "nda", Exclude: job.EnrollmentsOf(7)}
		return job.Status{Terms: job.Terms{Readers: readers}, Overruns: []job.Overrun{{Forbidden: true, Enrollments: []ident.Enrollment{1, owner}}}}
	}
	for _, c := range []struct {
		status      api.JobStatus
		want, never string
	}{
		{api.JobStatus{Runs: 2, Status: held}, "may rise to 160 groups", "gets nothing more"},
		{api.JobStatus{Runs: 2, Status: strict}, "gets nothing more from this run", "may rise"},
		{api.JobStatus{Status: held}, "Cancel the job after that", "owners tag"},
		{api.JobStatus{Status: tagged}, "capline owners tag de NAME &amp;&amp; capline owners tag nda NAME", "--model"},
		{api.JobStatus{RerunOwnersMissing: 4, Status: faulty}, "WOULD BE HELD for 4 more owners", "cancel"},
		{api.JobStatus{LatestRun: later, WholeRun: later, Status: faulty}, "capline results ab", "capline rerun"},
		{api.JobStatus{LatestRun: later, LatestLimit: 80, Status: faulty}, "capline status ab", "capline rerun"},
		{api.JobStatus{Status: model}, "--failed --model FILE", "--function FILE"},
		{api.JobStatus{Status: forbidden(7)}, "and is excluded<", "required tag"},
		{api.JobStatus{Status: forbidden(8)}, "and lacks the required tag nda", "is excluded"},
		{api.JobStatus{Status: job.Status{State: job.Finished, Dependent: []ident.Task{ident.GroupTask(1)}}}, "--failed", "no label"},
		{api.JobStatus{Status: job.Status{State: job.Running, Dependent: []ident.Task{ident.GroupTask(1)}}}, "check them again", "--failed"},
		{api.JobStatus{Status: job.Status{State: job.Finished, Dependent: []ident.Task{ident.CombineTask(1)}}}, "nothing need be done", "--failed"},
	} {
		terms := &c.status.Terms
		terms.Groups, terms.Documents, terms.Cap, c.status.Stored = 500, 500, 160, 500
		v := jobView(c.status, api.ExposureList{Limit: 80, Cap: 160}, job.Plan{})
		var html strings.Builder
		v.User = &user{Role: api.Operator}
		ok(0, templates.ExecuteTemplate(&html, "job.html", v))(t)
		if text := html.String(); !strings.Contains(text, c.want) || strings.Contains(text, c.never) {
			t.Errorf("want %q and not %q, in:\n%s", c.want, c.never, text)
		}
	}
}

func TestASearchIgnoresAccentsAndKeepsItsFilter(t *testing.T) {
	jobs := []api.JobStatus{{Name: "Zoë's mail", Status: job.Status{State: job.Held}}, {Name: "Zoe's notes", Status: job.Status{State: job.Finished}}}
	for _, search := range []string{"zoe", "ZOË", "Zoe\u0308"} {
		page := rendered(t, jobsView(jobs, search, "held"))
		if !strings.Contains(page, "s mail") || strings.Contains(page, "s notes") || !strings.Contains(page, `name="show" value="held"`) || !strings.Contains(page, "show=finished&amp;q=") {
			t.Errorf("a search for %s gives:\n%s", search, page)
		}
	}
}
