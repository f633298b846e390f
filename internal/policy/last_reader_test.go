package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/spec"
)

// bareRoom has one owner who never bids. The limit counts on it, and leaves the others room for a tenth more than the job's cards.
func bareRoom(t *testing.T, seed uint64, owners int, groups uint32) (*fleet, *kernel.Job) {
	f := newFleet(t, seed)
	f.step = 50 * ms
	f.takes(100*ms, time.Second)
	f.vary(f.enroll(owners, 1), [2]int{1, 8}, usual)
	absent := f.enroll(1, 1)
	if cutOff(absent); seed%2 == 1 {
		f.setPresence(absent, roster.Seen)
	}
	asked := withLimit(terms(groups, groups), 60)
	asked.Combine = false
	return f, f.submit(asked)
}

func TestOwnersWithTheBareRoomFinishAJobInAnyOrderOfAsking(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]int{{3, 60}, {4, 100}, {4, 1500}, {5, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(30) {
				f, j := bareRoom(t, seed, c[0], uint32(c[1]))
				f.machines[0].awayUntil = time.Duration(seed%3) * 5 * time.Second
				if f.runFor(time.Duration(seed) * time.Second); seed%5 == 4 {
					f.failOver()
				}
				if !f.runUntil(20*time.Minute, j.Ended) {
					t.Errorf("seed %d: it stands at %d groups", seed, j.Counts().Accepted)
				}
			}
		})
	}
}

func TestAnOwnerWhoIsLeftTheLastCardsCannotKeepAJobForEver(t *testing.T) {
	t.Parallel()
	for name, turn := range map[string]func(*fleet, []*machine){
		"leaves": func(_ *fleet, it []*machine) { cutOff(it) },
		"hoards": func(f *fleet, it []*machine) { f.misbehave(it, 1, hoard) },
		"stalls": func(_ *fleet, it []*machine) { alwaysSay(it, time.Second) },
		"lies":   func(f *fleet, it []*machine) { f.misbehave(it, 1, lie) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				f, j := bareRoom(t, seed, 4, 100)
				f.machines[0].cores = 1
				f.runFor(2*time.Second - f.now)
				turn(f, f.machines[:1])
				f.step = 500 * ms
				f.ends(j, 3*time.Hour)
			}
		})
	}
}

func TestOwnersWithTheBareRoomFinishAJobWhileAnotherFetchesItsData(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.vary(f.enroll(2, 1), [2]int{8, 8}, usual)
	f.enroll(2, 1)
	asked := terms(300, 300)
	asked.Combine, asked.Function.Data.Bytes = false, 1<<20
	for _, m := range f.machines[:3] {
		m.data = []spec.DataID{asked.Function.Data.ID()}
	}
	f.finish(f.submit(asked), 100*time.Second)
}
