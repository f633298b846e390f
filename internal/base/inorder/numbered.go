package inorder

import (
	"context"
	"iter"
)

// Numbered is Run for the numbers from 0 up to count, so many at once.
func Numbered[T any](ctx context.Context, count, atOnce int, work func(ctx context.Context, number int) (T, error)) iter.Seq2[T, error] {
	return Run(ctx, atOnce, func(_ context.Context, add func(int, Work[T]) error) (err error) {
		for number := 0; number < count && err == nil; number++ {
			err = add(1, func(ctx context.Context) (T, error) { return work(ctx, number) })
		}
		return err
	})
}
