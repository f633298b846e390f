package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

// A combine is 64 reads, so copies of a large job's last fifty would be several hundredths of a read a group.
func TestALargeJobSpendsLittleOnItsLastCombines(t *testing.T) {
	t.Parallel()
	const groups = 60_000
	for _, newLeader := range []bool{false, true} {
		f := newFleet(t, 1)
		f.step, f.batches = 100*ms, true
		f.takes(time.Second, 15*time.Second)
		f.vary(f.enroll(15_000, 1), [2]int{2, 8}, [2]float64{0.5, 2})
		for _, m := range f.machines {
			m.tells = func(t task) exchange.Progress {
				return exchange.Progress{WorkedMillis: exchange.Millis(t.work - (t.ends - f.now))}
			}
		}
		j := f.submit(terms(groups, 300))
		if f.runUntil(time.Hour, func() bool { return j.Counts().Accepted >= groups-100 }); newLeader {
			f.failOver()
		}
		if f.finish(j, time.Minute); f.readsPerGroup(j) > 4.02 {
			t.Errorf("with a new leader %v, copies took %v reads", newLeader, job.ReadNote(j.Note()).Copies)
		}
	}
}

func TestALargeJobCopiesACombineThatWouldHoldItUpForLong(t *testing.T) {
	t.Parallel()
	const groups = 8000
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(time.Second, 4*time.Second)
	f.vary(f.enroll(1500, 1), [2]int{2, 8}, usual)
	j, slowed := f.submit(terms(groups, 100)), 0
	f.granted = func(m *machine, g *kernel.Grant) {
		if g.Held().Task.IsCombine() && slowed < 12 {
			slowed, m.speed = slowed+1, 0.001
			m.tells = func(t task) exchange.Progress {
				return exchange.Progress{WorkedMillis: 1, LeftMillis: exchange.Millis(t.ends - f.now)}
			}
		}
	}
	f.finish(j, time.Minute)
}
