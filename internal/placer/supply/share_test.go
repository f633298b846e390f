package supply

import (
	"bytes"
	"context"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A neighbour is another placer's supply, as its keeper.
type neighbour struct {
	*Supply
	forges, hangs, gone, shunned atomic.Bool
	loans                        atomic.Int64
	// takes is how far behind it is.
	takes time.Duration
	// withheld is a loan that it has failed, or that it hangs on.
	withheld atomic.Pointer[Batch]
}

func (n *neighbour) Lend(ctx context.Context, dst []byte, job Job, groups []uint32, _ int) ([]byte, error) {
	n.loans.Add(1)
	for n.hangs.Load() && !n.shunned.Load() && sleep.For(ctx, 10*time.Millisecond) {
		n.withheld.Store(NewBatch(job, groups))
	}
	if n.gone.Load() || n.shunned.Load() {
		n.shunned.Store(true)
		return dst, errDown
	}
	if n.hangs.Load() && ctx.Err() != nil { // Its supply could still win the race with the ended context.
		return dst, ctx.Err()
	}
	if n.takes > 0 && !sleep.For(ctx, n.takes) {
		return dst, ctx.Err()
	}
	dst = n.Supply.Lend(ctx, dst, job, groups)
	if len(dst) == 0 {
		n.withheld.Store(NewBatch(job, groups))
	} else if n.forges.Load() {
		dst[len(dst)-1]++
	}
	return dst, nil
}

func (n *neighbour) Ask(job Job, group uint32, bytes int, then func([]byte)) bool {
	go func() {
		records, _ := n.Lend(n.ctx, nil, job, []uint32{group}, bytes)
		then(records)
	}()
	return true
}

func (n *neighbour) Shun(string) { n.shunned.Store(true) }

func (n *neighbour) Relieve() { n.shunned.Store(true) }

func (n *neighbour) Withheld() (Job, uint32, bool) {
	if h := n.withheld.Swap(nil); h != nil && !n.shunned.Load() {
		return h.job, h.groups[0], true
	}
	return Job{}, 0, false
}

// A succession deals packs to its neighbours in turn, and passes over those that are shunned.
type succession []*neighbour

func (all succession) Others() int { return len(all) }

func (all succession) All() (keepers []Keeper) {
	for _, n := range all {
		keepers = append(keepers, n)
	}
	return keepers
}

func (all succession) Of(_ ident.Job, number int) Keeper {
	for i := range all {
		if n := all[(number+i)%len(all)]; !n.shunned.Load() {
			return n
		}
	}
	return nil
}

// newBorrower returns a placer that keeps nothing, and a neighbour with each size of cache.
func newBorrower(t testing.TB, caches ...int64) (*fixture, succession) {
	f := newFixture(t, false, 0)
	var all succession
	for _, cache := range caches {
		n := &neighbour{Supply: New(&remote{Store: f.files}, Options{CacheBytes: cache, Log: quiet})}
		t.Cleanup(n.Close)
		all = append(all, n)
	}
	f.Supply = New(f.remote, Options{Keepers: all, Log: quiet})
	t.Cleanup(f.Close)
	return f, all
}

func (f *fixture) AppendShared(ctx context.Context, dst []byte, job Job, groups []uint32) ([]byte, error) {
	batch := NewBatch(job, groups)
	f.Borrow(ctx, batch, new(History))
	return f.Complete(ctx, dst, batch)
}

func (f *fixture) deliverShared(j storedJob, groups ...uint32) {
	f.Helper()
	if got, err := f.AppendShared(f.Context(), []byte("before"), j.name, groups); err != nil || !bytes.Equal(got, j.want(groups...)) {
		f.Errorf("groups %v: got %d bytes that are not the %d wanted, %v", groups, len(got), len(j.want(groups...)), err)
	}
}

func TestABatchComesFromEachPacksKeeperInOneLoan(t *testing.T) {
	f, keepers := newBorrower(t, 0, 0)
	j := f.storeJob(1, 8, 1000, 4000)
	last := j.Groups - 1
	f.deliverShared(j, 0, last, 1, last-1)
	if stats := f.Stats(); stats.BorrowedRecords != 4 {
		t.Errorf("all four records should have been borrowed: %+v", stats)
	}
	for i, keeper := range keepers {
		if stats := keeper.Stats(); keeper.loans.Load() != 1 || stats.PackLoads == 0 || stats.RangedReads != 0 {
			t.Errorf("keeper %d made %d loans: %+v", i, keeper.loans.Load(), stats)
		}
	}
}

func TestARecordThatIsAskedForIsLentAndAudited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		j := f.storeJob(1, 8, 1000, 4000)
		lent := make(chan []byte)
		ask := func(limit int) bool {
			return f.Ask(j.name, 1, limit, func(records []byte) { lent <- append([]byte("before"), records...) })
		}
		if ask(MaxLent) {
			t.Fatal("a job whose manifest is unread was asked for")
		}
		if f.deliverShared(j, 0); ask(1) {
			t.Fatal("a record over the limit was asked for")
		}
		if !ask(MaxLent) || !bytes.Equal(<-lent, j.want(1)) {
			t.Fatal("the record was not lent")
		}
		keepers[0].forges.Store(true)
		if time.Sleep(2 * time.Second); ask(MaxLent) {
			<-lent
		}
		if time.Sleep(time.Second); !keepers[0].shunned.Load() {
			t.Error("a forger was not shunned")
		}
	})
}

