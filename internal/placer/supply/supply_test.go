package supply

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/codec"
	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

func TestRecordsArriveInOrderColdAndResident(t *testing.T) {
	onBothStores(t, func(t *testing.T, f *fixture) {
		j := f.storeJob(1, 500, 100, 8<<10)
		if f.isResident(j, 0) {
			t.Error("a job that was never read is resident")
		}
		f.deliver(j, 499, 0, 250, 0)
		f.sweep(j)
		before := f.Stats()
		f.deliver(j, 7, 499, 300, 0)
		if after := f.Stats(); after != before || after.ResidentPacks != int64(len(j.manifest.Packs)) {
			t.Errorf("after a sweep every pack should be resident and the store left alone: %+v, then %+v", before, after)
		}
	})
}

func TestAGroupOutsideTheJobIsLeftEmpty(t *testing.T) {
	f := newFixture(t, true, 0)
	j := f.storeJob(1, 10, 100, 8<<10)
	got, err := f.Append(t.Context(), []byte("before"), j.name, []uint32{3, 10})
	if !errors.Is(err, errNoSuchGroup) || !bytes.Equal(got, append(j.want(3), 0)) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func TestAHandPastTheLimitLeavesRecordsToBeFetchedAlone(t *testing.T) {
	f := newFixture(t, true, 0)
	j := f.storeJob(1, 3, MaxAttached*2/5, pack.TargetBytes)
	for range 2 { // cold, then resident
		got, err := f.Append(t.Context(), nil, j.name, []uint32{0, 1, 2})
		if err != nil || len(got) > MaxAttached+16 {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
		r, attached := codec.NewReader(got), 0
		for group := range j.Groups {
			if record := r.Bytes(pack.MaxRecord); bytes.Equal(record, j.AppendRecord(nil, group)) {
				attached++
			} else if alone, err := f.Refetch(t.Context(), []byte("before"), j.name, group); len(record) > 0 || !bytes.Equal(alone, j.want(group)) {
				t.Errorf("group %d: %d wrong bytes attached, or fetched alone with %v", group, len(record), err)
			}
		}
		if attached != 2 || r.Done() != nil {
			t.Errorf("%d records attached, %v", attached, r.Done())
		}
		f.sweep(j)
	}
}

func TestAJobLargerThanTheCacheDoesNotThrash(t *testing.T) {
	const cacheBytes = 40 << 10
	f := newFixture(t, false, cacheBytes)
	j := f.storeJob(1, 1000, 100, 8<<10)
	for range 3 {
		f.sweep(j)
	}
	if stats := f.Stats(); stats.ResidentBytes > cacheBytes || stats.ResidentPacks < 4 || stats.PackLoads != uint64(stats.ResidentPacks) {
		t.Errorf("the cache should be full, within its bound, and have loaded nothing twice: %+v", stats)
	}
}

func TestAPackThatIsRarelyReadIsNeverLoaded(t *testing.T) {
	f := newFixture(t, false, 0)
	j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
	f.deliver(j, 5, 60, 33)
	if stats := f.Stats(); stats.ResidentPacks != 0 {
		t.Errorf("three reads of a 4 MiB pack loaded it: %+v", stats)
	}
}

func TestRecordsArriveWithNoRoomForIndexes(t *testing.T) {
	f := newFixture(t, false, 1)
	f.indexes.limit = 0
	f.sweep(f.storeJob(1, 100, 100, 2<<10))
	if reads := f.Stats().RangedReads; reads != 200 {
		t.Errorf("100 records took %d reads, not two each", reads)
	}
}

func TestABusyJobTakesTheRoomOfAQuietOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 64<<10)
		large, small := f.storeJob(1, 2000, 100, 8<<10), f.storeJob(2, 200, 100, 8<<10)
		f.sweep(large)
		for range 10 {
			f.deliver(large, 1)
			f.sweep(small)
			time.Sleep(tendEvery)
		}
		for group := range small.Groups {
			if !f.isResident(small, group) {
				t.Fatalf("group %d of the busy job is not resident: %+v", group, f.Stats())
			}
		}
	})
}

func TestAnIdleJobIsLetGoAndCanComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, true, 0)
		j := f.storeJob(1, 200, 100, 8<<10)
		f.sweep(j)
		time.Sleep((idleTendings + 2) * tendEvery)
		if stats := f.Stats(); stats.Jobs != 0 || stats.ResidentBytes != 0 || f.indexes.used.Load() != 0 {
			t.Errorf("still held: %+v, and %d bytes of indexes", stats, f.indexes.used.Load())
		}
		f.deliver(j, 199)
	})
}

