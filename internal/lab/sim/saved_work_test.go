package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/fleet"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

func TestNoResultIsComputedAgainBecauseItsJobsKeyWasMissing(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var started, finished atomic.Int32
		w.volunteerWith(2, agent.Hooks{Attempt: func(ctx context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if started.Add(1); sleep.For(ctx, 30*time.Second) {
				finished.Add(1)
			}
			result, failure := run()
			return result, failure, true
		}})
		j := must.Get(w.submit(w.ctx, w.customer))
		for started.Load() < 2 {
			time.Sleep(50 * time.Millisecond)
		}
		giveBack := w.restartWithoutKeys(40 * time.Second)
		time.Sleep(time.Minute)
		giveBack()
		if status := w.awaitFinished(j); status.Reads != 8 || finished.Load() != 8 {
			w.failf("four groups took %d reads, and were computed %d times", status.Reads, finished.Load())
		}
	})
}

func TestAMachineThatRestartsInTheMiddleOfAnUploadComputesNothingAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var computed, crashes atomic.Int32
		for i := range 2 {
			token, _ := w.account(client.Owner, fmt.Sprint("volunteer-", i))
			line := w.visitor("machine")
			identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(token.Encode()))))
			firstLife, crash := context.WithCancel(w.ctx)
			config := agent.Config{Loader: &w.loader, Dial: line.dial, Saved: new(fleet.Disk), Hooks: agent.Hooks{
				Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
					computed.Add(1)
					time.Sleep(time.Second)
					result, failure := run()
					return result, failure, true
				},
				Reporting: func(_ ident.Job, reports []exchange.Report) {
					if reports[0].Chunk.Offset > 0 {
						crash()
					}
				},
			}}
			go func() {
				_ = must.Get(agent.New(identity, config)).Run(firstLife)
				crashes.Add(1)
				_ = must.Get(agent.New(identity, config)).Run(w.ctx)
			}()
		}
		if status := w.awaitFinished(w.submitLarge(1, 1<<20)); status.Reads != 2 || computed.Load() != 2 || crashes.Load() == 0 {
			w.failf("one group took %d reads, and was computed %d times, through %d crashes", status.Reads, computed.Load(), crashes.Load())
		}
	})
}
