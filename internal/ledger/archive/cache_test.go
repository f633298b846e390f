package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestMoreDownloadsThanFitStayInBoundsAndLoadEachArchiveOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downloads, room, pages = 12, 3, 20
		var loads atomic.Int32
		var cache *archiveCache
		cache = newArchiveCache(func(context.Context, *directory.Archive) (*kernel.Job, error) {
			loads.Add(1)
			time.Sleep(200 * time.Millisecond)
			cache.mu.Lock()
			defer cache.mu.Unlock()
			if cache.used > cache.capacity {
				t.Errorf("%d bytes are loaded, with room for %d", cache.used, cache.capacity)
			}
			return nil, nil
		}, nil, room*loadedOverhead)
		var wg sync.WaitGroup
		for i := range downloads {
			wg.Go(func() {
				for range pages {
					if err := cache.read(t.Context(), &directory.Archive{Key: fmt.Sprint(i)}, mergeList{}, func(*kernel.Job) {}); err != nil {
						t.Error(err)
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		wg.Wait()
		if loads.Load() != downloads {
			t.Errorf("%d downloads took %d loads", downloads, loads.Load())
		}
		time.Sleep(3 * archiveIdle)
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if cache.used != 0 || len(cache.entries) != 0 {
			t.Errorf("%d archives of %d bytes stay loaded with no reader", len(cache.entries), cache.used)
		}
	})
}

func TestALoadOutlivesItsCallerAndAFailedOneIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loads atomic.Int32
		down := errors.New("the store is down")
		cache := newArchiveCache(func(context.Context, *directory.Archive) (*kernel.Job, error) {
			if loads.Add(1) == 1 {
				return nil, down
			}
			time.Sleep(3 * rpc.AnswerWithin / 2)
			return nil, nil
		}, nil, 1)
		for _, want := range []error{down, context.DeadlineExceeded, nil} {
			ctx, cancel := context.WithTimeout(t.Context(), rpc.AnswerWithin)
			if err := cache.read(ctx, &directory.Archive{Key: "larger than the cache"}, mergeList{}, func(*kernel.Job) {}); !errors.Is(err, want) {
				t.Errorf("read = %v, and not %v", err, want)
			}
			cancel()
		}
		if loads.Load() != 2 {
			t.Errorf("there were %d loads", loads.Load())
		}
	})
}

func TestAnArchiveBeyondTheCachesCapacityIsNotHeldWhileAnotherIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loads atomic.Int32
		cache := newArchiveCache(func(context.Context, *directory.Archive) (*kernel.Job, error) { loads.Add(1); return nil, nil }, nil, loadedOverhead/2)
		read := func() {
			_ = cache.read(t.Context(), &directory.Archive{Key: "large"}, mergeList{}, func(*kernel.Job) {})
		}
		read()
		done, err := cache.withinCapacity(t.Context())
		go read()
		if time.Sleep(time.Minute); err != nil || loads.Load() != 1 {
			t.Errorf("during a check there were %d loads: %v", loads.Load(), err)
		}
		done()
		if time.Sleep(2 * archiveIdle); loads.Load() != 2 {
			t.Errorf("after it there were %d", loads.Load())
		}
	})
}

// jobWithFinding returns an ended job whose status is not brief.
func jobWithFinding(t *testing.T) *kernel.Job {
	rig := hostile.New(1)
	run := rig.Open(hostile.Terms(20, 10))
	rig.Finish(run)
	if rig.Merge(run.Readers()...); isBrief(new(jobstatus.Of(run.Job))) {
		t.Fatal("the merge found nothing")
	}
	return run.Job
}

func TestRetriesGetThroughMoreStatusesWithFindingsThanFitOrLoadInTime(t *testing.T) {
	j := jobWithFinding(t)
	synctest.Test(t, func(t *testing.T) {
		const runs = 6
		var loads atomic.Int32
		cache := newArchiveCache(func(context.Context, *directory.Archive) (*kernel.Job, error) {
			loads.Add(1)
			time.Sleep(3 * rpc.AnswerWithin / 2)
			return j, nil
		}, nil, loadedOverhead)
		call := func() (err error) {
			ctx, cancel := context.WithTimeout(t.Context(), rpc.AnswerWithin)
			defer cancel()
			for run := 0; run < runs && err == nil; run++ {
				if _, known := cache.statuses.get(fmt.Sprint(run), 0); !known {
					err = cache.glance(ctx, &directory.Archive{Key: fmt.Sprint(run)}, mergeList{}, func(*kernel.Job) {})
				}
			}
			return err
		}
		for range 2 * runs {
			_ = call()
		}
		if err := call(); err != nil || loads.Load() != runs {
			t.Errorf("after %d loads of %d archives: %v", loads.Load(), runs, err)
		}
		time.Sleep(3 * archiveIdle)
	})
}

func TestAListOfManyJobsKeepsNoDownloadWaiting(t *testing.T) {
	j := jobWithFinding(t)
	synctest.Test(t, func(t *testing.T) {
		cache := newArchiveCache(func(context.Context, *directory.Archive) (*kernel.Job, error) {
			time.Sleep(time.Second)
			return j, nil
		}, nil, loadedOverhead)
		ctx, cancel := context.WithTimeout(t.Context(), rpc.AnswerWithin)
		defer cancel()
		for i := range 100 {
			go func() {
				_ = cache.glance(ctx, &directory.Archive{Key: fmt.Sprint(i)}, mergeList{}, func(*kernel.Job) {})
			}()
		}
		synctest.Wait()
		if err := cache.read(ctx, &directory.Archive{Key: "another customer's"}, mergeList{}, func(*kernel.Job) {}); err != nil {
			t.Error(err)
		}
		time.Sleep(2 * roomWithin)
	})
}

func TestKeptStatusesStayWithinTheirBytes(t *testing.T) {
	cache := newStatusCache(100_000)
	for i := range 100 {
		cache.put(fmt.Sprint(i%50), i, job.Status{Dependent: make([]ident.Task, 2300)})
	}
	if _, known := cache.get("49", 99); !known || len(cache.byKey) != 10 {
		t.Errorf("it keeps %d statuses of 10 KB, and the last: %v", len(cache.byKey), known)
	}
}
