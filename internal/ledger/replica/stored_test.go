package replica

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/drill/s3front"
)

// eachStore runs a test on three hosts with a folder, and with a bucket.
func eachStore(t *testing.T, test func(*testing.T, *cluster)) {
	for _, variable := range s3front.Env {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	t.Run("folder", func(t *testing.T) { test(t, newCluster(t, 3, 3, 1)) })
	t.Run("bucket", func(t *testing.T) {
		front := must.Get(s3front.Start(s3front.Options{Dir: filepath.Join(t.TempDir(), "bucket"), Counted: func(string) bool { return false }}))
		t.Cleanup(front.Close)
		c := newCluster(t, 3, 3, 1)
		c.marks.Store = must.Get(blob.Open(front.URL()))
		test(t, c)
	})
}

func (c *cluster) wipeAll() {
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		c.must(os.RemoveAll(n.dir))
	}
	c.start(c.nodes...)
}

// readStored returns what a store gives with no host.
func (c *cluster) readStored(from blob.Reader) (tallyState, Stored, error) {
	machine := new(tally)
	found, err := ReadStored(c.t.Context(), from, c.marks, 0, machine)
	return machine.state, found, err
}

func (c *cluster) awaitWholeChain() {
	c.t.Helper()
	c.await("the store has a whole chain", func() bool {
		_, found, err := c.readStored(c.marks.Store)
		return err == nil && found.Whole()
	})
}

func (c *cluster) keysUnder(prefix string) (keys []string) {
	for info, err := range c.marks.Store.List(c.t.Context(), prefix) {
		c.must(err)
		keys = append(keys, info.Key)
	}
	slices.Sort(keys)
	return keys
}

func TestHostsOnEmptyDisksCatchUpUnderLoadAndHealTheStore(t *testing.T) {
	eachStore(t, func(t *testing.T, c *cluster) {
		c.marks.Witness = c.newWitness(1)
		c.start(c.nodes...)
		stop := c.load()
		c.awaitProgress(300)
		c.wipeAll()
		c.awaitProgress(50)
		for _, folder := range []string{"marks", "logs"} {
			_ = c.marks.Store.DeletePrefix(t.Context(), folder) // It may fail for what is written meanwhile.
		}
		c.awaitProgress(300)
		c.awaitWholeChain()
		c.wipeAll()
		c.awaitProgress(50)
		stop()
		c.agree(c.nodes...)
		if doubt := c.leader().group(0).Doubt(); doubt != (Doubt{}) {
			t.Errorf("the doubt is %+v", doubt)
		}
	})
}

func TestASnapshotInPartsAndTheLargestCommandsComeBack(t *testing.T) {
	eachStore(t, func(t *testing.T, c *cluster) {
		c.ballast, c.tune = blob.MaxWhole+1<<20, func(*Host) {}
		c.start(c.nodes...)
		c.agree(c.nodes...)
		leader := c.leader().group(0)
		leader.RequestSnapshot()
		c.await("the snapshot is stored", func() bool { _, found, _ := c.readStored(c.marks.Store); return found.Bytes > c.ballast })
		for range 2 {
			done := make(chan error, 1)
			c.await("a large command is confirmed", func() bool {
				c.leader().group(0).Propose(make([]byte, MaxCommand), func(_ Applied[tallyState], err error) { done <- err })
				return <-done == nil
			})
		}
		want := c.leader().state()
		c.wipeAll()
		c.await("the state is back", func() bool { return c.leader().state() == want })
		if doubt := c.leader().group(0).Doubt(); doubt.Why != CaughtUp {
			t.Errorf("the doubt is %+v", doubt)
		}
	})
}

func TestAStoreOrItsCopyIsReadWithNoHost(t *testing.T) {
	eachStore(t, func(t *testing.T, c *cluster) {
		if _, _, err := c.readStored(c.marks.Store); !errors.Is(err, ErrNoChain) {
			t.Fatalf("an empty store gives %v", err)
		}
		c.start(c.nodes...)
		stop := c.load()
		c.awaitProgress(300)
		confirmed, copied := uint64(c.confirmations()), must.Get(blob.Open(t.TempDir()))
		must.Get(c.marks.CopyStored(t.Context(), c.marks.Store, copied, 0))
		stop()
		if state, found, err := c.readStored(copied); err != nil || !found.Whole() || state.Count < confirmed || c.confirmed[state.Count] != state.Sum {
			t.Errorf("after %d commands the copy has %+v: %+v, %v", confirmed, state, found, err)
		}

		c.agree(c.nodes...)
		want := c.leader().state()
		c.kill(c.nodes...)
		c.must(c.marks.Retire(t.Context(), 0))
		if state, found, err := c.readStored(c.marks.Store); err != nil || !found.Whole() || !found.Retired || state != want {
			t.Errorf("a retired group has %+v, and not %+v: %+v, %v", state, want, found, err)
		}
		if groups := must.Get(StoredGroups(t.Context(), c.marks.Store, "")); !slices.Equal(groups[c.marks.Name], []GroupID{0}) {
			t.Errorf("the store has the groups %v", groups)
		}
		if c.must(c.marks.DeleteStored(t.Context())); c.keysUnder("logs") != nil {
			t.Errorf("%q are left", c.keysUnder("logs"))
		}
	})
}

