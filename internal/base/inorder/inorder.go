// Package inorder works on a sequence's items side by side, and gives the outcomes in the sequence's order.
package inorder

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"
)

// mostItems bounds those that are under way, however light they are.
const mostItems = 64

// Work makes one outcome. It should end soon once its context has.
type Work[T any] func(context.Context) (T, error)

// Run calls feed on a goroutine of its own, and yields the outcome of each work that feed adds, and then any error of feed's.
// A work's weight counts until the caller has done with its outcome, and add waits while the weights would pass room.
//
// The first error ends the sequence. The context then ends and add fails, as they do if the caller stops,
// and the caller's loop returns once feed and all work have.
func Run[T any](ctx context.Context, room int, feed func(ctx context.Context, add func(weight int, work Work[T]) error) error) iter.Seq2[T, error] {
	type item struct {
		weight  int64
		done    chan struct{}
		outcome T
		err     error
	}
	return func(yield func(T, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		free, queue := semaphore.NewWeighted(int64(room)), make(chan *item, mostItems)
		var failure error
		go func() {
			defer close(queue)
			failure = feed(ctx, func(weight int, work Work[T]) error {
				next := &item{weight: int64(min(weight, room)), done: make(chan struct{})}
				if err := free.Acquire(ctx, next.weight); err != nil {
					return err
				}
				go func() {
					defer close(next.done)
					next.outcome, next.err = work(ctx)
				}()
				queue <- next
				return nil
			})
		}()
		defer func() {
			stop()
			for next := range queue {
				<-next.done
			}
		}()
		for next := range queue {
			<-next.done
			if !yield(next.outcome, next.err) || next.err != nil {
				return
			}
			free.Release(next.weight)
		}
		if failure != nil {
			yield(*new(T), failure)
		}
	}
}
