package ledger_test

import (
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/job"
)

var needsNDA = job.Readers{Require: "nda"}

func (m *matter) hasFindings(want int, after string) {
	m.t.Helper()
	if overruns := m.status(m.runs[0].Job).Overruns; len(overruns) != want {
		m.t.Fatalf("after %s the findings are %+v, and should be %d", after, overruns, want)
	}
	m.agrees(after)
}

func TestATagThatIsRetiredAfterAJobMakesNoFinding(t *testing.T) {
	m := newMatter(t)
	a, b, laptop, ousted := m.enroll(true), m.enroll(true), m.enroll(false), m.enroll(false)
	backup := m.backUp()
	m.tag(laptop, true)
	m.tag(ousted, true)
	m.tag(ousted, false)
	m.run(needsNDA)
	m.delete(m.run(needsNDA))
	m.tag(ousted, true)
	for e := range m.owner {
		m.tag(e, false)
	}
	m.merge(a, laptop)
	m.hasFindings(0, "a merge")
	m.restore(backup)
	m.hasFindings(0, "a restore")
	m.restore(m.backUp())
	m.merge(a, b)
	m.hasFindings(0, "a merge in the restored cluster")
	m.merge(a, ousted)
	m.hasFindings(1, "a merge with one who lacked the tag while the job ran")
}

func TestTagsThatARestoreTakesMakeNoFinding(t *testing.T) {
	m := newMatter(t)
	a, b := m.enroll(true), m.enroll(true)
	m.run(needsNDA)
	m.loseRegister()
	m.merge(a, b)
	m.hasFindings(0, "a merge")
}

// retireAndMerge takes everybody's tag, and then makes them one owner.
func (m *matter) retireAndMerge() {
	var names []string
	for e := range m.owner {
		names = append(names, nameOf(e))
	}
	must.Get(m.operator.SetTags(m.t.Context(), client.TagsRequest{Names: names, Take: []string{"nda"}}))
	must.Get(m.operator.Merge(m.t.Context(), names...))
}

func newHeldMatter(t *testing.T) (*matter, *client.Job) {
	m := newMatter(t)
	m.holdCombines.Store(true)
	for range 6 {
		m.enroll(true)
	}
	j := must.Get(client.NewJob(t.TempDir(), documents(30), client.JobOptions{Cap: client.Percent(100), Readers: needsNDA}))
	must.Get(m.customer.Submit(t.Context(), j, documents(30), nil))
	m.await("keys", func() bool { return m.keysSeen(j.ID()) > 0 })
	return m, j
}

func TestATagThatIsRetiredBeforeTheArchiveMakesNoFinding(t *testing.T) {
	m, j := newHeldMatter(t)
	must.Get(m.customer.Cancel(t.Context(), j.ID()))
	m.retireAndMerge()
	m.await("an archive", func() bool { return m.status(j).Archived })
	if overruns := m.status(j).Overruns; len(overruns) > 0 {
		t.Errorf("the findings are %+v", overruns)
	}
}

func TestATagThatAllLoseAtOnceDuringAJobMakesNoFinding(t *testing.T) {
	m, j := newHeldMatter(t)
	m.retireAndMerge()
	if overruns := m.status(j).Overruns; len(overruns) > 0 {
		t.Errorf("all had the tag at every key, and the findings are %+v", overruns)
	}
	must.Get(m.customer.Cancel(t.Context(), j.ID()))
	m.await("an archive", func() bool { return m.status(j).Archived })
	if report, _, err := audit.Job(t.Context(), m.customer, audit.Known{Job: j.ID()}); err != nil || report.Violation != nil || len(job.Forbidden(report.Overruns)) > 0 {
		t.Errorf("the audit gives %+v, %v", report, err)
	}
}

func TestATagThatOneLosesAfterTheLastKeyMakesNoFinding(t *testing.T) {
	m, j := newHeldMatter(t)
	var names []string
	for e := range m.owner {
		names = append(names, nameOf(e))
	}
	check(t, m.operator.SetStanding(t.Context(), client.StandingRequest{Role: client.Owner, Names: names, Standing: client.Suspended}))
	m.tag(1, false)
	must.Get(m.operator.Merge(t.Context(), names...))
	knownbugs.Expect(t, "tag-taken-mid-job-makes-a-forbidden-reader", len(m.status(j).Overruns) > 0, "all had the tag at every key, and the status has a finding")
}

func TestARestoreAdmitsThatAnOwnerWhoLostATagBeforeItMayHaveRead(t *testing.T) {
	for name, takenBefore := range map[string]bool{"taken before": true, "taken after": false} {
		t.Run(name, func(t *testing.T) {
			m, j := newHeldMatter(t)
			backup := m.backUp()
			m.tag(1, !takenBefore)
			m.restore(backup)
			m.tag(1, false)
			must.Get(m.operator.Merge(t.Context(), nameOf(1), nameOf(2)))
			if s := m.status(j); len(s.Overruns) > 0 || s.ReadersIncomplete != takenBefore {
				t.Errorf("the findings are %v, and incomplete: %t", s.Overruns, s.ReadersIncomplete)
			}
		})
	}
}
