package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

func TestJobsOpenAndOutlastARestoreWhileANewLeadersWholeRegisterIsOnItsWay(t *testing.T) {
	play(t, 3, func(w *world) {
		var slow atomic.Bool
		defer slow.Store(false)
		w.bucket.approached = func(_ *host, a access) {
			for slow.Load() && a.writes && strings.HasPrefix(a.key, "register/") && strings.HasSuffix(a.key, strings.Repeat("0", 20)) {
				time.Sleep(100 * time.Millisecond)
			}
		}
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
