package blob

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// stallAfter is how long a request or its answer may make no progress.
	stallAfter = 10 * time.Second
	// A socket takes up to socketBytes at once, so an upload shows no progress while they leave. They get to at slowestRate a second.
	socketBytes, slowestRate = 4 << 20, 256 << 10
)

var errStalled = errors.New("the blob store has stopped answering")

// A stallWatch ends the requests that make no progress, however long their callers would wait.
type stallWatch struct {
	next  http.RoundTripper
	after time.Duration
}

func (w stallWatch) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	stall := func() { cancel(errStalled) }
	patience := w.after + time.Duration(min(max(r.ContentLength, 0), socketBytes))*time.Second/slowestRate
	asking := time.AfterFunc(patience, stall)
	if r = r.WithContext(ctx); r.Body != nil && r.Body != http.NoBody {
		r.Body = sentBody{r.Body, asking, patience}
	}
	answer, err := w.next.RoundTrip(r)
	if asking.Stop(); err != nil {
		defer cancel(nil)
		return nil, orStalled(ctx, err)
	}
	answer.Body = &awaitedBody{answer.Body, ctx, cancel, w.after}
	return answer, nil
}

func orStalled(ctx context.Context, err error) error {
	if err != nil && err != io.EOF && errors.Is(context.Cause(ctx), errStalled) { //nolint:errorlint // only a bare io.EOF is a clean end
		return errStalled
	}
	return err
}

// A sentBody puts its timer back each time that the store takes more.
type sentBody struct {
	io.ReadCloser
	timer    *time.Timer
	patience time.Duration
}

func (b sentBody) Read(p []byte) (int, error) {
	if b.timer.Stop() {
		defer b.timer.Reset(b.patience)
	}
	return b.ReadCloser.Read(p)
}

// An awaitedBody counts only the time in Read, since a reader that pauses is no fault of the store's.
type awaitedBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
	after  time.Duration
}

func (b *awaitedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(b.after, func() { b.cancel(errStalled) }).Stop()
	n, err := b.ReadCloser.Read(p)
	return n, orStalled(b.ctx, err)
}

func (b *awaitedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
