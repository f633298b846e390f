package presence

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

func TestAPlacersWordMakesNoMachineOutdatedThatBeats(t *testing.T) {
	w := newWatch()
	expect := func(when string, machines, owners int) {
		t.Helper()
		if m, o := w.outdated(w.state, w.now); m != machines || len(o) != owners {
			t.Errorf("%s, %d machines and %d owners are outdated, and not %d and %d", when, m, len(o), machines, owners)
		}
	}
	claim := func() { w.turnAway([]ident.Machine{0, 1, 2, 1 << 20}, 2, w.now) }
	w.hello(1, 7, "")
	w.hello(2, 8, "")
	w.pass(time.Second)
	claim()
	expect("while both beat", 0, 0)
	w.pass(2 * policy.LostAfter)
	claim()
	expect("once both are silent", 2, 2)
	w.hello(2, 8, "")
	expect("after one is upgraded", 1, 1)
	w.state.Do(directory.Command{Merge: &directory.Merge{Seen: w.state.Version(), Names: []string{"a", "b"}}})
	expect("after the two are merged", 1, 0)
	w.pass(seenFor + time.Second)
	expect("a day later", 0, 0)
}

func BenchmarkCountingOutdatedAmong400000Machines(b *testing.B) {
	w, invite := newWatch(), directory.Invite{}
	for i := range 220_000 {
		invite.Invitees = append(invite.Invitees, directory.Invitee{Name: fmt.Sprint(i), Hash: ident.Hash{1, byte(i), byte(i >> 8), byte(i >> 16), 1}})
	}
	w.state.Do(directory.Command{Invite: &invite})
	for i := range 400_000 {
		enroll := directory.Enroll{Enrollment: ident.Enrollment(1 + i%220_000), Key: ident.Hash{9, byte(i >> 16)}}
		w.turnAway([]ident.Machine{w.state.Do(directory.Command{Enroll: &enroll}).Machine}, 1<<20, w.now)
	}
	for b.Loop() {
		machines, _ := w.outdated(w.state, w.now)
		b.ReportMetric(float64(machines), "machines")
	}
}
