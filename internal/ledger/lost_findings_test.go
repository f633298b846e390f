package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/audit"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// readAfterABackup has some owners read two jobs that exclude another, and stops the ledgers. It returns all their names.
func readAfterABackup(t *testing.T) (m *matter, cutShort *client.Job, backup string, names []string) {
	m = newMatter(t)
	m.holdCombines.Store(true)
	rival := m.enroll(false)
	submit := func() *client.Job {
		options := client.JobOptions{Cap: client.Percent(100), FreshBudget: true, Readers: job.Readers{Exclude: job.EnrollmentsOf(rival)}}
		j := must.Get(client.NewJob(t.TempDir(), documents(30), options))
		must.Get(m.customer.Submit(t.Context(), j, documents(30), nil))
		return j
	}
	cutShort, backup = submit(), m.backUp()
	submit()
	names = []string{nameOf(rival)}
	for range 6 {
		names = append(names, nameOf(m.enroll(true)))
	}
	m.await("keys", func() bool { return m.keysSeen(cutShort.ID()) > 0 })
	for _, p := range m.Ledgers {
		p.Kill()
	}
	return m, cutShort, backup, names
}

func TestAMergeFindsAForbiddenReaderAmongReadsThatCameAfterTheBackup(t *testing.T) {
	m, cutShort, backup, names := readAfterABackup(t)
	m.restore(backup)
	must.Get(m.operator.Merge(t.Context(), names...))
	if overruns := m.status(cutShort).Overruns; len(overruns) != 1 || !overruns[0].Forbidden {
		t.Errorf("an excluded owner got %d keys, and the status has %v", m.keysSeen(cutShort.ID()), overruns)
	}
}

// With the ledgers and the shards' logs both lost, the restore has the same bytes whether or not anybody read after the backup.
func TestADryRunSaysWhichRecordsARestoreHasCutShort(t *testing.T) {
	m, cutShort, backup, names := readAfterABackup(t)
	for _, log := range must.Get(filepath.Glob(m.inStore("logs", "*", "*", "[1-9]"))) {
		check(t, os.RemoveAll(log))
	}
	m.restore(backup)
	effects := must.Get(m.operator.PreviewMerge(t.Context(), names...)).Effects
	if len(effects) != 2 || slices.ContainsFunc(effects, func(e api.JobEffect) bool { return !e.Partial }) {
		t.Fatalf("of a job that was cut short and one that was lost, the dry run says %+v", effects)
	}
	isPartial := func(doubtsReaders bool) {
		report, _, err := audit.Job(t.Context(), m.customer, audit.Known{Job: cutShort.ID()})
		if err != nil || report.Verdict != audit.Partial || report.ReadersIncomplete != doubtsReaders {
			t.Errorf("where a forbidden reader may be missed: %t, the audit gives %+v, %v", doubtsReaders, report, err)
		}
	}
	isPartial(false)
	must.Get(m.operator.Merge(t.Context(), names...))
	isPartial(true)
	overruns := m.status(cutShort).Overruns
	knownbugs.Expect(t, "restore-loses-a-forbidden-reader", len(overruns) == 0, fmt.Sprintf("an excluded owner got %d keys, and the status has %v", m.keysSeen(cutShort.ID()), overruns))
}

func TestExposureIsIncompleteOnceTheRegisterOfRunsIsLost(t *testing.T) {
	m := newMatter(t)
	m.enroll(true)
	m.enroll(true)
	first := m.run(job.Readers{})
	m.loseRegister()
	if !m.status(first.Job).ExposureIncomplete {
		t.Error("the status gives a bound, though the documents may have been run again")
	}
}

func TestTheReportsSayThatARerunWithNoHandoutMayHideAForbiddenReader(t *testing.T) {
	m := newMatter(t)
	reader, _, rival := m.enroll(true), m.enroll(true), m.enroll(false)
	first := m.run(job.Readers{})
	rerun := m.run(job.Readers{Exclude: job.EnrollmentsOf(rival)})
	m.delete(rerun)
	m.loseHandout(rerun)
	must.Get(m.operator.Merge(t.Context(), nameOf(reader), nameOf(rival)))
	if said := jobtext.OverRuns(m.status(first.Job)); !strings.Contains(said, "a forbidden reader of it may be missed") {
		t.Errorf("an excluded owner read all of it, and the status says %q", said)
	}
	report, _, err := audit.Job(t.Context(), m.customer, audit.Known{Job: first.ID()})
	if err != nil || !report.ReadersIncomplete || report.Verdict != audit.Partial {
		t.Errorf("the audit gives %+v, %v", report, err)
	}
}

func TestAnAuditVerifiesNothingOnceChargesAreLost(t *testing.T) {
	m := newMatter(t)
	reader, _, rival := m.enroll(true), m.enroll(true), m.enroll(false)
	first := m.run(job.Readers{})
	rerun := m.run(job.Readers{Exclude: job.EnrollmentsOf(rival)})
	m.delete(rerun)
	m.loseFolder("archives", "charges", first.ID().String())
	must.Get(m.operator.Merge(t.Context(), nameOf(reader), nameOf(rival)))
	report, _, err := audit.Job(t.Context(), m.customer, audit.Known{Job: first.ID()})
	if err != nil || !report.Incomplete || !report.ReadersIncomplete || report.Verdict != audit.Partial {
		t.Fatalf("the audit gives %+v, %v", report, err)
	}
}

