package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// largeFleet has machines that tell how long they have worked on a task, and cannot tell what is left.
func largeFleet(t *testing.T, owners int) *fleet {
	f := newFleet(t, 1)
	f.step, f.batches = 100*ms, true
	f.takes(time.Second, 15*time.Second)
	f.vary(f.enroll(owners, 1), [2]int{2, 8}, [2]float64{0.5, 2})
	for _, m := range f.machines {
		m.tells = func(t task) exchange.Progress {
			return exchange.Progress{WorkedMillis: exchange.Millis(t.work - (t.ends - f.now))}
		}
	}
	return f
}

// A combine is 64 reads, so copies of a large job's last fifty would be several hundredths of a read a group.
func TestALargeJobSpendsLittleOnItsLastCombines(t *testing.T) {
	t.Parallel()
	const groups = 60_000
	for _, newLeader := range []bool{false, true} {
		f := largeFleet(t, 15_000)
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

// Where few owners can afford a combine that is copied, it is cut up, and each part then needs both readers.
func TestALargeJobLeavesRoomToCutUpTheCombinesThatItCopies(t *testing.T) {
	t.Parallel()
	const groups = 40_000
	f := largeFleet(t, 16_000)
	uneven := f.work
	f.work = func(id ident.Job, task ident.Task) time.Duration {
		if task.IsCombine() {
			return uneven(id, task)
		}
		return 8 * time.Second
	}
	inCombines := -2 * groups
	f.granted = func(_ *machine, g *kernel.Grant) { inCombines += len(g.Inputs()) }
	j := f.submit(terms(groups, 300))
	f.finish(j, 3*time.Minute)
	if spent := job.ReadNote(j.Note()).Copies; inCombines == 0 || spent[0]+spent[1]+spent[2]+inCombines > groups/64 {
		t.Errorf("copies took %v reads, %d of them in combines", spent, inCombines)
	}
}

// Those whom the last lot names have each just taken another card, so they seemed to be working through their calls for a long task's time.
func TestALotDoesNotWaitForOwnersWhoLeftJustAfterTheyAnsweredAnother(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.work = func(_ ident.Job, task ident.Task) time.Duration {
		if task.IsCombine() {
			return 100 * ms
		}
		return 100*time.Second + time.Duration(task.Index())*50*ms
	}
	f.vary(f.enroll(120, 1), [2]int{8, 8}, [2]float64{1, 1})
	j, leavers := f.submit(withLimit(terms(400, 400), 3600)), 0
	var answered []*machine
	f.granted = func(m *machine, g *kernel.Grant) {
		if g.From() == kernel.Won && leavers < 70 {
			answered, leavers = append(answered, m), leavers+1
		}
	}
	f.eachStep = func() {
		for _, m := range answered {
			if m.awayUntil == 0 && len(m.queue)+len(m.running)+len(m.reports) == 0 && !m.asking {
				f.drop(m, time.Hour)
				f.p.Left(m.enrollment)
			}
		}
	}
	f.runUntil(time.Hour, func() bool { return j.Counts().Accepted == 400 })
	f.finish(j, 10*time.Second)
}
