// Package headway judges a transfer by its progress, and never by its total time or rate.
//
// Whoever waits makes a context with Within, and whoever moves bytes under that context calls Note.
package headway

import (
	"context"
	"errors"
	"io"
	"time"
)

type listenerKey struct{}

// Note tells those who wait on ctx that their transfer has moved.
func Note(ctx context.Context) {
	if tell, ok := ctx.Value(listenerKey{}).(func()); ok {
		tell()
	}
}

// Listen returns a context under which each Note also calls moved, from any goroutine and even after ctx has ended.
func Listen(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, listenerKey{}, func() {
		moved()
		Note(ctx)
	})
}

// Apart returns a context for work beside a transfer, which must not pass for its headway.
func Apart(ctx context.Context) context.Context {
	return context.WithValue(ctx, listenerKey{}, func() {})
}

// Within is context.WithTimeout, except that each Note starts the time again.
func Within(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ending, end := context.WithCancelCause(ctx)
	alarm := time.AfterFunc(patience, func() { end(errStill) })
	return &watch{Listen(ctx, func() { alarm.Reset(patience) }), ending}, func() {
		alarm.Stop()
		end(nil)
	}
}

var errStill = errors.New("no headway")

// A watch ends with context.DeadlineExceeded, since callers take context.Canceled for a caller that has left.
// Its values bypass ending, or the contexts that are made from it would take their error from there.
type watch struct {
	context.Context
	ending context.Context
}

func (w *watch) Done() <-chan struct{} { return w.ending.Done() }

func (w *watch) Err() error {
	err := w.ending.Err()
	if err != nil && errors.Is(context.Cause(w.ending), errStill) {
		return context.DeadlineExceeded
	}
	return err
}

// AfterFunc spares package context a goroutine for each context that is made from this one.
func (w *watch) AfterFunc(f func()) (stop func() bool) { return context.AfterFunc(w.ending, f) }

// Await runs work under Within. A hung mount ignores contexts, so work that has stopped moving is left behind.
func Await(ctx context.Context, patience time.Duration, work func(context.Context) error) error {
	ctx, cancel := Within(ctx, patience)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Reader calls Note for each read of r that gives bytes.
func Reader(ctx context.Context, r io.ReadCloser) io.ReadCloser { return reader{r, ctx} }

type reader struct {
	io.ReadCloser
	ctx context.Context
}

func (r reader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if n > 0 {
		Note(r.ctx)
	}
	return n, err
}
