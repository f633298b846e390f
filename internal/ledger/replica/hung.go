package replica

import (
	"cmp"
	"fmt"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
)

const (
	// hungAfter is how long one write may take before the disk counts as hung. Heartbeats need no disk, so no election would show it.
	hungAfter = 4 * time.Second
	// probeDiskEvery is in ticks. An idle log writes nothing, and so says nothing of its disk.
	probeDiskEvery = int64(2 * time.Second / core.TickInterval)
)

// DiskHung returns for how long the disk has left a write unanswered, or zero if that is not long.
func (h *Host) DiskHung() time.Duration { return hungFor(h.openGroups()) }

// DiskRefusal returns why the disk did not take the last probe, as when it is full. The log's next write may then stop the host.
func (h *Host) DiskRefusal() error {
	if err := h.diskRefusal.Load(); err != nil {
		return *err
	}
	return nil
}

// checkRoom is needed beside the probe, which on a full disk gets the block that the last one had.
func checkRoom(dir string) error {
	if free, err := safefile.FreeBytes(dir); err == nil && free < MaxCommand {
		return fmt.Errorf("%s has only %d bytes free", dir, free)
	}
	return nil
}

func hungFor(groups []hosted) (longest time.Duration) {
	for _, g := range groups {
		if wait := g.diskWait(); wait >= hungAfter {
			longest = max(longest, wait)
		}
	}
	return longest
}

func (g *Group[T]) diskWait() time.Duration {
	for _, since := range []*time.Time{g.writingSince.Load(), g.probingSince.Load()} {
		if since != nil {
			return time.Since(*since)
		}
	}
	return 0
}

// probeDisk uses the log's lane, so that nothing is written to the folder of a replica that has stopped.
func (g *Group[T]) probeDisk() {
	g.lanes[core.LogLane].add(func() func() {
		g.probingSince.Store(g.writingSince.Swap(nil))
		defer g.probingSince.Store(nil)
		g.host.diskRefusal.Store(new(cmp.Or(store.Probe(g.folder), checkRoom(g.host.config.Dir))))
		return nil
	})
}
