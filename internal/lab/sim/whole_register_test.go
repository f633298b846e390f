package sim

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

// slowWholeRegisters holds up the writing of whole pieces for as long as slow is set.
func (w *world) slowWholeRegisters() (slow *atomic.Bool) {
	slow = new(atomic.Bool)
	w.bucket.approached = func(_ *host, a access) {
		for slow.Load() && a.writes && strings.HasPrefix(a.key, "register/") && strings.HasSuffix(a.key, strings.Repeat("0", 20)) {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return slow
}

func TestJobsOpenAndOutlastARestoreWhileANewLeadersWholeRegisterIsOnItsWay(t *testing.T) {
	play(t, 3, func(w *world) {
		slow := w.slowWholeRegisters()
		defer slow.Store(false)
		w.open()
		w.backUp()
		w.volunteer(2)
		jobs := []*client.Job{w.finish(w.customer)}
		slow.Store(true)
		killAll(w.ledgers)()
		jobs = append(jobs, w.finish(w.customer))
		time.Sleep(5 * time.Second)

		restart := killAll(w.ledgers)
		slow.Store(false)
		w.install(w.backups[0])
		restart()
		w.awaitWhole()
		for i, j := range jobs {
			if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.State != client.Finished {
				w.failf("job %d is %s", i, status.State)
			}
		}
	})
}

func TestAWholeRegisterThatComesLatePrunesNothingThatOvertookIt(t *testing.T) {
	play(t, 3, func(w *world) {
		slow := w.slowWholeRegisters()
		defer slow.Store(false)
		w.open()
		w.backUp()
		w.volunteer(5)
		must.Get(w.operator.Merge(w.ctx, "volunteer-0", "volunteer-1"))
		slow.Store(true)
		killAll(w.ledgers)()
		j := w.finish(w.customer)
		must.Get(w.operator.Merge(w.ctx, "volunteer-2", "volunteer-3"))
		w.endToken(client.Owner, "volunteer-4", client.Suspended)
		slow.Store(false)
		time.Sleep(5 * time.Second)

		restart := killAll(w.ledgers)
		w.install(w.backups[0])
		restart()
		w.awaitWhole()
		state, merges := must.Get(w.customer.Status(w.ctx, j.ID())).State, must.Get(w.operator.Merges(w.ctx))
		suspended := slices.ContainsFunc(must.Get(w.operator.Accounts(w.ctx, client.Owner)), func(a client.Account) bool {
			return a.Name == "volunteer-4" && a.Standing == client.Suspended
		})
		if state != client.Finished || len(merges) != 2 || !suspended {
			w.failf("the job is %s, the merges are %v, and the suspension stands: %t", state, merges, suspended)
		}
	})
}
