package api

import (
	"context"
	"errors"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"time"
)

const (
	// headwayBytes is enough that a placer cannot hold a call for long by letting bytes drip.
	headwayBytes = 64 << 10
	// A call is taken to leave at usualUplink bytes a second. A placer that says that it is still arriving is believed down to slowestUplink.
	usualUplink, slowestUplink = 32 << 10, 4 << 10
	// A placer that says that the store is still giving what a call needs is believed for longestRead. No headway keeps a call going beyond longestCall.
	longestRead, longestCall = 30 * time.Minute, time.Hour
)

// WaitsForStore reports whether a call changes nothing that a repeat would not, and may need a blob of any size, such as a job's archive.
func (c Call) WaitsForStore() bool {
	switch c.Method {
	case Status.Name, Exposures.Name, GivenTo.Name, Results.Name, Settled.Name, CloseInstalment.Name, Segments.Name, Transcript.Name, Records.Name, PlanRerun.Name, ReadPack.Name:
		return true
	}
	return false
}

// timeToSend is allowed for, since the system's buffers may take a whole call at once and hide its headway.
func timeToSend(call []byte) time.Duration {
	return time.Duration(len(call)) * time.Second / usualUplink
}

var errNoHeadway = errors.New("no answer came in time")

// A headway ends a request whose reply has not grown by headwayBytes within a timeout.
type headway struct {
	timeout  time.Duration
	alarm    *time.Timer
	cancel   context.CancelCauseFunc
	transfer *transfer
}

// A transfer is what a call's attempts share. Reads of large results share one between them too, as they do the line and the store.
type transfer struct {
	movedAt    atomic.Pointer[time.Time]
	readsStore atomic.Bool
	// forAnyLedger sets the AnyLedgerHeader.
	forAnyLedger atomic.Bool
}

func (t *transfer) move() { t.movedAt.Store(new(time.Now())) }

// stillFor is how long a call has made no headway.
func (t *transfer) stillFor(start time.Time) time.Duration {
	if moved := t.movedAt.Load(); moved != nil && moved.After(start) && time.Since(start) < longestCall {
		return time.Since(*moved)
	}
	return time.Since(start)
}

func watchHeadway(ctx context.Context, t *transfer, sending, timeout time.Duration) (context.Context, *headway) {
	ctx, cancel := context.WithCancelCause(ctx)
	began, h := time.Now(), &headway{timeout, time.AfterFunc(sending+timeout, func() { cancel(errNoHeadway) }), cancel, t}
	var interims atomic.Int64
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		// The first interim answer only acknowledges the call.
		if took := time.Since(began); interims.Add(1) > 1 && t.readsStore.Load() && took < longestRead {
			h.alarm.Reset(timeout)
			t.move()
		} else if took > sending && took < sending*(usualUplink/slowestUplink) {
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
	b.moved += n
	if b.moved >= headwayBytes {
		b.moved = 0
		b.alarm.Reset(b.timeout)
		b.transfer.move()
	}
	return n, err
}
