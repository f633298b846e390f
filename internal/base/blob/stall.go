package blob

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/headway"
)

const (
	// stallAfter is how long a request or its answer may make no progress.
	stallAfter = 10 * time.Second
	// A socket takes up to socketBytes at once, so an upload shows no progress while they leave. The first guess is that they do at usualRate a second.
	socketBytes, usualRate = 4 << 20, 256 << 10
	// usualAssembly is the first guess at how long a store may work in silence, to join an upload's parts.
	usualAssembly = 2 * time.Minute
	// mostDoublings of those guesses reach 4 KiB a second, and two hours.
	mostDoublings = 6
)

var errStalled = errors.New("the blob store has stopped answering")

// onePart marks the context of an upload that has nothing to join. Its wait never grows, and says nothing of a large one's.
type onePart struct{}

// A stallWatch ends the requests that make no progress, however long their callers would wait, and tells package headway of the others.
//
// Some progress cannot be seen, and is presumed for a time. That time doubles when a request outlasts it and fails,
// so a store that is only slow takes a later attempt. It halves when a request needs little of it.
type stallWatch struct {
	next http.RoundTripper
	// These count the doublings.
	sending, assembling atomic.Int32
}

// unseen returns for how long a request may move unseen, and a function that learns from the silence with which it ended.
func (w *stallWatch) unseen(r *http.Request) (time.Duration, func(silence time.Duration, failed bool)) {
	guess, doublings := time.Duration(min(max(r.ContentLength, 0), socketBytes))*time.Second/usualRate, &w.sending
	if isAssembly(r) {
		if r.Context().Value(onePart{}) != nil {
			return usualAssembly, func(time.Duration, bool) {}
		}
		guess, doublings = usualAssembly, &w.assembling
	}
	if guess < time.Second {
		return 0, func(time.Duration, bool) {}
	}
	n := doublings.Load()
	return guess << n, func(silence time.Duration, failed bool) {
		if failed && silence > guess<<n {
			doublings.CompareAndSwap(n, min(n+1, mostDoublings))
		} else if !failed && silence < guess<<n/4 && (doublings == &w.sending || silence > stallAfter) { // A small blob's assembly says nothing of a large one's.
			doublings.CompareAndSwap(n, max(n-1, 0))
		}
	}
}

func isAssembly(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
}

func (w *stallWatch) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	unseen, learn := w.unseen(r)
	asking := &question{ctx: ctx, stall: cancel, unseen: unseen, moved: time.Now()}
	asking.judge()
	if r = r.WithContext(ctx); r.Body != nil && r.Body != http.NoBody {
		r.Body = headway.Reader(headway.Listen(ctx, asking.move), r.Body)
	}
	answer, err := w.next.RoundTrip(r)
	learn(asking.end(), err != nil)
	if err != nil {
		defer cancel(nil)
		return nil, orStalled(ctx, err)
	}
	body := &awaitedBody{ReadCloser: answer.Body, ctx: ctx, cancel: cancel}
	if isAssembly(r) { // A store may send its status first, and then work on in silence.
		body.unseen, body.learn = unseen, learn
	}
	if answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode >= http.StatusInternalServerError {
		ctx = headway.Apart(ctx) // Or a store that refuses every try would keep its callers waiting.
	}
	headway.Note(ctx)
	answer.Body = headway.Reader(ctx, body)
	return answer, nil
}

// A question is a request that has no answer yet.
type question struct {
	ctx    context.Context
	stall  context.CancelCauseFunc
	unseen time.Duration

	mu    sync.Mutex
	moved time.Time
	next  *time.Timer
	ended bool
}

func (q *question) move() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.moved = time.Now()
}

// judge runs again and again until the question has ended.
func (q *question) judge() {
	q.mu.Lock()
	silence := time.Since(q.moved)
	presumed := !q.ended && silence < q.unseen
	switch {
	case q.ended:
	case presumed:
		q.next = time.AfterFunc(time.Second, q.judge)
	case silence < q.unseen+stallAfter:
		q.next = time.AfterFunc(min(time.Second, q.unseen+stallAfter-silence), q.judge)
	default:
		q.stall(errStalled)
	}
	q.mu.Unlock()
	if presumed {
		headway.Note(q.ctx)
	}
}

func (q *question) end() (silence time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ended = true
	if q.next != nil {
		q.next.Stop()
	}
	return time.Since(q.moved)
}

func orStalled(ctx context.Context, err error) error {
	if err != nil && err != io.EOF && errors.Is(context.Cause(ctx), errStalled) { //nolint:errorlint // only a bare io.EOF is a clean end
		return errStalled
	}
	return err
}

// An awaitedBody counts only the time in Read, since a reader that pauses is no fault of the store's.
type awaitedBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
	// These are zero unless the store may still be working.
	unseen time.Duration
	learn  func(silence time.Duration, failed bool)
}

func (b *awaitedBody) Read(p []byte) (int, error) {
	asking := &question{ctx: b.ctx, stall: b.cancel, unseen: b.unseen, moved: time.Now()}
	asking.judge()
	n, err := b.ReadCloser.Read(p)
	err = orStalled(b.ctx, err)
	if silence := asking.end(); b.learn != nil && errors.Is(err, errStalled) {
		b.learn(silence, true)
	}
	return n, err
}

func (b *awaitedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
