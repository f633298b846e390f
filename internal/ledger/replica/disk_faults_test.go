package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
)

func (c *cluster) confirmOne() {
	c.await("a command is confirmed", func() bool { return c.propose() == nil })
}

// lastOnDisk returns where a stopped node's log of group 0 ends.
func (c *cluster) lastOnDisk(n *node) uint64 {
	disk, err := store.Read(store.Dir(groupPath(n.dir, 0)), core.DefaultLimits.Sizes)
	c.must(err)
	return disk.Log.Last().Index
}

// flipLastFrame leaves what looks like a torn write.
func (c *cluster) flipLastFrame(n *node) {
	paths, err := filepath.Glob(filepath.Join(groupPath(n.dir, 0), "log-*"))
	c.must(err)
	last := paths[len(paths)-1]
	data, err := os.ReadFile(last)
	c.must(err)
	data[len(bytes.TrimRight(data, "\x00"))-1] ^= 4
	c.must(os.WriteFile(last, data, 0o600))
}

func TestAFlippedBitInTheLastFrameLosesNoConfirmedCommand(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.agree(c.nodes...)
	lagging, flipped, sound := c.nodes[0], c.nodes[1], c.nodes[2]
	c.kill(lagging)
	c.confirmOne()
	c.kill(flipped, sound)
	before := c.lastOnDisk(flipped)
	c.flipLastFrame(flipped)
	dropped := c.lastOnDisk(flipped) < before // unless an election wrote a later frame
	t.Logf("the flipped bit drops a confirmed command: %t", dropped)

	c.start(lagging, flipped)
	for began := time.Now(); dropped && time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
		if c.propose() == nil {
			t.Fatal("a majority that lacks a confirmed command serves")
		}
	}
	c.start(sound)
	c.agree(c.nodes...)
}

// A stalledReads folder answers no read while its gate is locked.
type stalledReads struct {
	FS
	gate    *sync.RWMutex
	stalled *atomic.Bool
}

type stalledFile struct {
	store.File
	folder stalledReads
}

func (s stalledReads) Open(name string) (store.File, error) {
	file, err := s.FS.Open(name)
	return stalledFile{file, s}, err
}

func (f stalledFile) ReadAt(p []byte, offset int64) (int, error) {
	if !f.folder.gate.TryRLock() {
		f.folder.stalled.Store(true)
		f.folder.gate.RLock()
	}
	defer f.folder.gate.RUnlock()
	return f.File.ReadAt(p, offset)
}

func TestALeaderThatStallsWhileFeedingAFollowerIsReplacedAndNothingIsLost(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	var gates [3]sync.RWMutex
	var stalled atomic.Bool
	c.tune = func(h *Host) {
		h.limits.Segment, h.limits.Cache = 32<<10, 16<<10
		h.config.WrapFolder = func(_ GroupID, folder FS) FS { return stalledReads{folder, &gates[h.config.Node-1], &stalled} }
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	// On a busy host another node may lead by the time that the follower returns.
	c.await("a leader stalls", func() bool {
		lagging := c.follower()
		c.kill(lagging)
		for range 60 {
			c.confirmOne()
		}
		leader := c.leader()
		gates[leader.Node-1].Lock()
		defer gates[leader.Node-1].Unlock()
		c.start(lagging)
		c.await("another node leads", func() bool {
			return slices.ContainsFunc(c.nodes, func(n *node) bool { return n != leader && n.group(0).IsLeader() })
		})
		c.awaitCleared(lagging)
		return stalled.Load()
	})
	c.agree(c.nodes...)
}
