package ledger_test

import (
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/proto/api"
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

func TestReplacingAnInvitationAfterATagIsRetiredMakesNoFinding(t *testing.T) {
	m := newMatter(t)
	a, b, stranger := m.enroll(true), m.enroll(true), m.enroll(false)
	m.run(needsNDA)
	m.tag(a, false)
	m.tag(b, false)
	replacement := m.enroll(false)
	m.runs[0].tagged[replacement] = true // It stands for its owner, who had the tag.
	m.merge(a, replacement)
	m.hasFindings(0, "a merge with the replacement")
	m.merge(replacement, stranger)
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
	must.Get(m.operator.SetTags(m.t.Context(), client.TagsRequest{Names: m.everybody(), Take: []string{"nda"}}))
	must.Get(m.operator.Merge(m.t.Context(), m.everybody()...))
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

func (m *matter) everybody() (names []string) {
	for e := range m.owner {
		names = append(names, nameOf(e))
	}
	return names
}

func (m *matter) setEverybody(standing api.Standing) {
	check(m.t, m.operator.SetStanding(m.t.Context(), client.StandingRequest{Role: client.Owner, Names: m.everybody(), Standing: standing}))
}

// mergeEverybody holds the dry run, the status and the audit to one answer about a forbidden reader.
func (m *matter) mergeEverybody(j *client.Job, forbidden bool) {
	m.t.Helper()
	effects := must.Get(m.operator.PreviewMerge(m.t.Context(), m.everybody()...)).Effects
	must.Get(m.operator.Merge(m.t.Context(), m.everybody()...))
	report, _, err := audit.Job(m.t.Context(), m.customer, audit.Known{Job: j.ID()})
	if err != nil || report.Violation != nil {
		m.t.Fatalf("the audit gives %+v, %v", report, err)
	}
	_, audited := report.Exposure()
	if found := m.status(j).Overruns; effects[0].Forbidden != forbidden || len(found) > 0 != forbidden || len(audited) > 0 != forbidden {
		m.t.Errorf("the dry run says %+v, the status %+v, and the audit %+v", effects[0], found, audited)
	}
}

func TestATagThatOneLosesAfterTheLastKeyMakesNoFinding(t *testing.T) {
	m, j := newHeldMatter(t)
	m.setEverybody(client.Suspended)
	m.tag(1, false)
	m.mergeEverybody(j, false)
}

func TestADeletedRerunKnowsWhetherAKeyLeftAfterATagWasLost(t *testing.T) {
	for name, readsOn := range map[string]bool{"none did": false, "one did": true} {
		t.Run(name, func(t *testing.T) {
			m := newMatter(t)
			for range 6 {
				m.enroll(true)
			}
			laptop := m.enroll(false)
			m.tag(laptop, true)
			first := must.Get(client.NewJob(t.TempDir(), documents(30), client.JobOptions{Cap: client.Percent(100)}))
			must.Get(m.customer.Submit(t.Context(), first, documents(30), nil))
			m.await("an archive", func() bool { return m.status(first).Archived })
			m.holdCombines.Store(true)
			rerun := must.Get(m.customer.Rerun(t.Context(), first, client.RerunOptions{Name: "again", Readers: needsNDA})).Job
			m.await("keys", func() bool { return m.keysSeen(rerun.ID()) > 0 })
			m.setEverybody(client.Suspended)
			m.tag(laptop, false)
			if before := m.status(rerun).Grants; readsOn {
				late := m.enroll(true)
				m.enroll(true)
				m.await("a later key", func() bool {
					return m.status(rerun).Grants > before && len(must.Get(m.customer.GivenTo(t.Context(), rerun.ID(), nameOf(late))).Groups) > 0
				})
			}
			must.Get(m.customer.Cancel(t.Context(), rerun.ID()))
			m.await("an archive", func() bool { return m.status(rerun).Archived })
			check(t, m.customer.Delete(t.Context(), rerun.ID()))
			m.mergeEverybody(first, readsOn)
		})
	}
}

func TestARestoreAdmitsThatAnOwnerWhoLostATagBeforeItMayHaveRead(t *testing.T) {
	for name, takenBefore := range map[string]bool{"taken before": true, "taken after": false} {
		t.Run(name, func(t *testing.T) {
			m, j := newHeldMatter(t)
			m.setEverybody(client.Suspended) // A restore would know of a later key, and rightly make it a finding.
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
