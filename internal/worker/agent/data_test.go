package agent_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/datacache"
	"capline/internal/worker/function"
)

var weights = edgetest.Noise(0, 100_000)

func uploadWithData(t *testing.T, c *edgetest.Cluster) *edgetest.Job {
	job := c.UploadDocuments(4, functiontest.Reactor(t, functiontest.Reader), func(group uint32) []byte { return []byte{'a' + byte(group)} })
	job.AddData(weights)
	return job
}

func awaitResultsWithData(t *testing.T, job *edgetest.Job) {
	path := filepath.Join(t.TempDir(), "data")
	must.Get(0, os.WriteFile(path, weights, 0o600))
	fetch := func(context.Context) ([]byte, error) { return functiontest.Reactor(t, functiontest.Reader), nil }
	job.AwaitResults(must.Get(new(function.Loader).LoadWithData(t.Context(), job.Function, fetch, path)))
}

func withDisk(t *testing.T) (agent.Config, *datacache.Cache) {
	cache := &datacache.Cache{Dir: t.TempDir(), Limit: datacache.DefaultLimit}
	return agent.Config{Data: cache}, cache
}

func TestAMachineGetsDataElsewhereWhenItsPlacerHasLostTheStore(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	job, good := uploadWithData(t, c), c.AddPlacer()
	c.Blobs = must.Get(blob.Open(t.TempDir()))
	bad := c.AddPlacer()
	awaitFit(c, 1, good, bad)
	config, _ := withDisk(t)
	machineOn(c, bad.Address, good, agent.Hasty(config))
	c.Ledger.Open(job)
	awaitResultsWithData(t, job)
}

// The stand-in ledger lists both copies, as two shards would.
func TestADamagedCopyOfDataGivesWayToAnotherJobs(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	damaged, sound := uploadWithData(t, c), uploadWithData(t, c)
	if string(damaged.ID[:]) > string(sound.ID[:]) {
		damaged, sound = sound, damaged
	}
	must.Get(0, c.Blobs.Delete(t.Context(), pack.DataIndexes.Key(damaged.ID, ident.Hash(damaged.Function.Data.Index))))
	c.Ledger.Open(damaged)
	c.Ledger.Open(sound)
	config, _ := withDisk(t)
	c.AddMachine(1, agent.Hasty(config))
	awaitResultsWithData(t, sound)
}

func TestDataThatChangesOnTheDiskIsMendedAndReachesNoResult(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	job := uploadWithData(t, c)
	config, cache := withDisk(t)
	path := filepath.Join(cache.Dir, job.Function.Data.Index.String())
	damage := sync.OnceFunc(func() {
		file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
		must.Get(file.WriteAt([]byte("rot"), 5))
		must.Get(0, file.Close())
		must.Get(0, os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute))) // A file's clock may be coarse.
	})
	config.Hooks.Attempt = func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
		damage()
		result, failure := run()
		return result, failure, true
	}
	c.Ledger.Open(job)
	c.AddMachine(1, config)
	awaitResultsWithData(t, job)
}

func TestDataMakesRoomForDataThatIsListedBeforeIt(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	idle, wanted := c.UploadDocuments(4, functiontest.Reactor(t, functiontest.Reader), func(uint32) []byte { return []byte{'z'} }), uploadWithData(t, c)
	idle.AddData(edgetest.Noise(1, len(weights)))
	idle.Rank = wire.Idle
	config, cache := withDisk(t)
	cache.Limit = int64(len(weights)) * 3 / 2
	c.Ledger.Open(idle)
	c.AddMachine(1, config)
	for !cache.Intact(idle.Function.Data) {
		time.Sleep(10 * time.Millisecond)
	}
	c.Ledger.Open(wanted)
	awaitResultsWithData(t, wanted)
}

// A watchedDisk counts the failed tries at one file.
type watchedDisk struct {
	*datacache.Cache
	data   spec.Data
	failed atomic.Int32
}

func (d *watchedDisk) Hold(ctx context.Context, data spec.Data, get datacache.Get) (string, error) {
	path, err := d.Cache.Hold(ctx, data, get)
	if err != nil && data == d.data {
		d.failed.Add(1)
	}
	return path, err
}

func TestDataIsFetchedOnceTheTaskThatKeptItsRoomHasEnded(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	cancelled, wanted := c.UploadDocuments(1, functiontest.Reactor(t, functiontest.Reader), func(uint32) []byte { return []byte{'z'} }), uploadWithData(t, c)
	cancelled.AddData(edgetest.Noise(1, len(weights)))
	config, cache := withDisk(t)
	cache.Limit = int64(len(weights)) * 3 / 2
	disk := &watchedDisk{Cache: cache, data: wanted.Function.Data}
	config.Data = disk
	began, end := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	config.Hooks.Attempt = func(ctx context.Context, job ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
		if job == cancelled.ID {
			begin()
			select {
			case <-end:
			case <-ctx.Done():
			}
		}
		result, failure := run()
		return result, failure, true
	}
	c.Ledger.Open(cancelled)
	c.AddMachine(1, agent.SlowToRetry(config))
	<-began
	c.Ledger.Cancel(cancelled)
	c.Ledger.Open(wanted)
	for disk.failed.Load() == 0 && !cache.Intact(disk.data) {
		time.Sleep(10 * time.Millisecond)
	}
	close(end)
	for limit := time.Now().Add(20 * time.Second); !cache.Intact(disk.data); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the data was not fetched, though nothing reads what has its room")
		}
	}
	awaitResultsWithData(t, wanted)
}
