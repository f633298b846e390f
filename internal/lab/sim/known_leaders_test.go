package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// shows reports whether a story fails with a sign. Any other failure is the test's.
func shows(t *testing.T, sign string, script func(*world)) bool {
	failure := perform(t, 3, script)
	if failure != "" && !strings.Contains(failure, sign) {
		t.Fatal(failure)
	}
	return failure != ""
}

func TestNoLiveMachineIsShownOfflineAfterAColdStart(t *testing.T) {
	const sign = "live machines are shown as offline"
	shown := shows(t, sign, func(w *world) {
		w.open()
		w.volunteer(12)
		offline := func() int {
			return len(slices.DeleteFunc(must.Get(w.operator.Machines(w.ctx, "")), func(m client.Machine) bool { return m.Online || m.Unheard }))
		}
		time.Sleep(2 * time.Minute)
		before := offline()
		var revivals []func()
		for _, p := range w.ledgers {
			revivals = append(revivals, kill(p))
		}
		for _, revive := range revivals {
			revive()
		}
		for range 30 {
			if time.Sleep(time.Second); offline() > before {
				w.failf(sign)
			}
		}
	})
	knownbugs.Expect(t, "cold-start-shows-live-machines-offline", shown, sign)
}

// A partlessLine refuses the writes that S3 takes in parts, while its fault lasts.
type partlessLine struct {
	blob.Store
	faulty func() bool
}

func (l partlessLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if size > blob.MaxWhole && l.faulty() {
		return errStore
	}
	return l.Store.Put(ctx, key, r, size)
}

func TestALeaderWhoseWritesInPartsFailGivesWay(t *testing.T) {
	const sign = "it keeps the lead, and the job waits"
	shown := shows(t, sign, func(w *world) {
		var sick atomic.Pointer[host]
		w.otherStore = func(p *process) blob.Store {
			return partlessLine{storeLine{p, w.bucket}, func() bool { return sick.Load() == p.host }}
		}
		w.open()
		var group []client.Document
		for i := range blob.MaxWhole>>20 + 2 {
			group = append(group, client.Document{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, "document ", i)})
		}
		input, function := client.InputOf([][]client.Document{group}), client.Function{Large: true, ResultBytes: 1 << 20}
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true, Function: function}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
		shard := must.Get(w.customer.Status(w.ctx, j.ID())).Shard
		leader := w.health().Leader(shard)
		sick.Store(w.ledgers[leader-1].host)
		w.volunteer(2)
		time.Sleep(2 * time.Minute)
		if must.Get(w.customer.Status(w.ctx, j.ID())).State != client.Finished && w.health().Leader(shard) == leader {
			w.failf(sign)
		}
	})
	knownbugs.Expect(t, "leader-whose-writes-in-parts-fail-keeps-lead", shown, sign)
}
