package api

import (
	"context"
	"errors"
	"io"
	"time"
)

const (
	// headwayBytes is enough that a placer cannot hold a call for long by letting bytes drip.
	headwayBytes = 64 << 10
	// slowestUplink is in bytes a second.
	slowestUplink = 32 << 10
)

// timeToSend is allowed for, since the system's buffers may take a whole call at once and hide its headway.
func timeToSend(call []byte) time.Duration {
	return time.Duration(len(call)) * time.Second / slowestUplink
}

var errNoHeadway = errors.New("no answer came in time")

// A headway ends a request whose reply has not grown by headwayBytes within a timeout.
type headway struct {
	timeout time.Duration
	alarm   *time.Timer
	cancel  context.CancelCauseFunc
}

func watchHeadway(ctx context.Context, sending, timeout time.Duration) (context.Context, *headway) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &headway{timeout, time.AfterFunc(sending+timeout, func() { cancel(errNoHeadway) }), cancel}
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
