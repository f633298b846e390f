package api

import (
	"context"
	"errors"
	"io"
	"time"
)

// headwayBytes is enough that a placer cannot hold a call for long by letting bytes drip.
const headwayBytes = 64 << 10

var errNoHeadway = errors.New("no answer came in time")

// A headway ends a request that has not moved headwayBytes more, either way, within a timeout.
type headway struct {
	timeout time.Duration
	alarm   *time.Timer
	cancel  context.CancelCauseFunc
}

func watchHeadway(ctx context.Context, timeout time.Duration) (context.Context, *headway) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &headway{timeout, time.AfterFunc(timeout, func() { cancel(errNoHeadway) }), cancel}
}

func (h *headway) stop() {
	h.alarm.Stop()
	h.cancel(nil)
}

func (h *headway) over(body io.Reader) io.Reader { return &watchedBody{Reader: body, headway: h} }

type watchedBody struct {
	io.Reader
	*headway
	moved int
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if b.moved += n; b.moved >= headwayBytes {
		b.moved = 0
		b.alarm.Reset(b.timeout)
	}
	return n, err
}
