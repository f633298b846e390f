package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

const markTimeout = 3 * time.Second

var errStoreHangs = core.ErrMarkSlow

// Marks says where a host's groups keep their marks and their logs. All hosts of a group must agree on it.
type Marks struct {
	Store blob.Store
	// Name is a key that no other cluster uses, nor this one after a restore.
	Name string
	// Key authenticates the marks, and seals the logs.
	Key [32]byte
	// Earlier has the keys before it, oldest first. A running group believes nothing that is under those, since they may be known.
	// Whoever reads a store for a restore does, since a copy may be from their time.
	Earlier [][32]byte
	Witness Witness

	// atWitness is set if Store is a witness's.
	atWitness bool
	// running is set in a host's own.
	running bool
}

// Marks returns where the host's groups keep their marks at present.
func (h *Host) Marks() Marks {
	marks := h.config.Marks
	marks.Witness = h.witness.Load().Witness
	return marks
}

func (m Marks) log(group GroupID) stored.Log {
	return stored.Log{Name: m.Name, Group: group, Key: m.Key, Earlier: m.Earlier, TrustEarlier: !m.running}
}

func (m Marks) cell(group GroupID) stored.Slot {
	if m.atWitness {
		return m.log(group).Witness(m.Store)
	}
	return m.log(group).Head(m.Store)
}

// KeyOf returns where a group's mark is in the store.
func (m Marks) KeyOf(group GroupID) string { return m.cell(group).Path }

// Point returns the last entry that a group has committed, which is zero if it has no mark.
func (m Marks) Point(ctx context.Context, group GroupID) (Point, error) {
	cell, err := m.cell(group).Peek(ctx)
	return cell.Point(), err
}

// Doubted reports whether a group's mark has a doubt that stands. A tombstone keeps that too.
func (m Marks) Doubted(ctx context.Context, group GroupID) (bool, error) {
	cell, err := m.cell(group).Peek(ctx)
	return cell.Doubt() != Doubt{}, err
}

// markCell is one group's core.MarkStore.
type markCell struct {
	host *Host
	head stored.HeadSlot
	// checked tells that this host's number had not moved after the head got this fence.
	checked bool
	fence   uint64
	// calling is set while a call to the store has not returned.
	calling atomic.Bool
}

func (h *Host) markCell(group GroupID) *markCell {
	return &markCell{host: h, head: stored.HeadSlot{Slot: h.config.Marks.cell(group)}}
}

// call bounds the wait for a store. A hung mount ignores contexts, so the work is left behind, and none is added to it.
func call[T any](h *Host, calling *atomic.Bool, timeout time.Duration, work func(context.Context) (T, error)) (none T, _ error) {
	if calling.Swap(true) {
		return none, errStoreHangs
	}
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	var answer T
	done := make(chan error, 1)
	h.storeCalls.Go(func() {
		var err error
		answer, err = work(ctx)
		calling.Store(false)
		done <- err
	})
	select {
	case err := <-done:
		if err == nil || ctx.Err() == nil {
			return answer, err
		}
	case <-ctx.Done():
	}
	return none, errStoreHangs
}

// awaitStoreCalls lets the writes that were left behind end before the host does. A hung mount must not keep it from closing.
func (h *Host) awaitStoreCalls() {
	ended := make(chan struct{})
	go func() {
		h.storeCalls.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(markTimeout):
	}
}

func (c *markCell) Load(hadHead bool) (stored.Reading, error) {
	w := c.host.witness.Load()
	var seen stored.Cell
	var witnessErr error
	var atWitness sync.WaitGroup
	if w.Store != nil {
		atWitness.Go(func() { seen, witnessErr = c.loadWitness(w) })
	}
	reading, err := call(c.host, &c.calling, markTimeout, func(ctx context.Context) (stored.Reading, error) {
		r, err := c.head.Read(ctx, hadHead)
		if err != nil {
			return r, err
		}
		return r, c.host.suits(ctx, c.head.Store, &c.host.trial)
	})
	atWitness.Wait()
	reading.Witness, reading.Setting = seen, w.setting()
	if errors.Is(err, ErrRetired) || errors.Is(witnessErr, ErrRetired) {
		c.host.failFor(ErrRetired)
		return reading, ErrRetired
	}
	if err = cmp.Or(err, reading.Check(), witnessErr); err != nil {
		return reading, err
	}
	return reading, c.checkUnmoved(reading.Head.Fence)
}

func (c *markCell) SwapHead(version blob.Version, next wire.Mark, tail stored.Run) (stored.Cell, error) {
	if next.Witness != c.host.witness.Load().Number {
		return stored.Cell{}, errSettingChanged
	}
	cell, err := call(c.host, &c.calling, markTimeout+core.TimeToStore(tail), func(ctx context.Context) (stored.Cell, error) {
		return c.head.SwapHead(ctx, version, next, tail)
	})
	if errors.Is(err, blob.ErrUnsuitable) {
		c.host.trial.judge(err)
	}
	if err != nil {
		return cell, err
	}
	return cell, c.checkUnmoved(next.Fence)
}
