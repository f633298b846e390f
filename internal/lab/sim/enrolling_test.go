package sim

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/worker/agent"
)

// Two placers' lines hold 48 enrollments, and one invitation may have 1,024 calls at a ledger.
func TestEnrollmentsThatComeAtOnceShareAFewCommits(t *testing.T) {
	const machines = 1200
	play(t, 3, func(w *world) {
		var marks atomic.Int64
		w.bucket.delay = 100 * time.Millisecond
		w.bucket.watch(func(_ *host, a access) {
			if a.writes && strings.HasPrefix(a.key, "marks/") && strings.HasSuffix(a.key, "/0") {
				marks.Add(1)
			}
		})
		w.open()
		invitation := must.Get(w.operator.Invite(w.ctx, client.Owner, "farm"))[0].Token.Encode()
		line, before := w.visitor("farm"), marks.Load()
		var enrolling sync.WaitGroup
		for range machines {
			enrolling.Go(func() {
				if _, err := agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(invitation))); err != nil {
					w.failf("enrolling: %v", err)
				}
			})
		}
		enrolling.Wait()
		if commits := marks.Load() - before; commits == 0 || commits >= machines/48 {
			w.failf("they took %d of the directory's commits", commits)
		}
	})
}
