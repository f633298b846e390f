package api

import (
	"cmp"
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

// WaitsForStore reports whether a call changes nothing that a repeat would not, and may need any amount from the store, such as a job's archive.
func (c Call) WaitsForStore() bool {
	switch c.Method {
	case Status.Name, Exposures.Name, GivenTo.Name, Results.Name, Settled.Name, CloseInstalment.Name, Segments.Name, Transcript.Name, Records.Name, PlanRerun.Name, ReadPack.Name,
		Jobs.Name, Lists.Name, PreviewMerge.Name:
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

// A transfer is what a call's attempts share.
type transfer struct {
	movedAt atomic.Pointer[time.Time]
	// furthest is the most bytes of the reply that any attempt has brought.
	furthest atomic.Int64
	// shared, if set, keeps the time instead. Reads of large results have one between them, as they do the line and the store.
	shared     *transfer
	readsStore atomic.Bool
	// forAnyLedger sets the AnyLedgerHeader.
	forAnyLedger atomic.Bool
}

func (t *transfer) move() { cmp.Or(t.shared, t).movedAt.Store(new(time.Now())) }

// reach notes how much of the reply has come. An attempt that gets no further than an earlier one is no headway, or it could be made for ever.
func (t *transfer) reach(bytes int) {
	if int64(bytes) > t.furthest.Load() {
		t.furthest.Store(int64(bytes))
		t.move()
	}
}

// stillFor is how long a call has made no headway.
func (t *transfer) stillFor(start time.Time) time.Duration {
	if moved := cmp.Or(t.shared, t).movedAt.Load(); moved != nil && moved.After(start) && time.Since(start) < longestCall {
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
	// read counts the bytes so far, and noted those that have counted as headway.
	read, noted int
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.read += n
	if b.read-b.noted >= headwayBytes {
		b.noted = b.read
		b.alarm.Reset(b.timeout)
		b.transfer.reach(b.read - b.read%headwayBytes)
	}
	return n, err
}
