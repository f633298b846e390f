package directory

import (
	"testing"

	"capline/internal/proto/ident"
)

func listing(id byte, compared *Compared) Command {
	c := registeredBinding(id)
	c.Bind.Listed, c.Bind.Compared = true, compared
	return c
}

func TestAnUploadOpensOnlyIfItWasComparedWithEveryList(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(9, 100))
	start := s.Version()
	do(t, s, listing(1, &Compared{Version: start}))
	do(t, s, listing(1, &Compared{Version: start}))
	refused(t, s, ErrOvertaken, listing(2, &Compared{Version: start}))
	do(t, s, listing(2, &Compared{Version: start, Besides: []ident.Job{{1}}}))

	before := s.Version()
	do(t, s, Command{List: &AddList{Job: ident.Job{9}}})
	refused(t, s, ErrOvertaken, listing(3, &Compared{Version: before}))
	before = s.Version()
	do(t, s, listing(3, nil))
	refused(t, s, ErrOvertaken, listing(4, &Compared{Version: before}))

	do(t, s, invitation(Customer, "other"))
	others := listing(5, &Compared{})
	others.Bind.Customer++
	do(t, s, others)
}

func TestAReleasedUploadNeverRunsAgainEvenAfterARestore(t *testing.T) {
	s := founded(t, 0)
	do(t, s, Command{Begin: &Begin{Life: 1}})
	do(t, s, listing(1, nil))
	ending(t, s, 1)
	backup := snapshotOf(t, s)
	do(t, s, rerunning(2, 1, ident.Job{}))
	refused(t, s, ErrConflict, Command{Release: &Release{Job: input, Runs: 1}})
	ending(t, s, 2)
	do(t, s, Command{Release: &Release{Job: input, Runs: 2}})
	refused(t, s, ErrRefused, rerunning(3, 2, ident.Job{}))
	life := &saga{State: s, t: t, life: 1, pieces: [][]Fact{s.Facts(0)}}
	life.restore(backup)
	refused(t, life.State, ErrRefused, rerunning(3, 2, ident.Job{}))
}

func TestTheRegisterSaysThatAJobKeptNothingOnlyOnItsCustomersWord(t *testing.T) {
	s, said := founded(t, 0), listing(2, nil)
	said.Bind.KeptNothing = true
	for _, c := range []Command{listing(1, nil), said, binding(3, 100), {List: &AddList{Job: ident.Job{3}, KeptNothing: true}}} {
		do(t, s, c)
	}
	facts := s.listFacts(0)
	s.Lists = nil
	s.indexLists()
	for _, fact := range facts {
		s.inheritList(fact.List)
	}
	for id, want := range map[byte]bool{1: false, 2: true, 3: true} {
		if l, found := s.ListOf(ident.Job{id}); !found || l.KeptNothing != want {
			t.Errorf("job %d has %+v", id, l)
		}
	}
}