func TestAKeeperWithNoRoomLendsFromTheStore(t *testing.T) {
	f, keepers := newBorrower(t, 1)
	j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
	f.deliverShared(j, 1, 2)
	if stats := keepers[0].Stats(); stats.RangedReads > 4 || keepers[0].store.(*remote).bytes.Load() > 110<<10 || f.Stats().BorrowedRecords != 2 || f.remote.requests.Load() != 0 {
		t.Errorf("the keeper: %+v; the borrower: %+v", stats, f.Stats())
	}
}

func TestARecordThatIsTooLargeToLendDoesNotEndTheLoans(t *testing.T) {
	f, _ := newBorrower(t, 0)
	j := f.storeSized(1, 10, pack.TargetBytes, func(group uint32) int { return 50<<10 + int(group/9)*MaxLent })
	if got, err := f.AppendShared(t.Context(), nil, j.name, []uint32{9}); err != nil || string(got) != "\x00" {
		t.Errorf("it should be left to be fetched alone, and there are %d bytes: %v", len(got), err)
	}
	if f.deliverShared(j, 1); f.Stats().BorrowedRecords != 1 {
		t.Errorf("%+v", f.Stats())
	}
}

func TestALargeRecordIsReadOnceForAllItsReadersAndHeldOnlyBetweenThem(t *testing.T) {
	f, keepers := newBorrower(t, 0)
	f.auditedAt.Store(math.MaxInt32)
	j, keeper := f.storeJob(1, 6, 2<<20, pack.TargetBytes), keepers[0]
	var readers sync.WaitGroup
	for _, group := range []uint32{0, 0, 3, 3, 5} {
		readers.Go(func() { f.deliverShared(j, group) })
	}
	readers.Wait()
	served, stats := keeper.store.(*remote).bytes.Load()+f.remote.bytes.Load(), keeper.Stats()
	if served>>20 != 6 || stats.PackLoads != 0 || stats.ResidentBytes>>20 != 2 {
		t.Errorf("the store served %d bytes: %+v", served, stats)
	}
}

func TestRecordsThatPassTheLimitOnlyTogetherAreAllBorrowed(t *testing.T) {
	f, _ := newBorrower(t, 0)
	j := f.storeJob(1, 12, usualLent*2/5, pack.TargetBytes)
	if f.deliverShared(j, 0, 3, 7, 11); f.Stats().BorrowedRecords != 4 {
		t.Errorf("%+v", f.Stats())
	}
}

func TestAMissingPackDoesNotPassForASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newBorrower(t, 0)
		j := f.storeJob(1, 10, 100, 8<<10)
		path, _ := f.packFile(j, 0)
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		_, err := f.AppendShared(t.Context(), nil, j.name, []uint32{1})
		if time.Sleep(2 * probeGap); err == nil || f.WasSlow() {
			t.Errorf("the store was called slow, or the read did not fail: %v", err)
		}
	})
}

func TestAKeeperTriesAgainToLoadAPackThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		j := f.storeJob(1, 400, 100, 8<<10)
		f.deliver(j, 0) // for the manifest
		synctest.Wait()
		f.remote.down.Store(true)
		lent := f.Lend(t.Context(), nil, j.name, []uint32{399})
		if f.remote.down.Store(false); len(lent) != 0 {
			t.Fatalf("%d bytes came from a store that is down", len(lent))
		}
		lent = f.Lend(t.Context(), []byte("before"), j.name, []uint32{399})
		if !bytes.Equal(lent, j.want(399)) || !f.isResident(j, 398) || f.Stats().RangedReads != 0 {
			t.Errorf("%+v", f.Stats())
		}
	})
}

func TestAFailedKeeperIsFollowedByTheNextAndThenByTheStore(t *testing.T) {
	f, keepers := newBorrower(t, 0, 0)
	j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
	keepers[0].gone.Store(true)
	if f.deliverShared(j, 1, 2); f.Stats().BorrowedRecords != 2 {
		t.Errorf("the second keeper was not asked: %+v", f.Stats())
	}
	keepers[1].gone.Store(true)
	f.deliverShared(j, 3, 4)
}

func TestKeepersThatNeverLendAreSucceededAndNoRecordIsReadByRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0, 0, 0)
		keepers[0].hangs.Store(true)
		keepers[1].hangs.Store(true)
		j, began := f.storeJob(1, 12, 1000, 4000), time.Now()
		f.deliverShared(j, 0, 4, 8)
		if took, stats := time.Since(began), f.Stats(); took > 2*probeGap+time.Second || stats.BorrowedRecords != 3 || keepers[2].shunned.Load() || stats.RangedReads > 2 {
			t.Errorf("the batch took %v: %+v", took, stats) // two reads are an audit's
		}
	})
}

func TestAKeeperThatIsBehindIsAwaitedAndTheStoreIsLeftAlone(t *testing.T) {
	for _, takes := range []time.Duration{2 * time.Second, 5 * time.Second, 3 * storeTimeout} {
		synctest.Test(t, func(t *testing.T) {
			f, keepers := newBorrower(t, 0)
			keepers[0].takes = takes
			f.auditedAt.Store(math.MaxInt32)
			j := f.storeJob(1, 200, 1000, pack.TargetBytes)
			var batches sync.WaitGroup
			for group := range j.Groups {
				batches.Go(func() { f.deliverShared(j, group) })
			}
			if batches.Wait(); f.remote.requests.Load() != 0 || keepers[0].loans.Load() != 200 {
				t.Errorf("at %v a loan, 200 batches made %d loans and %d reads", takes, keepers[0].loans.Load(), f.remote.requests.Load())
			}
		})
	}
}

func TestWhileTheStoreIsSlowBorrowersWaitForTheKeeperAndSaySo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		f.deliver(j, 0) // for the manifest
		f.remote.hung.Store(true)
		keepers[0].store.(*remote).getTakes = storeTimeout / 3
		keepers[0].hangs.Store(true)
		time.AfterFunc(storeTimeout, func() { keepers[0].hangs.Store(false) })
		before := f.Stats().RangedReads
		f.deliverShared(j, 1, 2)
		if stats := f.Stats(); stats.BorrowedRecords != 2 || stats.RangedReads > before+1 || !f.WasSlow() { // one may be an audit
			t.Errorf("%+v", stats)
		}
		time.Sleep(storeTimeout)
	})
}

