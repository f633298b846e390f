package sim

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
)

// A partlessLine refuses the writes that S3 takes in parts, while its fault lasts.
type partlessLine struct {
	blob.Store
	faulty func() bool
}

func (l partlessLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if (size > blob.MaxWhole || size == blob.UnknownSize) && l.faulty() {
		return errStore
	}
	return l.Store.Put(ctx, key, r, size)
}

func TestALeaderWhoseWritesInPartsFailGivesWay(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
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
		if must.Get(w.customer.Status(w.ctx, j.ID())).State != client.Finished {
			w.failf("the job waits, and ledger %d leads, where %d did", w.health().Leader(shard), leader)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
