package results

import (
	"context"
	"iter"
)

// ahead runs a sequence on a goroutine of its own, so that it makes the next item while the caller works on this one.
// When the caller stops, the sequence's context ends, and the loop returns once the sequence has.
func ahead[T any](ctx context.Context, sequence func(context.Context, func(T, error) bool)) iter.Seq2[T, error] {
	type item struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		items, stopped := make(chan item), make(chan struct{})
		go func() {
			defer close(items)
			sequence(ctx, func(value T, err error) bool {
				select {
				case items <- item{value, err}:
					return true
				case <-stopped: // Not ctx: if the caller's ends, it must get the error, and not what looks like the end.
					return false
				}
			})
		}()
		defer func() {
			close(stopped)
			cancel()
			for range items {
			}
		}()
		for next := range items {
			if !yield(next.value, next.err) {
				return
			}
		}
	}
}
