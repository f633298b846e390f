package intake

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// onAllCores visits the numbers below count. Each of so many goroutines has a visitor of its own.
func onAllCores(ctx context.Context, count, goroutines int, newVisitor func() func(int) error) error {
	var taken atomic.Int64
	all, running := errgroup.WithContext(ctx)
	for range min(goroutines, count) {
		all.Go(func() (err error) {
			visit := newVisitor()
			for i := int(taken.Add(1) - 1); i < count && err == nil; i = int(taken.Add(1) - 1) {
				err = cmp.Or(running.Err(), visit(i))
			}
			return err
		})
	}
	return all.Wait()
}