func TestReadersRaceEvictionSafely(t *testing.T) {
	onBothStores(t, func(t *testing.T, f *fixture) {
		j := f.storeJob(1, 300, 200, 8<<10)
		var readers sync.WaitGroup
		for seed := range uint64(8) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for i := range 400 {
					f.deliver(j, random.Uint32N(300), random.Uint32N(300))
					if k := (*f.stocks.Load())[j.name]; k != nil && i%100 == 99 {
						f.retire(k)
					} else if k != nil && i%10 == 0 {
						f.evict(k, k.shelfOf(random.Uint32N(300)))
					}
				}
			})
		}
		readers.Wait()
		f.Close()
		if stats := f.Stats(); stats.ResidentBytes != 0 || stats.ResidentPacks != 0 || f.indexes.used.Load() != 0 {
			t.Errorf("leaked: %+v, and %d bytes of indexes", stats, f.indexes.used.Load())
		}
	})
}

func TestADamagedStoreIsNamedNeverServedAndMayBeRestored(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, path string, data []byte){
		"flipped bit": func(f *fixture, path string, data []byte) { data[len(data)-9] ^= 4; f.write(path, data) },
		"emptied":     func(f *fixture, path string, _ []byte) { f.write(path, nil) },
		"cut short":   func(f *fixture, path string, data []byte) { f.write(path, data[:5000]) },
		"zeroed":      func(f *fixture, path string, data []byte) { f.write(path, make([]byte, len(data))) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, true, 0)
			j := f.storeJob(1, 300, 100, pack.TargetBytes)
			if canMap {
				f.sweep(j)
			}
			path, data := f.packFile(j, 0)
			damage(f, path, bytes.Clone(data))
			if f.isResident(j, 299) {
				t.Error("the damaged record was served")
			}
			if got, err := f.Append(t.Context(), nil, j.name, []uint32{299}); !errors.Is(err, pack.ErrDamaged) || string(got) != "\x00" {
				t.Errorf("Append gave %q, %v", got, err)
			}
			if got, err := f.Refetch(t.Context(), nil, j.name, 299); !errors.Is(err, pack.ErrDamaged) || got != nil {
				t.Errorf("Refetch gave %q, %v", got, err)
			}
			f.write(path, data)
			f.deliver(j, 299)
			f.sweep(j)
			if !f.isResident(j, 299) {
				t.Error("the restored pack is not loaded again")
			}
		})
	}
}

func TestAVanishedPackFailsOnlyItsOwnRecords(t *testing.T) {
	onBothStores(t, func(t *testing.T, f *fixture) {
		j := f.storeJob(1, 300, 100, 8<<10)
		path, _ := f.packFile(j, 0)
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		if got, err := f.Append(t.Context(), []byte("before"), j.name, []uint32{299, 0}); err == nil || !bytes.Equal(got, append(j.want(299), 0)) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
	})
}

func TestADamagedCacheIsRepairedFromTheStore(t *testing.T) {
	for name, read := range map[string]func(*fixture, storedJob) ([]byte, error){
		"append": func(f *fixture, j storedJob) ([]byte, error) {
			return f.Append(f.Context(), []byte("before"), j.name, []uint32{99})
		},
		"refetch": func(f *fixture, j storedJob) ([]byte, error) {
			return f.Refetch(f.Context(), []byte("before"), j.name, 99)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, false, 0)
			j := f.storeJob(1, 100, 100, pack.TargetBytes)
			f.sweep(j)
			resident := (*f.stocks.Load())[j.name].shelves[0].data
			resident[len(resident)-9] ^= 1
			if got, err := read(f, j); err != nil || !bytes.Equal(got, j.want(99)) || f.Stats().ResidentPacks != 0 {
				t.Fatalf("got %q, %v, %+v", got, err, f.Stats())
			}
			f.sweep(j)
			if !f.isResident(j, 99) {
				t.Error("the pack is not loaded again")
			}
		})
	}
}

func TestADamagedIndexIsReadAgain(t *testing.T) {
	f := newFixture(t, false, 1)
	j := f.storeJob(1, 10, 100, pack.TargetBytes)
	f.deliver(j, 0)
	kept := &(*f.stocks.Load())[j.name].shelves[0]
	kept.Offsets(4).Of(kept.head)[0] ^= 1
	f.deliver(j, 4)
}

func TestRefetchCannotFlushASoundPack(t *testing.T) {
	f := newFixture(t, false, 0)
	j := f.storeJob(1, 100, 100, pack.TargetBytes)
	f.sweep(j)
	if got, err := f.Refetch(t.Context(), []byte("before"), j.name, 5); err != nil || !bytes.Equal(got, j.want(5)) || !f.isResident(j, 5) {
		t.Errorf("got %q, %v, %+v", got, err, f.Stats())
	}
}

