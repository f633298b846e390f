package sim

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// restartWithoutKeys kills every ledger for a time, in which the store loses all jobs' keys.
func (w *world) restartWithoutKeys(down time.Duration) (giveBack func()) {
	var revivals []func()
	for _, p := range w.ledgers {
		revivals = append(revivals, kill(p))
	}
	w.bucket.mu.Lock()
	lost := maps.Clone(w.bucket.blobs)
	maps.DeleteFunc(lost, func(key string, _ []byte) bool { return !strings.HasPrefix(key, "keys/") })
	maps.DeleteFunc(w.bucket.blobs, func(key string, _ []byte) bool { return lost[key] != nil })
	w.bucket.mu.Unlock()
	time.Sleep(down)
	inTurn(revivals...)()
	return func() {
		w.bucket.mu.Lock()
		maps.Copy(w.bucket.blobs, lost)
		w.bucket.mu.Unlock()
	}
}

func TestAJobWhoseKeyIsLostHoldsUpNoOtherAndGoesOnWhenItIsBack(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteerWith(2, agent.Hooks{Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			time.Sleep(time.Second)
			result, failure := run()
			return result, failure, true
		}})
		first := must.Get(w.submit(w.ctx, w.customer))
		for must.Get(w.customer.Status(w.ctx, first.ID())).Grants < 2 {
			time.Sleep(50 * time.Millisecond)
		}
		giveBack := w.restartWithoutKeys(3 * time.Second)

		var others []*client.Job
		for range 6 { // one for each shard
			others = append(others, must.Get(w.submit(w.ctx, w.customer)))
		}
		expectFinished := func(jobs ...*client.Job) {
			time.Sleep(100 * time.Second)
			for _, j := range jobs {
				if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.State != client.Finished || status.Reads != 8 {
					w.failf("a job on shard %d is %s with %d reads: %s", status.Shard, status.State, status.Reads, status.Reason)
				}
			}
		}
		expectFinished(others...)
		giveBack()
		time.Sleep(5 * time.Minute)
		expectFinished(first)
	})
}
