package fetcher

import (
	"bytes"
	"iter"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/datacache"
)

func (r *rig) use(t *testing.T, job byte) (path string, kept func() bool) {
	path, kept, err := r.Data(t.Context(), ident.Job{job}, r.data)
	if err != nil {
		t.Fatal(err)
	}
	return path, kept
}

func rigWithData(t *testing.T) *rig {
	r := newRig(t, 0, servingAt(1<<30))
	r.tell(t, wire.Need{}, time.Minute)
	return r
}

// rot leaves a file's size and time as they were.
func rot(path string) {
	before, file := must.Get(os.Stat(path)), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	must.Get(file.WriteAt([]byte("rot"), 5))
	must.Get(0, file.Close())
	must.Get(0, os.Chtimes(path, time.Time{}, before.ModTime()))
}

func TestWorkOutlastsADoubtOnlyIfItsDataWasRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rigWithData(t)
		path, kept := r.use(t, 1)
		if r.loop.Change(func() { r.Recheck(r.data) }); !kept() {
			t.Error("work on a sound file was thrown away")
		}
		rot(path)
		if r.loop.Change(func() { r.Recheck(r.data) }); kept() {
			t.Error("work on a damaged file stands")
		}
		if r.use(t, 1); kept() {
			t.Error("it stands once the file is mended")
		}
	})
}

func TestDataIsReadAgainForEachJobAndEachHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rigWithData(t)
		path, _ := r.use(t, 1)
		for _, wait := range []time.Duration{0, checkEvery} {
			rot(path)
			time.Sleep(wait)
			if r.use(t, 2); !bytes.Equal(must.Get(os.ReadFile(path)), r.content) {
				t.Errorf("after %v a task was given the damaged file", wait)
			}
		}
	})
}

// A restarted machine hears of the data that jobs need before it hears of its own tasks.
type restarted struct {
	*rig
	reads []wire.Need
}

func (m *restarted) KnowsTasks() bool           { return m.reads != nil }
func (m *restarted) Reads() iter.Seq[wire.Need] { return slices.Values(m.reads) }

func TestARestartEvictsNoDataOfATaskInHand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rigWithData(t)
		path, _ := r.use(t, 1)
		machine, config, fetched := &restarted{rig: r}, r.config, r.fetched[true]
		config.Store = &datacache.Cache{Dir: config.Store.(*datacache.Cache).Dir, Limit: int64(r.data.Bytes)}
		r.Fetcher = New(r.loop, machine, config)
		r.loop.Change(func() {
			r.connected, r.needs = true, wire.Needs{{Job: ident.Job{2}, Data: spec.Data{Index: spec.Hash{1}, Bytes: 1}}}
			r.reviewData()
		})
		time.Sleep(time.Minute)
		r.loop.Change(func() { machine.reads = []wire.Need{{Job: ident.Job{1}, Data: r.data}} })
		time.Sleep(time.Minute)
		if _, err := os.Stat(path); err != nil || r.fetched[true]+r.fetched[false] != fetched {
			t.Errorf("the task's data was deleted: %v", err)
		}
	})
}

func TestWorkThatTookLongerThanReadingItsDataStandsOnlyIfThatIsRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rigWithData(t)
		path, kept := r.use(t, 1)
		if time.Sleep(10 * time.Second); !kept() {
			t.Error("work on a sound file was thrown away")
		}
		rot(path)
		if time.Sleep(10 * time.Second); kept() {
			t.Error("work on a damaged file stands")
		}
		if _, kept = r.use(t, 1); !kept() || !bytes.Equal(must.Get(os.ReadFile(path)), r.content) {
			t.Error("the file was not mended")
		}
	})
}

func TestASilentChangeReachesNoResult(t *testing.T) {
	stands := false
	synctest.Test(t, func(t *testing.T) {
		path, kept := rigWithData(t).use(t, 1)
		kept()
		rot(path)
		stands = kept()
	})
	knownbugs.Expect(t, "silent-change-between-checks", stands, "a bit changed just after the file was read")
}

func TestDataThatHasDisplacedOtherDataIsFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rigWithData(t)
		r.config.Store.(*datacache.Cache).Limit = int64(r.data.Bytes)
		content := []byte("other weights")
		data, index, _ := pack.IndexData(bytes.NewReader(content))
		r.loop.Change(func() {
			r.blobs[data.Index.String()], r.blobs[index[0].String()] = index.Encode(), content
			r.needs = append(wire.Needs{{Job: ident.Job{2}, Data: data}}, r.needs...)
			r.reviewData()
		})
		time.Sleep(time.Minute)
		if synctest.Wait(); r.findData(data).path == "" {
			t.Error("the machine lacks it")
		}
	})
}
