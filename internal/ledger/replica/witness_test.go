package replica

import (
	"errors"
	"os"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
)

func (c *cluster) newWitness(number uint32) Witness {
	return Witness{Store: must.Get(blob.Open(c.t.TempDir())), Number: number}
}

// takeUp gives every host a setting, and returns the leader that has it.
func (c *cluster) takeUp(next Witness) *Group[tallyState] {
	c.marks.Witness = next
	for _, n := range c.nodes {
		n.boot.Load().host.SetWitness(next)
	}
	c.await("a leader has the setting", func() bool { return c.propose() == nil && c.leader().group(0).Status().Witness == next.Number })
	return c.leader().group(0)
}

// keep returns a function that puts the stopped nodes' folders and their settings back, with a copy of the store.
func (c *cluster) keep() (putBack func()) {
	marks, dirs := c.marks, map[*node]string{}
	marks.Store = must.Get(blob.Open(c.t.TempDir()))
	for info, err := range c.marks.Store.List(c.t.Context(), "") {
		c.must(err)
		body := must.Get(c.marks.Store.Get(c.t.Context(), info.Key))
		c.must(errors.Join(marks.Store.Put(c.t.Context(), info.Key, body, info.Size), body.Close()))
	}
	for _, n := range c.nodes {
		dirs[n] = c.t.TempDir()
		c.must(os.CopyFS(dirs[n], os.DirFS(n.dir)))
	}
	return func() {
		c.marks = marks
		for n, dir := range dirs {
			n.dir = dir
		}
	}
}

func (c *cluster) awaitHalt(halt Halt) {
	c.t.Helper()
	c.await("every replica halts", func() bool {
		if c.propose() == nil {
			c.t.Fatal("a command was confirmed")
		}
		for _, n := range c.nodes {
			if n.group(0).Status().Halt != halt {
				return false
			}
		}
		return true
	})
}

func TestAWitnessIsSetReplacedAndDroppedUnderLoadWithNoDoubt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, 1)
	c.start(c.nodes...)
	stop := c.load()
	c.awaitProgress(10)
	first := c.newWitness(1)
	for _, next := range []Witness{first, {Store: first.Store, Number: 2}, c.newWitness(3), {Number: 4}, {Store: first.Store, Number: 5}} {
		former := c.marks
		c.must(former.SeedWitness(t.Context(), 0, next))
		if status := c.takeUp(next).Status(); status.Doubt != (Doubt{}) || status.Witnessed != (next.Store != nil) {
			t.Fatalf("under setting %d: %+v", next.Number, status)
		}
		c.must(former.ReleaseWitness(t.Context(), 0))
		c.awaitProgress(10)
	}
	stop()
	c.agree(c.nodes...)
}

func TestAWitnessThatWasNotSeededLeavesADoubt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, 1)
	c.start(c.nodes...)
	c.agree(c.nodes...)
	leader := c.takeUp(c.newWitness(1))
	if doubt := leader.Doubt(); doubt.Why != WitnessEmpty || !errors.Is(leader.Prove(t.Context(), Doubt{}), ErrOtherDoubt) {
		t.Fatalf("the doubt is %+v", doubt)
	}
	c.await("the proof", func() bool { g := c.leader().group(0); return g.Prove(t.Context(), g.Doubt()) == nil })
	c.kill(c.nodes...)
	c.start(c.nodes...)
	if doubt := c.leader().group(0).Doubt(); doubt != (Doubt{}) {
		t.Errorf("%+v stands after its proof", doubt)
	}
}

func TestHostsThatGoBackToBeforeAChangeOfWitnessStop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, 1)
	c.marks.Witness = c.newWitness(1)
	c.start(c.nodes...)
	c.agree(c.nodes...)
	c.kill(c.nodes...)
	putBack, former, next := c.keep(), c.marks, c.newWitness(2)
	c.must(former.SeedWitness(t.Context(), 0, next))
	c.marks.Witness = next
	c.start(c.nodes...)
	c.agree(c.nodes...)
	c.must(former.ReleaseWitness(t.Context(), 0))
	c.kill(c.nodes...)

	putBack()
	c.start(c.nodes...)
	c.awaitHalt(WitnessOutdated)
	if err := c.marks.SeedWitness(t.Context(), 0, c.newWitness(3)); !errors.Is(err, ErrReleased) {
		t.Errorf("a released witness seeds another: %v", err)
	}
	for _, n := range c.nodes {
		n.boot.Load().host.SetWitness(next)
	}
	c.awaitHalt(RolledBack)
}

func TestATombstoneAtTheWitnessEndsAGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, 1)
	c.marks.Witness = c.newWitness(1)
	c.start(c.nodes...)
	c.agree(c.nodes...)
	c.must(c.marks.AtWitness().Retire(t.Context(), 0))
	if c.propose() == nil {
		t.Error("a command was confirmed")
	}
	c.await("the host fails", func() bool { return errors.Is(c.nodes[0].boot.Load().host.Err(), ErrRetired) })
}
