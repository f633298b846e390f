package policy_test

import (
	"slices"
	"testing"
	"time"

	"capline/internal/proto/ident"
)

func TestLotsAreNotDrawnAmongAListThatHasLostMostOfItsOwners(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(100*time.Millisecond, 4*time.Second)
	machines := f.enroll(9000, 1)
	f.tag(machines, "eu")
	asked := terms(500, 10)
	asked.Readers.Require = "eu"
	j := f.submit(asked)
	view, _ := f.k.View().Job(j.Order().ID)
	if !f.runUntil(time.Minute, func() bool { return len(view.Listed()) > 0 }) {
		t.Fatal("nobody was listed")
	}
	var barred []*machine
	for _, e := range view.Listed()[100:] {
		barred = append(barred, machines[e-1])
	}
	f.tag(barred, "")
	f.runFor(200 * time.Millisecond)
	formed := j.Counts().Combines
	f.runUntil(time.Minute, func() bool { return j.Counts().Combines > formed+2 })
	const least = 5 * 500 / 10 // Five names, and a chance of 2 × limit / groups.
	if able := slices.DeleteFunc(view.Listed(), func(e ident.Enrollment) bool { return view.Room(e) == 0 }); len(able) < least {
		t.Errorf("lots are drawn among %d owners", len(able))
	}
	f.finish(j, time.Hour)
}
