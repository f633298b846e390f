//go:build unix

package independent

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

// calm starts three placers that share their caches, and a fleet that is just honest. finish closes the books.
func calm(t *testing.T, binary, store string) (r *recorder, finish func()) {
	r = newRecorder(t, clustertest.Start(t, localcluster.Options{Binary: binary, Placers: 3, Blobs: store}), *firstSeed)
	working, stopWork := context.WithCancel(r.ctx)
	f := &fleet{recorder: r, ctx: working}
	stop := func() { stopWork(); f.running.Wait() }
	t.Cleanup(stop)
	f.start(f.enroll("home", 90, 1), honest)
	return r, func() {
		stop()
		r.closeBooks(r.connect(r.cluster.CustomerToken, patience))
		r.judge()
	}
}

func (r *recorder) runJob(c *client.Client, actor uint64, groups int) *order {
	o, err := r.prepare(r.dice(actor), groups, client.JobOptions{Cap: client.Percent(50)})
	_ = r.ok(err) && r.ok(r.submit(c, o)) && r.ok(r.follow(c, o, r.dice(actor), nil))
	return o
}

func (r *recorder) packsOf(o *order, location string) (packs int, bytes int64) {
	store, err := blob.Open(location)
	must(r.t, err)
	for info, err := range store.List(r.ctx, "jobs/"+o.ID().String()+"/packs/") {
		must(r.t, err)
		packs, bytes = packs+1, bytes+info.Size
	}
	return packs, bytes
}

// throttle is a pace for tap, which all who use it share.
func throttle(bytesASecond time.Duration) func(bytes int) {
	var link sync.Mutex
	return func(bytes int) {
		link.Lock()
		defer link.Unlock()
		time.Sleep(time.Duration(bytes) * time.Second / bytesASecond)
	}
}

func TestInputComesFromWhereTheManualSays(t *testing.T) {
	newStore, binary := startS3(t), clustertest.Binary(t)
	for name, c := range map[string]struct {
		groups, padding int
		cacheMiB        string
		// loaded packs are read whole, and kept records by range.
		loaded, kept bool
	}{
		"the store delivers a job once": {1000, 10_000, "0", true, false},
		"no keeper has room":            {200, 10_000, "1", false, false},
		"records are over 1 MiB":        {40, 1_100_000, "0", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			location := newStore()
			r, finish := calm(t, binary, location)
			all := servers(r.cluster.Placers)
			for _, p := range all {
				r.reconfigure(p, `"cache_mib": 0`, `"cache_mib": `+c.cacheMiB)
			}
			r.awaitPeers(all, len(all)-1)
			r.paddings = []int{c.padding}
			o := r.runJob(r.connect(r.cluster.CustomerToken, patience), 1, c.groups)
			packs, _ := r.packsOf(o, location)
			loads, ranged, borrowed := all.total("pack_loads_total"), all.total("ranged_reads_total"), all.total("borrowed_records_total")
			t.Logf("%d packs took %d loads and %d ranged reads, and %d records were borrowed", packs, loads, ranged, borrowed)
			switch readers := 2; {
			case borrowed == 0:
				t.Error("keepers should lend records")
			case c.loaded && (loads != packs || ranged > borrowed/10):
				t.Error("the store should have delivered each pack once, and a few records to compare")
			case !c.loaded && (loads > 0 || ranged < c.groups):
				t.Error("the store should have delivered each record, and no pack")
			case c.kept && ranged >= packs+readers*c.groups:
				t.Error("the store should not have delivered each record for each reader")
			}
			finish()
		})
	}
}

// The keeper needs some 15 s to load the job. Placers that went round it would take the store from its loads.
func TestASlowStoreStillDeliversAJobAboutOnce(t *testing.T) {
	location := startS3(t)()
	var slow atomic.Bool
	var delivered atomic.Int64
	pace, endpoint := throttle(6_000_000), endpointOf(t, location)
	r, finish := calm(t, clustertest.Binary(t), strings.Replace(location, endpoint, tap(t, endpoint, func(bytes int) {
		if slow.Load() {
			delivered.Add(int64(bytes))
			pace(bytes)
		}
	}), 1))
	r.awaitPeers(r.cluster.Placers, 2)
	r.paddings = []int{15_000}
	customer := r.connect(r.cluster.CustomerToken, patience)
	o, err := r.prepare(r.dice(1), 2000, client.JobOptions{Cap: client.Percent(50)})
	must(t, err)
	must(t, r.submit(customer, o))
	slow.Store(true)
	must(t, r.follow(customer, o, r.dice(1), nil))
	slow.Store(false)
	_, input := r.packsOf(o, location)
	if t.Logf("the store delivered %d bytes for %d of input", delivered.Load(), input); delivered.Load() > input*3/2 {
		t.Error("that is too much")
	}
	finish()
}

// With two machines no more than one other batch can be going round its keeper, so one that is sent again is never borrowed.
func TestAForgedRecordIsLentOnceToEachMachine(t *testing.T) {
	r := newRecorder(t, clustertest.Start(t, localcluster.Options{Blobs: startS3(t)()}), *firstSeed)
	var keepers []*keeper
	for range 8 {
		keepers = append(keepers, r.startKeeper(forges(5)))
	}
	r.awaitPeers(r.cluster.Placers, len(keepers)+1)
	working, stopWork := context.WithCancel(r.ctx)
	f := &fleet{recorder: r, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	machines := len(f.start(f.enroll("home", 2, 1), honest))
	r.paddings = []int{30_000}
	customer := r.connect(r.cluster.CustomerToken, patience)
	for dice, forgeries := r.dice(1), 0; forgeries < 10; {
		o, err := r.prepare(dice, 40, client.JobOptions{Cap: client.Percent(100), MergeMargin: 1, NoCombine: true})
		must(t, err)
		must(t, r.submit(customer, o))
		must(t, r.follow(customer, o, dice, nil))
		lent := map[uint32]int{}
		for _, k := range keepers {
			for _, group := range k.requests()[o.ID()] {
				if lent[group]++; lent[group] > machines {
					t.Fatalf("group %d was borrowed again", group)
				} else if group%5 == 0 {
					forgeries++
				}
			}
		}
	}
}

// Six customers send two packs each through one placer, which has memory for eight, and which crashes meanwhile.
func TestUploadsOverThinLinksArriveWhole(t *testing.T) {
	store := startS3(t)()
	r, finish := calm(t, clustertest.Binary(t), store)
	r.paddings = []int{10_000}
	placer := r.cluster.Placers[0]
	login, err := r.connect(r.cluster.CustomerToken, patience).SharedLogin(r.ctx, t.TempDir())
	must(t, err)
	var customers sync.WaitGroup
	for actor := range uint64(6) {
		thin := r.connect(login, time.Minute, tap(t, placer.Addr, throttle(1_200_000)))
		customers.Go(func() { r.runJob(thin, actor, 260) })
	}
	sleep(r.ctx, 3*time.Second)
	placer.Kill()
	must(t, placer.Start())
	r.runJob(r.connect(login, time.Minute, placer.Addr), 6, 260)
	customers.Wait()
	finish()
}
