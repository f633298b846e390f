package ledger_test

import (
	"fmt"
	"testing"

	"capline/client"
	"capline/internal/base/must"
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

func TestATagThatIsTakenDuringAJobMakesNoFindingOfEarlierReads(t *testing.T) {
	m, j := newHeldMatter(t)
	m.retireAndMerge()
	overruns := m.status(j).Overruns
	knownbugs.Expect(t, "tag-taken-mid-job-makes-a-forbidden-reader", len(overruns) > 0, fmt.Sprintf("all had the tag at every key, and the status has %d findings", len(overruns)))
}
