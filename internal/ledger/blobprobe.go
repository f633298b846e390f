package ledger

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
)

const (
	probeEvery   = 500 * time.Millisecond
	probeTimeout = 3 * time.Second
	// For startGrace a failed probe is tried again at once and not logged: a new cluster's ledgers are meeting in the store.
	startGrace, graceProbeEvery = 2 * time.Second, 25 * time.Millisecond
)

// A blobProbe watches the blob store. While the store is down machines cannot get their input,
// so dealing would spend budget for nothing, and deadlines would blame machines for the wait.
type blobProbe struct {
	check func(context.Context) error
	log   *slog.Logger
	last  atomic.Value // a string, which is empty while all is well
}

func newBlobProbe(check func(context.Context) error, log *slog.Logger) *blobProbe {
	p := &blobProbe{check: check, log: log}
	p.last.Store("it has not answered yet")
	return p
}

func (p *blobProbe) problem() string { return p.last.Load().(string) }

func (p *blobProbe) run(ctx context.Context) {
	for start, failing := time.Now(), false; ; {
		// A hung mount ignores contexts, so the verdict cannot wait for the probe to return.
		overdue := time.AfterFunc(probeTimeout, func() { p.last.Store("it is too slow to answer") })
		err := p.probe(ctx)
		overdue.Stop()
		pause := probeEvery
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && time.Since(start) < startGrace:
			pause = graceProbeEvery
		case err != nil && !failing:
			failing = true
			p.log.Warn("the blob store cannot be used, so this ledger waits for it", "error", err)
		case err == nil && failing:
			failing = false
			p.log.Info("the blob store is back")
		}
		if err != nil {
			p.last.Store(err.Error())
		} else {
			p.last.Store("")
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

func (p *blobProbe) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return p.check(ctx)
}
