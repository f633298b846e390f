package sim

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

// slowArchives give a byte a second for the first five minutes of each read of one job's archive.
type slowArchives struct {
	blob.Store
	job   *atomic.Value
	loads *atomic.Int32
}

func (s slowArchives) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, key)
	if job, _ := s.job.Load().(string); err != nil || job == "" || !strings.HasPrefix(key, "archives/"+job) {
		return body, err
	}
	s.loads.Add(1)
	return headway.Reader(ctx, &drip{body, 300}), nil
}

type drip struct {
	io.ReadCloser
	left int
}

func (d *drip) Read(p []byte) (int, error) {
	if d.left--; d.left >= 0 {
		time.Sleep(time.Second)
		p = p[:min(1, len(p))]
	}
	return d.ReadCloser.Read(p)
}

func TestResultsComeFromAnArchiveThatTakesMinutesToLoad(t *testing.T) {
	play(t, 3, func(w *world) {
		var slowed atomic.Value
		var loads atomic.Int32
		w.otherStore = func(p *process) blob.Store { return slowArchives{storeLine{p, w.bucket}, &slowed, &loads} }
		w.open()
		w.volunteer(2)
		_, w.customer = w.account(client.Customer, "firm") // It has the command's patience.
		j := w.submitLarge(2, 1536)
		w.awaitFinished(j)
		for !must.Get(w.customer.Status(w.ctx, j.ID())).Archived {
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute) // A ledger drops an archive that nobody reads.
		slowed.Store(j.ID().String())
		if got := len(w.recordsOf(j)); got != 2 || loads.Load() == 0 {
			w.failf("%d results came, after %d slow loads", got, loads.Load())
		}
	})
}

func TestResultsGiveUpInTheirTimeOnAnArchiveThatCannotBeWritten(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		_, w.customer = w.account(client.Customer, "firm")
		var j *client.Job
		for j == nil || w.health().Leader(must.Get(w.customer.Status(w.ctx, j.ID())).Shard) == w.health().Leader(layout.Directory) {
			j = w.submitLarge(2, 1536)
		}
		defer w.refuse(refusal{prefix: "archives/" + j.ID().String()})()
		w.volunteer(2)
		time.Sleep(30 * time.Second)
		began := time.Now()
		for _, err := range w.customer.Results(w.ctx, j, client.GroupTask(0)) {
			if took := time.Since(began); client.CodeOf(err) != client.Unavailable || took > time.Minute {
				w.failf("after %v the error is %v", took, err)
			}
		}
	})
}