func TestAStoreThatIsDownDelaysOnlyWhatIsNotResident(t *testing.T) {
	f := newFixture(t, false, 0)
	warm, cold := f.storeJob(1, 50, 100, 8<<10), f.storeJob(2, 50, 100, 8<<10)
	f.sweep(warm)
	f.remote.down.Store(true)
	f.deliver(warm, 1, 49)
	if got, err := f.Append(t.Context(), nil, cold.name, []uint32{1, 2}); !errors.Is(err, errDown) || string(got) != "\x00\x00" {
		t.Errorf("got %q, %v", got, err)
	}
	f.remote.down.Store(false)
	f.deliver(cold, 1, 2)
}

func TestAHungStoreHoldsABoundedLineForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 1)
		f.hands = newLine(2, 3)
		j := f.storeJob(1, 50, 100, 8<<10)
		f.remote.hung.Store(true)
		errs := make(chan error)
		for range 8 {
			go func() {
				_, err := f.Append(t.Context(), nil, j.name, []uint32{1})
				errs <- err
			}()
		}
		for i := range 8 {
			want := context.DeadlineExceeded
			if i < 3 {
				want = ErrBusy
			}
			if err := <-errs; !errors.Is(err, want) {
				t.Errorf("caller %d got %v, not %v", i, err, want)
			}
		}
		time.Sleep(storeTimeout)
		f.remote.hung.Store(false)
		f.deliver(j, 1)
	})
}

func TestAModuleIsServedOnlyIfItMatchesItsHash(t *testing.T) {
	f := newFixture(t, false, 0)
	wasm, job := []byte("a module"), ident.Job{1}
	hash := ident.Hash(sha256.Sum256(wasm))
	for _, stored := range [][]byte{[]byte("a modulo"), wasm} {
		if err := f.files.Put(t.Context(), pack.Modules.Key(job, hash), bytes.NewReader(stored), 8); err != nil {
			t.Fatal(err)
		}
		if got, err := f.Module(t.Context(), job, hash); (err == nil) != bytes.Equal(stored, wasm) || err == nil && !bytes.Equal(got, wasm) {
			t.Errorf("with %q stored: got %q, %v", stored, got, err)
		}
	}
	f.remote.down.Store(true)
	if got, err := f.Module(t.Context(), job, hash); !bytes.Equal(got, wasm) {
		t.Errorf("the module was not kept: %v", err)
	}
}

func TestAPackIsLoadedAtFirstTouchOnlyWherePlacersAreFew(t *testing.T) {
	for placers, want := range map[int]bool{2: true, 40: false} {
		f := newFixture(t, false, 0)
		f.SetPlacers(placers)
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		if f.deliver(j, 5); f.isResident(j, 5) != want {
			t.Errorf("with %d placers: %+v", placers, f.Stats())
		}
	}
}

func TestReadersDoNotGoRoundSlowLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		f.SetPlacers(2)
		f.remote.getTakes = storeTimeout / 4
		j := f.storeJob(1, 200, 100, 8<<10)
		f.deliver(j, 0, 100, 199)
		if stats := f.Stats(); stats.RangedReads != 0 || stats.PackLoads != 3 {
			t.Errorf("three packs should have been loaded, and nothing else read: %+v", stats)
		}
	})
}

func TestACacheOfCopiesStopsGrowingWhileMemoryIsShort(t *testing.T) {
	f := newFixture(t, false, 0)
	f.SetPlacers(1)
	j := f.storeJob(1, 200, 100, 8<<10)
	f.deliver(j, 0)
	f.mustYield = func() bool { return true }
	if f.deliver(j, 199); !f.isResident(j, 0) || f.isResident(j, 199) {
		t.Errorf("only the first pack should be resident: %+v", f.Stats())
	}
}

// dripping delivers 100 KB a second.
type dripping struct {
	io.ReadCloser
	ctx context.Context
}

func (d dripping) Read(p []byte) (int, error) {
	p = p[:min(len(p), 64<<10)]
	if !sleep.For(d.ctx, time.Duration(len(p))*10*time.Microsecond) {
		return 0, d.ctx.Err()
	}
	return d.ReadCloser.Read(p)
}

func TestALoadMayOutlastTheStoresTimeoutWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		f.SetPlacers(1)
		f.remote.drips = true
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		_, _ = f.Append(t.Context(), nil, j.name, []uint32{5}) // which does not wait so long
		if time.Sleep(storeTimeout / 2); !f.isResident(j, 5) {
			t.Errorf("%+v", f.Stats())
		}
	})
}
