package escrow

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/processors"
)

func TestCopiesShareOnlyASyncOfTheFolderThatBeganLaterAndSucceeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var renamed, durable, calls atomic.Int64
		s := newFolderSync(func() error {
			covered := renamed.Load()
			if time.Sleep(10 * time.Millisecond); calls.Add(1)%3 == 0 {
				return errors.New("the disk failed")
			}
			durable.Store(covered)
			return nil
		})
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() {
				if own := renamed.Add(1); s.await() == nil && durable.Load() < own {
					t.Errorf("copy %d is confirmed and not durable", own)
				}
			})
			time.Sleep(time.Millisecond / 3)
		}
		if all.Wait(); calls.Load() > 50 {
			t.Errorf("they took %d syncs", calls.Load())
		}
	})
}

func BenchmarkABurstOfSmallCopies(b *testing.B) {
	s, err := openShelf(b.TempDir(), "", slog.Default())
	if err != nil {
		b.Fatal(err)
	}
	before, _ := processors.CPUTime()
	for round := 0; b.Loop(); round++ {
		var all sync.WaitGroup
		for i := range 4000 {
			all.Go(func() {
				d, err := s.draft(b.Context(), fmt.Sprint("archives/", round, "/", i), strings.NewReader("a claim"))
				if err == nil {
					err = d.commit()
					d.close()
				}
				if err != nil {
					b.Error(err)
				}
			})
		}
		all.Wait()
	}
	after, _ := processors.CPUTime()
	b.ReportMetric((after-before).Seconds()/float64(b.N), "cpu-s")
	b.ReportMetric(float64(pprof.Lookup("threadcreate").Count()), "threads")
}
