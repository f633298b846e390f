package sim

import (
	"iter"
	"sync"
	"sync/atomic"
)

// Sweep runs count seeds from first on, so many at a time, and yields their reports as they come.
func Sweep(first, count uint64, workers int) iter.Seq2[uint64, Report] {
	type finished struct {
		seed   uint64
		report Report
	}
	return func(yield func(uint64, Report) bool) {
		var taken atomic.Uint64
		var running sync.WaitGroup
		reports := make(chan finished)
		for range workers {
			running.Go(func() {
				for n := taken.Add(1); n <= count; n = taken.Add(1) {
					reports <- finished{first + n - 1, Run(first+n-1, nil)}
				}
			})
		}
		go func() {
			running.Wait()
			close(reports)
		}()
		wanted := true
		for f := range reports {
			if wanted = wanted && yield(f.seed, f.report); !wanted {
				taken.Store(count)
			}
		}
	}
}