func TestADamagedPieceIsNamedAndNeverBelieved(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.tune = func(*Host) {}
	c.start(c.nodes...)
	for range 4 {
		c.agree(c.nodes...)
	}
	c.kill(c.nodes...)
	keys := c.keysUnder("logs")
	bytesOf := func(key string) []byte {
		body := must.Get(c.marks.Store.Get(t.Context(), key))
		defer body.Close()
		return must.Get(io.ReadAll(body))
	}
	put := func(key string, data []byte) {
		c.must(c.marks.Store.Put(t.Context(), key, strings.NewReader(string(data)), int64(len(data))))
	}
	for i, key := range keys {
		sound := bytesOf(key)
		flipped := slices.Clone(sound)
		flipped[len(flipped)/2] ^= 1
		for _, harmed := range [][]byte{flipped, sound[:len(sound)-1], nil, bytesOf(keys[(i+1)%len(keys)])} {
			put(key, harmed)
			state, found, err := c.readStored(c.marks.Store)
			if named := strings.Contains(strings.Join(found.Damage, ""), key); found.Whole() || !named || err == nil && c.confirmed[state.Count] != state.Sum {
				t.Errorf("with %d bytes in %s it has %+v: %+v, %v", len(harmed), key, state, found, err)
			}
		}
		put(key, sound)
	}
}

// rewriteMark signs the first bytes of the mark again, after a change.
func (c *cluster) rewriteMark(size int, change func(value []byte)) {
	key := c.marks.KeyOf(0)
	value, version, err := c.marks.Store.Load(c.t.Context(), key)
	c.must(err)
	value = value[:size]
	change(value)
	mac := hmac.New(sha256.New, c.marks.Key[:])
	mac.Write(slices.Concat(value, []byte(key)))
	must.Get(c.marks.Store.Swap(c.t.Context(), key, version, mac.Sum(value)))
}

func TestAnEarlierReleasesMarkGetsAChainWithNoDoubt(t *testing.T) {
	eachStore(t, func(t *testing.T, c *cluster) {
		c.start(c.nodes...)
		stop := c.load()
		c.awaitProgress(50)
		stop()
		c.kill(c.nodes...)
		c.rewriteMark(49, func(value []byte) { value[0] = 1 })
		c.must(c.marks.Store.DeletePrefix(t.Context(), "logs"))
		c.start(c.nodes...)
		c.agree(c.nodes...)
		if doubt := c.leader().group(0).Doubt(); doubt != (Doubt{}) {
			t.Errorf("the doubt is %+v", doubt)
		}
		c.awaitWholeChain()
		c.wipeAll()
		c.agree(c.nodes...)
	})
}

func TestAMarkOfALaterFormatOrKeyIsNotHealedOver(t *testing.T) {
	const signedBytes = 86
	for name, change := range map[string]func([]byte){"format": func(v []byte) { v[0]++ }, "key": func(v []byte) { v[signedBytes-1]++ }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1, 1)
			c.start(c.nodes...)
			c.agree(c.nodes...)
			c.kill(c.nodes...)
			c.rewriteMark(signedBytes, change)
			c.start(c.nodes...)
			c.awaitHalt(LaterMark)
			if why := c.nodes[0].group(0).Status().Waiting; !strings.Contains(why, "later release") {
				t.Error(why)
			}
		})
	}
}

func TestCollectionLeavesOnlyTheLastSnapshot(t *testing.T) {
	eachStore(t, func(t *testing.T, c *cluster) {
		c.tune = func(h *Host) {
			smallLog(h)
			h.limits.Spill, h.limits.Settle, h.limits.ScrubEvery = 1, time.Second, 100*time.Millisecond
		}
		c.start(c.nodes...)
		stop := c.load()
		c.awaitProgress(400)
		stop()
		c.agree(c.nodes...)
		c.await("one piece is left", func() bool {
			c.leader().group(0).RequestSnapshot()
			return len(c.keysUnder("logs")) == 1
		})
		c.wipeAll()
		c.agree(c.nodes...)
	})
}

// A fillable store takes no blob while it is full. A folder's swap needs no room.
type fillable struct {
	blob.Store
	full atomic.Bool
}

func (s *fillable) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if s.full.Load() {
		return &os.PathError{Op: "write", Path: key, Err: syscall.ENOSPC}
	}
	return s.Store.Put(ctx, key, r, size)
}

func TestAFullStoreTakesTheCommandsThatWouldFreeItAndTheHoleIsNamed(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	store := &fillable{Store: c.marks.Store}
	c.marks.Store, c.tune = store, func(h *Host) { h.limits.ScrubEvery = 100 * time.Millisecond }
	c.start(c.nodes...)
	c.agree(c.nodes...)
	store.full.Store(true)
	c.agree(c.nodes...)
	c.await("the hole is named", func() bool { return strings.Contains(c.leader().group(0).Status().Chain.Hole, syscall.ENOSPC.Error()) })
	leader, woken := c.leader().group(0), make(chan bool, 1)
	go func() { woken <- leader.AwaitWholeChain(t.Context()) }()
	ended, end := context.WithCancel(t.Context())
	if end(); leader.AwaitWholeChain(ended) {
		t.Error("a chain with a hole passed for whole")
	}
	store.full.Store(false)
	c.awaitWholeChain()
	c.await("the wait has ended", func() bool { return len(woken) > 0 })
}
