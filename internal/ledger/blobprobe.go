package ledger

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
)

const (
	probeKey     = "probe"
	probeEvery   = 500 * time.Millisecond
	probeTimeout = 3 * time.Second
)

// A blobProbe watches the blob store. While the store is down machines cannot get their input,
// so dealing would spend budget for nothing, and deadlines would blame machines for the wait.
type blobProbe struct {
	store blob.Store
	log   *slog.Logger
	last  atomic.Value // a string, which is empty while all is well
}

func newBlobProbe(store blob.Store, log *slog.Logger) *blobProbe {
	p := &blobProbe{store: store, log: log}
	p.last.Store("it has not answered yet")
	return p
}

func (p *blobProbe) problem() string { return p.last.Load().(string) }

func (p *blobProbe) run(ctx context.Context) {
	for tick, failing := time.Tick(probeEvery), false; ; {
		// A hung mount ignores contexts, so the verdict cannot wait for the probe to return.
		overdue := time.AfterFunc(probeTimeout, func() { p.last.Store("it is too slow to answer") })
		err := p.probe(ctx)
		overdue.Stop()
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && !failing:
			p.log.Warn("the blob store is down, so dealing waits for it", "error", err)
		case err == nil && failing:
			p.log.Info("the blob store is back")
		}
		if failing = err != nil; failing {
			p.last.Store(err.Error())
		} else {
			p.last.Store("")
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

func (p *blobProbe) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := p.store.Stat(ctx, probeKey)
	if errors.Is(err, blob.ErrNotFound) {
		const text = "Capline's ledgers look at this to see that the store is up.\n"
		return p.store.Put(ctx, probeKey, strings.NewReader(text), int64(len(text)))
	}
	return err
}
