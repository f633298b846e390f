package sim

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	jobs "capline/internal/proto/job"
	"capline/internal/worker/agent"
)

// slowDown leaves so many of the hosts whose names begin alike a line of 48 kbit/s.
func (w *world) slowDown(name string, most int) (undo func()) {
	var slowed []*host
	return w.network.impose(func(count int) {
		for _, h := range w.network.hosts {
			if count > 0 && len(slowed) < most && strings.HasPrefix(h.name, name) {
				slowed = append(slowed, h)
			}
		}
		for _, h := range slowed {
			h.line.slowed += count
		}
	})
}

func TestALargeResultArrivesOverALineThatHasSlowed(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var dials atomic.Int32
		w.volunteerWith(2, agent.Hooks{WrapConn: func(conn net.Conn) net.Conn { dials.Add(1); return conn }})
		w.awaitFinished(w.submitLarge(4, 1<<20))
		w.slowDown("machine", 1)
		dials.Store(0)
		if w.awaitFinished(w.submitLarge(1, 300<<10)); dials.Load() > 0 {
			w.failf("machines made %d more connections, for a letter of under a minute", dials.Load())
		}
		if status := w.awaitFinished(w.submitLarge(1, 1<<20)); status.Grants != 2 {
			w.failf("it took %d grants", status.Grants)
		}
	})
}

func TestMegabytesOfResultsThatWaitForTheStoreStopNoOtherJob(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		mend := w.refuse(refusal{prefix: jobs.SegmentsFolder})
		j := w.submitLarge(12, 500<<10)
		time.Sleep(40 * time.Second)
		w.finish(w.customer)
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); !strings.Contains(status.Reason, "blob store") {
			w.failf("the status says %q", status.Reason)
		}
		mend()
		if status := w.awaitFinished(j); status.Grants != 24 {
			w.failf("it took %d grants", status.Grants)
		}
	})
}

// waitsCostOnlyTime has a job with large groups and results, and few reads to spare, meet a slowness of ten minutes. Another customer's goes on meanwhile.
func waitsCostOnlyTime(t *testing.T, mostReads uint64, slow func(*world) (undo func())) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(12)
		_, other := w.account(client.Customer, "other")
		docs := make([][]client.Document, 60)
		for i := range docs {
			var text []byte
			for range 1000 {
				text = fmt.Append(text, api.NewSecret().Hash())
			}
			docs[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: text}}
		}
		input, function := client.InputOf(docs), client.Function{Large: true, ResultBytes: 300 << 10, Seconds: 10}
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(44), NoCombine: true, Function: function}))
		undo := slow(w)
		_, err := w.customer.Submit(w.ctx, j, input, nil)
		w.demand(err, "submitting")
		for minute := range 10 {
			if time.Sleep(time.Minute); minute == 1 {
				w.finish(other)
			}
			if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.Limit != 13 || status.State == client.Held {
				w.failf("the job is %s at a limit of %d: %s", status.State, status.Limit, status.Reason)
			}
		}
		undo()
		if status := w.awaitFinished(j); status.Limit != 13 || status.Reads > mostReads {
			w.failf("the job took %d reads, at a limit of %d", status.Reads, status.Limit)
		}
	})
}

// Copies of attempts that are only delayed may take one read.
func TestSlowLinesCostOnlyTime(t *testing.T) {
	waitsCostOnlyTime(t, 121, func(w *world) func() { return w.slowDown("machine", 10) })
}

func TestAStoreThatTakesNoResultsCostsOnlyTime(t *testing.T) {
	waitsCostOnlyTime(t, 120, func(w *world) func() { return w.refuse(refusal{prefix: jobs.SegmentsFolder}) })
}

// A slowReader takes two minutes over each read of results.
type slowReader struct{ blob.Store }

func (s slowReader) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	for i := 0; i < 120 && strings.HasPrefix(key, jobs.SegmentsFolder); i++ {
		if headway.Note(ctx); !sleep.For(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return s.Store.ReadAt(ctx, key, p, offset)
}

func TestLargeResultsComeFromAStoreThatIsSlow(t *testing.T) {
	play(t, 3, func(w *world) {
		w.otherStore = func(p *process) blob.Store { return slowReader{storeLine{p, w.bucket}} }
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1536)
		if w.awaitFinished(j); len(w.recordsOf(j)) != 2 {
			w.failf("results are missing")
		}
	})
}
