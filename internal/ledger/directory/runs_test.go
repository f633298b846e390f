package directory

import (
	"bytes"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var input = ident.Job{1}

func rerunning(id byte, earlier uint32, completes ident.Job) Command {
	c := binding(id, 100)
	c.Bind.Order.Rerun, c.Bind.Registered = &job.Rerun{Input: input, Earlier: earlier, Completes: completes}, true
	return c
}

func ending(t *testing.T, s *State, id byte) {
	do(t, s, Command{Saved: &Saved{Version: s.Version()}})
	do(t, s, Command{Archive: &Archive{Job: ident.Job{id}, Key: "key", Work: 1}})
}

func deleting(id byte) Command { return Command{Delete: &Delete{Job: ident.Job{id}, Registered: true}} }

func TestAnInputsRunsStandInOneLine(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(1, 100))
	refused(t, s, ErrConflict, rerunning(2, 1, ident.Job{}))
	ending(t, s, 1)
	otherCap := rerunning(2, 1, ident.Job{})
	otherCap.Bind.Order.Terms.Cap--
	refused(t, s, ErrInvalid, otherCap)

	// The second waits for the register, and already keeps a third out.
	do(t, s, rerunning(2, 1, ident.Job{}))
	refused(t, s, ErrRefused, rerunning(3, 1, ident.Job{}))
	refused(t, s, ErrRefused, rerunning(3, 2, ident.Job{}))
	refused(t, s, ErrConflict, deleting(1))
	ending(t, s, 2)
	do(t, s, rerunning(3, 2, ident.Job{2}))
	ending(t, s, 3)
	refused(t, s, ErrConflict, deleting(2))
	do(t, s, deleting(3))
	do(t, s, deleting(2))

	reloaded := New()
	if err := reloaded.Restore(bytes.NewReader(snapshotOf(t, s))); err != nil {
		t.Fatal(err)
	}
	refused(t, reloaded, ErrRefused, rerunning(4, 1, ident.Job{}))
	refused(t, reloaded, ErrConflict, rerunning(4, 3, ident.Job{2}))
	do(t, reloaded, rerunning(4, 3, ident.Job{}))

	do(t, s, deleting(1))
	refused(t, s, ErrConflict, rerunning(4, 3, ident.Job{}))
}

func TestNothingFollowsTwoRunsThatFollowedTheSameOne(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(1, 100))
	ending(t, s, 1)
	s.Restart(s.Layout(), nil)
	var facts []Fact
	for _, id := range []byte{2, 3} {
		fact := &JobFact{Order: rerunning(id, 1, ident.Job{}).Bind.Order, Customer: hashOf("acme"), Place: Deleted}
		fact.Order.WrappedSecret, facts = nil, append(facts, Fact{Job: fact})
	}
	do(t, s, Command{Inherit: &Inherit{Facts: facts, Last: true}})
	refused(t, s, ErrRefused, rerunning(4, 2, ident.Job{}))
	refused(t, s, ErrRefused, rerunning(4, 3, ident.Job{}))
}
