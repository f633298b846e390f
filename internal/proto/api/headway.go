package api

import (
	"context"
	"errors"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"time"
)

const (
	// headwayBytes is enough that a placer cannot hold a call for long by letting bytes drip.
	headwayBytes = 64 << 10
	// A call is taken to leave at usualUplink bytes a second. A placer that says that it is still arriving is believed down to slowestUplink.
	usualUplink, slowestUplink = 32 << 10, 4 << 10
)

// timeToSend is allowed for, since the system's buffers may take a whole call at once and hide its headway.
func timeToSend(call []byte) time.Duration {
	return time.Duration(len(call)) * time.Second / usualUplink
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
	began, h := time.Now(), &headway{timeout, time.AfterFunc(sending+timeout, func() { cancel(errNoHeadway) }), cancel}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		if took := time.Since(began); took > sending && took < sending*(usualUplink/slowestUplink) {
			h.alarm.Reset(timeout)
		}
		return nil
	}}), h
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
