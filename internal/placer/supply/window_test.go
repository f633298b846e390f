package supply

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/lab/packtest"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// dealWindow delivers each group twice, drawn as the kernel does from a window of so many cards, at 1,000 a second.
func dealWindow(j storedJob, window int, deliver func(group uint32)) {
	dice, next := rand.New(rand.NewPCG(1, 2)), uint32(0)
	for cards := []uint32(nil); next < j.Groups || len(cards) > 0; time.Sleep(time.Millisecond) {
		for ; len(cards) < window && next < j.Groups; next++ {
			cards = append(cards, next, next)
		}
		drawn := dice.IntN(len(cards))
		deliver(cards[drawn])
		cards = slices.Delete(cards, drawn, drawn+1)
	}
}

// A member is a succession as one of its own neighbours sees it.
type member struct {
	succession
	self *neighbour
}

func (m member) Of(job ident.Job, number int) Keeper {
	if keeper := m.succession.Of(job, number); keeper != m.self {
		return keeper
	}
	return nil
}

func (member) All() []Keeper { return nil }

func TestPlacersReadEachPackOnceThoughTheJobIsManyTimesTheirCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The window has 1.6 MB of records, and its packs have five times that before their last cards are drawn.
		const cache = 2200 << 10
		f, keepers := newBorrower(t, cache, cache)
		j, stores := f.storeJob(1, 12_000, 2000, 100<<10), []*remote{f.remote}
		for _, keeper := range keepers {
			keeper.Supply = New(keeper.store, Options{CacheBytes: cache, Keepers: member{keepers, keeper}, Log: quiet})
			t.Cleanup(keeper.Close)
		}
		dealWindow(j, 1600, func(group uint32) {
			if f.deliverShared(j, group); keepers[0].cache.bytes.Load() > cache {
				t.Fatalf("the cache is over its limit: %+v", keepers[0].Stats())
			}
		})
		time.Sleep(2 * tendEvery)
		var loads, requests, served int64
		for _, keeper := range keepers {
			if stats := keeper.Stats(); stats.ResidentBytes != 0 {
				t.Errorf("the window has passed, and a keeper still has %+v", stats)
			}
			loads, stores = loads+int64(keeper.Stats().PackLoads), append(stores, keeper.store.(*remote))
		}
		for _, store := range stores {
			requests, served = requests+store.requests.Load(), served+store.bytes.Load()
		}
		if loads != int64(len(j.manifest.Packs)) || requests > int64(j.Groups)/20 || served > int64(j.Groups)*2100 {
			t.Errorf("%d packs took %d loads, and the store served %d bytes in %d requests", len(j.manifest.Packs), loads, served, requests)
		}
	})
}

// The window's packs are twice the cache, and the records between their two readers nearly fill it.
func TestACacheThatIsShortOfRoomForPacksStillReadsLargeRecordsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const record, window = 80 << 10, 200
		f := newFixture(t, false, window*record*6/10)
		j := f.storeJob(1, 1000, record, 1<<20)
		dealWindow(j, window, func(group uint32) { f.deliver(j, group) })
		if served := f.remote.bytes.Load(); served > int64(j.Groups)*record*105/100 {
			t.Errorf("the store served %d bytes: %+v", served, f.Stats())
		}
	})
}

func TestAPackThatIsDealtSlowlyIsReadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		j := f.storeJob(1, 8, 1000, 2000)
		dealWindow(j, 16, func(group uint32) {
			f.deliver(j, group)
			time.Sleep(20 * time.Second)
		})
		if requests := f.remote.requests.Load(); requests != int64(len(j.manifest.Packs)) {
			t.Errorf("%d packs took %d requests", len(j.manifest.Packs), requests)
		}
	})
}

func TestACacheWithLittleInItServesRetriesWithoutTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		j := f.storeJob(1, 40, 100, 2000)
		dealWindow(j, 16, func(group uint32) { f.deliver(j, group) })
		time.Sleep(10 * time.Second)
		if f.deliver(j, 0, j.Groups-1); f.Stats().RangedReads != 0 {
			t.Errorf("retries were read from the store: %+v", f.Stats())
		}
	})
}

func TestPacksAreReadAheadOfTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		f.remote.getTakes = 30 * time.Millisecond
		j, waits := f.storeJob(1, 3000, 100, 8<<10), 0
		dealWindow(j, 100, func(group uint32) {
			began := time.Now()
			if f.deliver(j, group); time.Since(began) > 0 {
				waits++
			}
		})
		if waits > 2 {
			t.Errorf("%d deliveries waited for the store, over %d packs", waits, len(j.manifest.Packs))
		}
	})
}

func TestAPackThatWasNotThereToReadAheadIsLoadedWhenItsGroupsAreDealt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 0)
		j := f.storeJob(1, 100, 100, 8<<10)
		path, data := f.packFile(j, 1)
		if err := f.files.Delete(t.Context(), j.manifest.Layouts()[1].Key()); err != nil {
			t.Fatal(err)
		}
		f.deliver(j, 0)
		synctest.Wait()
		f.write(path, data)
		if f.deliver(j, 99); f.Stats().PackLoads != 2 || f.Stats().RangedReads != 0 {
			t.Errorf("%+v", f.Stats())
		}
	})
}

func TestAStragglerIsReadByRangeAndAWaveOfThemLoadsThePackAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false, 64<<20) // of which the pack is too much to keep whole
		j := f.storeJob(1, 80, 50<<10, pack.TargetBytes)
		dealWindow(j, 100, func(group uint32) { f.deliver(j, group) })
		time.Sleep(2 * tendEvery)
		if f.deliver(j, 5, 60); f.Stats().RangedReads != 2 || f.Stats().ResidentPacks != 0 {
			t.Errorf("two stragglers: %+v", f.Stats())
		}
		for group := range j.Groups {
			f.deliver(j, group)
			synctest.Wait()
		}
		if stats := f.Stats(); stats.PackLoads != 2 || stats.RangedReads > 20 {
			t.Errorf("eighty: %+v", stats)
		}
	})
}

func TestAJobThatIsDealtWholeAndOutgrowsTheCacheDoesNotThrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cache = 40 << 10
		f := newFixture(t, false, cache)
		j := f.storeAs(packtest.Job{ID: ident.Job{1}, Groups: 2000, PackBytes: 8 << 10, Size: func(uint32) int { return 100 }, Listed: true})
		dealWindow(j, 4000, func(group uint32) { f.deliver(j, group) })
		if stats := f.Stats(); stats.ResidentBytes > cache || f.remote.bytes.Load() > 4*2000*108 {
			t.Errorf("the store served %d bytes: %+v", f.remote.bytes.Load(), stats)
		}
	})
}

func TestARerunIsServedFromItsInputsPacks(t *testing.T) {
	f := newFixture(t, false, 0)
	j := f.storeJob(1, 100, 100, 8<<10)
	rerun := pack.Manifest{Job: ident.Job{2}, Terms: j.manifest.Terms, Rerun: &pack.Source{Job: j.ID, Manifest: j.name.Manifest}}
	data, hash, err := rerun.Encode()
	if err == nil {
		err = f.files.Put(t.Context(), pack.Manifests.Key(rerun.Job, hash), bytes.NewReader(data), int64(len(data)))
	}
	if err != nil {
		t.Fatal(err)
	}
	j.name = Job{rerun.Job, hash}
	f.deliver(j, 0, 99)
}