func TestOnlyAFewBatchesAtOnceGoRoundAKeeperThatTheStoreHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		f.deliver(j, 0)
		f.remote.hung.Store(true)
		keepers[0].store.(*remote).down.Store(true)
		before := f.Stats().RangedReads
		var batches sync.WaitGroup
		for group := range uint32(50) {
			batches.Go(func() { _, _ = f.AppendShared(t.Context(), nil, j.name, []uint32{group}) })
		}
		time.Sleep(storeTimeout / 2)
		if reads := f.Stats().RangedReads - before; reads != 2 {
			t.Errorf("%d reads are at the store", reads)
		}
		batches.Wait()
	})
}

func TestAKeeperThatOnlyItsOwnStoreFailsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		keepers[0].store.(*remote).down.Store(true)
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		for group := range uint32(5) {
			f.deliverShared(j, group)
			time.Sleep(time.Second)
		}
		if !keepers[0].shunned.Load() || keepers[0].loans.Load() > 4 {
			t.Errorf("it was asked %d times", keepers[0].loans.Load())
		}
	})
}

func TestBatchesThatAreSentAgainAreBorrowedOnlyWhileOthersWaitForTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		f.deliver(j, 0)
		f.remote.hung.Store(true)
		for group := range uint32(10) {
			go func() {
				batch := NewBatch(j.name, []uint32{group})
				f.Borrow(t.Context(), batch, &History{Again: true})
				_, _ = f.Complete(t.Context(), nil, batch)
			}()
			synctest.Wait()
			if loans := keepers[0].loans.Load(); loans != max(0, int64(group)+1-detoursAtOnce) {
				t.Fatalf("%d batches made %d loans", group+1, loans)
			}
		}
	})
}

func TestABatchThatIsNotBorrowedLoadsNothingThatAnotherKeeps(t *testing.T) {
	f, keepers := newBorrower(t, 0)
	keepers[0].forges.Store(true)
	f.deliver(f.storeJob(1, 80, 50<<10, pack.TargetBytes), 1, 2)
	if keepers[0].loans.Load() != 0 || f.Stats().PackLoads != 0 {
		t.Errorf("%d loans: %+v", keepers[0].loans.Load(), f.Stats())
	}
}

func TestOnlyAKeeperThatForgesIsShunned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0)
		j := f.storeJob(1, 100, 100, pack.TargetBytes)
		borrowFor := func(span time.Duration) {
			for began := time.Now(); time.Since(began) < span; time.Sleep(10 * time.Millisecond) {
				_, _ = f.AppendShared(t.Context(), nil, j.name, []uint32{7})
			}
		}
		if borrowFor(10 * time.Second); keepers[0].shunned.Load() || f.Stats().RangedReads < 5 || f.Stats().RangedReads > 11 {
			t.Fatalf("an honest keeper was shunned, or not audited about once a second: %+v", f.Stats())
		}
		keepers[0].forges.Store(true)
		if borrowFor(2 * time.Second); !keepers[0].shunned.Load() {
			t.Error("a keeper that forges every record was not shunned")
		}
	})
}

func TestAQuickKeeperIsNotGivenUpForAnotherThatWasLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keepers := newBorrower(t, 0, 0)
		keepers[0].hangs.Store(true)
		keepers[1].takes = 70 * time.Millisecond
		const helpings = 20
		j := f.storeJob(1, 2*helpings, 1000, 1)
		var history History
		borrow := func(group uint32) {
			helping := NewBatch(j.name, []uint32{group})
			f.Borrow(t.Context(), helping, &history)
			if _, err := f.Complete(t.Context(), nil, helping); err != nil {
				t.Fatal(err)
			}
		}
		borrow(0)
		for i := range uint32(helpings) {
			borrow(2*i + 1)
		}
		if borrowed := f.Stats().BorrowedRecords; borrowed != 1+helpings || keepers[1].shunned.Load() {
			t.Errorf("%d of %d loans of 70 ms were made, or their keeper is given up", borrowed, 1+helpings)
		}
		time.Sleep(probeTime)
	})
}