// loseRegister restores a fresh backup without the logs.
func (m *matter) loseRegister() {
	backup := m.backUp()
	for _, p := range m.Ledgers {
		p.Kill()
	}
	m.loseLogs()
	m.restore(backup, "--register-lost")
	clear(m.tagged)
}

func (m *matter) loseFolder(names ...string) {
	for _, stored := range must.Get(filepath.Glob(filepath.Join(m.blobs, filepath.Join(names...), "*"))) {
		for _, path := range append(m.copiesOf(stored), stored) {
			check(m.t, os.RemoveAll(path))
		}
	}
}

// saysIncomplete holds the first run's status, and every line of a dry run, to admit a loss.
func (m *matter) saysIncomplete(a, b ident.Enrollment) {
	if s := m.status(m.runs[0].Job); !s.ExposureIncomplete {
		m.t.Errorf("the status calls its record whole, with the findings %v", s.Overruns)
	}
	effects := must.Get(m.operator.PreviewMerge(m.t.Context(), nameOf(a), nameOf(b))).Effects
	if len(effects) == 0 || slices.ContainsFunc(effects, func(e api.JobEffect) bool { return !e.Partial }) {
		m.t.Errorf("the dry run says %+v", effects)
	}
}

func TestALostHandoutIsAdmittedUntilItIsPutBack(t *testing.T) {
	m := newMatter(t)
	reader, _, rival := m.enroll(true), m.enroll(true), m.enroll(false)
	first := m.run(job.Readers{})
	rerun := m.run(job.Readers{Exclude: job.EnrollmentsOf(rival)})
	m.delete(rerun)
	stored := filepath.Join(m.blobs, "archives", "charges", first.ID().String(), rerun.ID().String()+"-handout")
	handout := must.Get(os.ReadFile(stored))
	m.loseHandout(rerun)
	if m.status(first.Job).ExposureIncomplete {
		t.Error("the status doubts its findings, though nobody has been merged")
	}
	must.Get(m.operator.Merge(t.Context(), nameOf(reader), nameOf(rival)))
	m.saysIncomplete(reader, rival)
	if report, _, err := audit.Job(t.Context(), m.customer, audit.Known{Job: first.ID()}); err != nil || report.Verdict != audit.Partial {
		t.Errorf("the audit gives %+v, %v", report, err)
	}
	m.enroll(true)
	m.run(job.Readers{}) // The charges are whole.
	check(t, os.WriteFile(stored, handout, 0o600))
	if s := m.status(first.Job); s.ExposureIncomplete || len(s.Overruns) != 1 {
		t.Errorf("with the handout back, the findings are %v, and incomplete: %t", s.Overruns, s.ExposureIncomplete)
	}
}

func TestOtherRunsAdmitThatAMiddleRunsArchiveIsLost(t *testing.T) {
	m := newMatter(t)
	reader, _, rival := m.enroll(true), m.enroll(true), m.enroll(false)
	m.run(job.Readers{})
	middle := m.run(job.Readers{Exclude: job.EnrollmentsOf(rival)})
	m.enroll(true)
	m.run(job.Readers{Exclude: job.EnrollmentsOf(reader)})
	must.Get(m.operator.Merge(t.Context(), nameOf(reader), nameOf(rival)))
	for _, p := range m.Ledgers {
		p.Kill()
	}
	m.loseFolder("archives", middle.ID().String())
	for _, p := range m.Ledgers {
		check(t, p.Start())
	}
	m.saysIncomplete(reader, rival)
}

func TestAJobWhoseArchiveAnOldStoreLacksCanBeFinished(t *testing.T) {
	m := newMatter(t)
	m.enroll(true)
	m.enroll(true)
	backup := m.backUp()
	run := m.run(job.Readers{})
	read := func() (labels []client.Label, err error) {
		_, err = m.customer.Read(t.Context(), run.Job, func(l client.Label) error { labels = append(labels, l); return nil })
		return labels, err
	}
	accepted := must.Get(read())
	m.tag(1, true) // It returns once the register has it, and so the archive's name.
	for _, p := range m.Ledgers {
		p.Kill()
	}
	putBack := m.keep(filepath.Join(m.blobs, "archives", run.ID().String()))
	m.loseFolder("archives", run.ID().String())
	m.restore(backup)
	if _, err := read(); client.CodeOf(err) != api.Damaged {
		t.Fatalf("a read with no rows to stand in gives %v", err)
	}

	var groups [][]client.Document
	for docs, err := range documents(30).All {
		check(t, err)
		groups = append(groups, docs)
	}
	must.Get(m.customer.Finish(t.Context(), run.Job, client.FinishOptions{Documents: func(group uint32, _ []string) ([]client.Document, error) { return groups[group], nil }}))
	standsIn := func(a, b client.Label) bool { return a.ID == b.ID && a.Label == b.Label && a.State == client.Local }
	if got := must.Get(read()); !slices.EqualFunc(got, accepted, standsIn) {
		t.Errorf("the rows are %v, and were %v", got, accepted)
	}
	putBack()
	m.await("the accepted rows", func() bool { got, _ := read(); return reflect.DeepEqual(got, accepted) })
}
