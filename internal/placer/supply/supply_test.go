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
		f.deliver(j, 499, 0, 250, 1)
		f.sweep(j)
		before := f.Stats()
		f.deliver(j, 7, 498, 300, 2)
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

func TestABatchPastTheLimitLeavesRecordsToBeFetchedAlone(t *testing.T) {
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

func TestAnIdleJobIsLetGoAndCanComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, true, 0)
		j := f.storeJob(1, 200, 100, 8<<10)
		f.sweep(j)
		time.Sleep(time.Duration(idleJob+2) * tendEvery)
		if stats := f.Stats(); stats.Jobs != 0 || stats.ResidentBytes != 0 {
			t.Errorf("still held: %+v", stats)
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
					if k := f.known(j.name); k != nil && i%100 == 99 {
						f.retire(k)
					} else if k != nil && i%10 == 0 {
						f.cache.drop(k.shelfOf(random.Uint32N(300)))
					}
				}
			})
		}
		readers.Wait()
		f.Close()
		if stats := f.Stats(); stats.ResidentBytes != 0 || stats.ResidentPacks != 0 {
			t.Errorf("leaked: %+v", stats)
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
			f.sweepUntilResident(j, 299)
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
			resident := f.known(j.name).shelves[0].data
			resident[len(resident)-9] ^= 1
			if got, err := read(f, j); err != nil || !bytes.Equal(got, j.want(99)) || f.Stats().ResidentPacks != 0 {
				t.Fatalf("got %q, %v, %+v", got, err, f.Stats())
			}
			f.sweepUntilResident(j, 99)
		})
	}
}

func TestADamagedIndexIsReadAgain(t *testing.T) {
	f := newFixture(t, false, 1)
	j := f.storeJob(1, 10, 100, pack.TargetBytes)
	f.deliver(j, 0)
	kept := &f.known(j.name).shelves[0]
	kept.Offsets(4).Of(*kept.head.Load())[0] ^= 1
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

func TestAHungStoreHasABoundedNumberOfReadsForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 1)
		j := f.storeJob(1, 1000, 100, pack.TargetBytes)
		f.deliver(j, 0)
		f.remote.hung.Store(true)
		before, refusals := f.Stats().RangedReads, make(chan bool)
		waiting, leave := context.WithTimeout(t.Context(), storeTimeout*3/2)
		defer leave()
		for group := range j.Groups {
			go func() {
				_, err := f.Append(waiting, nil, j.name, []uint32{group})
				refusals <- IsRefusal(err)
			}()
		}
		if time.Sleep(storeTimeout / 2); f.Stats().RangedReads != before+rangesAtOnce {
			t.Errorf("%+v", f.Stats())
		}
		refused := 0
		for range j.Groups {
			if <-refusals {
				refused++
			}
		}
		if refused != rangesAtOnce {
			t.Errorf("%d reads count as refused, and the store had its full time for %d", refused, rangesAtOnce)
		}
		time.Sleep(storeTimeout)
		f.remote.hung.Store(false)
		f.deliver(j, 1)
	})
}

func TestALongLineAtAStoreThatAnswersFailsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		f.remote.getTakes = storeTimeout / 3
		j := f.storeJob(1, 2000, 10, 400)
		var readers sync.WaitGroup
		for group := range j.Groups {
			readers.Go(func() { f.deliver(j, group) })
		}
		if readers.Wait(); f.Stats().RangedReads != 0 {
			t.Errorf("%+v", f.Stats())
		}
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

func TestReadersDoNotGoRoundSlowLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		f.remote.getTakes = storeTimeout / 4
		j := f.storeJob(1, 200, 100, 8<<10)
		f.deliver(j, 0, 100, 199)
		if stats := f.Stats(); stats.RangedReads != 0 || stats.PackLoads != 3 {
			t.Errorf("three packs should have been loaded, and nothing else read: %+v", stats)
		}
		time.Sleep(storeTimeout)
	})
}

func TestACacheOfCopiesStopsGrowingWhileMemoryIsShort(t *testing.T) {
	f := newFixture(t, false, 0)
	first, second := f.storeJob(1, 60, 100, 8<<10), f.storeJob(2, 50, 100, 8<<10)
	f.deliver(first, 0)
	f.cache.mustYield = func() bool { return true }
	before := f.Stats().ResidentBytes
	if f.deliver(second, 0); f.Stats().ResidentBytes > before {
		t.Errorf("it grew from %d bytes: %+v", before, f.Stats())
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
		f.remote.drips = true
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		if f.deliver(j, 5); !f.isResident(j, 5) {
			t.Errorf("%+v", f.Stats())
		}
	})
}

func TestACustomerWhoLeavesIsNoFailureOfTheStore(t *testing.T) {
	f := newFixture(t, false, 0)
	f.remote.hung.Store(true)
	left, leave := context.WithCancel(t.Context())
	leave()
	u := &uploads{Supply: f.Supply}
	_, err := u.putPack(left, target{}, pack.Layout{}, nil)
	if _, _ = u.storeFailed(target{}, err); err == nil || u.lastUpload.Load() != nil {
		t.Errorf("%v was recorded as %+v", err, u.lastUpload.Load())
	}
}

func TestAPackFromAFolderLeavesNoIndexOnTheHeap(t *testing.T) {
	f := newFixture(t, true, 0)
	j := f.storeJob(1, 100, 100, pack.TargetBytes)
	f.sweep(j)
	mapped := &f.known(j.name).shelves[0]
	if !f.isResident(j, 5) || mapped.head.Load() != nil {
		t.Errorf("the pack is not resident, or its index is kept beside it: %+v", f.Stats())
	}
	f.cache.drop(mapped)
	f.deliver(j, 5, 99)
}
