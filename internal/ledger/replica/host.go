package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/processors"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// handOverTimeout bounds how long Close waits for other nodes to take the lead.
const handOverTimeout = 2 * time.Second

// ErrClosed is returned by a Host that has been closed.
var ErrClosed = errors.New("this node is shutting down")

// Config configures a Host.
type Config struct {
	Node NodeID
	// Generation counts the hosts that had this number before. CheckUnmoved, if set, returns ErrMoved if the store has a later one.
	Generation   uint32
	CheckUnmoved func(context.Context) error
	// Dir holds a folder for each group.
	Dir string
	// Dial connects to a peer's ServeConn. Peers are trusted entirely, so both ends
	// must have authenticated each other.
	Dial  func(ctx context.Context, addr string) (net.Conn, error)
	Marks Marks
	// WrapFolder, if set, stands between each replica and its folder.
	WrapFolder func(GroupID, FS) FS
	// Handicap, if set, is asked at every tick for a reason to hand over what this node leads, as a slow one does.
	Handicap func() Handicap
	// Logger may be nil.
	Logger *slog.Logger
	// Leavers, if set, lists the nodes that are leaving. A replica asks them too, before it takes its log from the store.
	Leavers func() []Member
}

// Host carries a node's groups, and their connections to other nodes.
type Host struct {
	config Config
	limits core.Limits
	lock   io.Closer

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	close   func() error
	// storeCalls counts the calls to the store of marks, which may outlast those who made them.
	storeCalls sync.WaitGroup

	failed  context.Context
	failFor context.CancelCauseFunc

	snapshotTurn atomic.Bool
	pace         pace
	// diskRefusal is the outcome of the last probe of the disk.
	diskRefusal atomic.Pointer[error]
	stalled     atomic.Bool
	trial       trial
	witness     atomic.Pointer[witness]
	// moves has the Move of each node that has had one.
	moves sync.Map

	mu      sync.RWMutex
	closing bool
	groups  map[GroupID]hosted
	// busy marks groups whose folder is being loaded or removed.
	busy  map[GroupID]bool
	links map[linkKey]*link
}

// hosted is a Group of any outcome type.
type hosted interface {
	tick(count int64, standing wire.Standing) (storeAils, stalled bool)
	leadsForAnother() bool
	writeOverdue() bool
	diskWait() time.Duration
	probeDisk()
	receive(m *wire.Message)
	receiveSnapshot(m *wire.Message, stream io.Reader) error
	peerClosed(node NodeID)
	handOver(ctx context.Context)
	stop() error
}

// NewHost starts a host with no groups.
func NewHost(config Config) (*Host, error) {
	if config.Node == 0 || config.Dir == "" || config.Dial == nil || config.Marks.Store == nil {
		return nil, errors.New("a replica host needs a node number from 1 up, a folder, a way to dial and a store for marks")
	}
	config.Marks.running = true
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if _, err := store.MakeDir(config.Dir); err != nil {
		return nil, err
	}
	lock, err := lockFolder(config.Dir)
	if err != nil {
		return nil, err
	}
	h := &Host{
		config: config, limits: core.DefaultLimits, lock: lock,
		groups: map[GroupID]hosted{}, busy: map[GroupID]bool{}, links: map[linkKey]*link{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.failed, h.failFor = context.WithCancelCause(context.Background())
	h.SetWitness(config.Marks.Witness)
	h.close = sync.OnceValue(h.shutDown)
	h.workers.Go(h.tickGroups)
	return h, nil
}

func (h *Host) tickGroups() {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	wasSlow, storeAils := false, false
	for count := int64(0); h.ctx.Err() == nil; count++ {
		due := <-ticker.C
		now, groups := time.Now(), h.openGroups()
		used, _ := processors.CPUTime()
		// A snapshot is the ledger's own load on its disk, which excuses a late write but not one that never ends.
		hung := hungFor(groups) > 0
		diskLate := hung || !h.snapshotTurn.Load() && slices.ContainsFunc(groups, hosted.writeOverdue)
		if count%probeDiskEvery == 0 && len(groups) > 0 && !hung {
			groups[rand.N(len(groups))].probeDisk()
		}
		pace := h.pace.tick(beat{now, now.Sub(due), used, diskLate})
		handicap := pace
		if slow := handicap == wire.Slow; slow && !wasSlow {
			h.config.Logger.Warn("this ledger keeps waiting for its processor or disk, and gives way if most others do not", "for", probation)
		}
		if wasSlow = handicap == wire.Slow; hung {
			handicap = wire.Unfit
		} else if h.config.Handicap != nil {
			handicap = max(handicap, h.config.Handicap())
		}
		if h.Stalled() {
			handicap = max(handicap, wire.Ailing)
		}
		standing := wire.Standing{Handicap: handicap, Pace: pace, StoreAils: storeAils}
		for _, g := range groups {
			if g.leadsForAnother() {
				standing.Surplus++
			}
		}
		storeAils = false
		anyStalled := false
		for _, g := range groups {
			ails, stalled := g.tick(count, standing)
			storeAils, anyStalled = storeAils || ails, anyStalled || stalled
		}
		h.stalled.Store(anyStalled)
	}
}

// Stalled reports whether this node has given up a lead because its entries did not arrive, and has yet to show that they do.
func (h *Host) Stalled() bool { return h.stalled.Load() }

func (h *Host) openGroups() []hosted {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.Collect(maps.Values(h.groups))
}

func (h *Host) group(id GroupID) hosted {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.groups[id]
}

// enlist counts a goroutine that Close must wait for, unless it is too late.
func (h *Host) enlist() bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.workers.Add(1)
	return true
}

// Failed is closed when a group has stopped because its disk failed. The process
// should then report Err and exit.
func (h *Host) Failed() <-chan struct{} { return h.failed.Done() }

// Err returns why Failed was closed, or nil.
func (h *Host) Err() error { return context.Cause(h.failed) }

func (h *Host) fail(err error) {
	h.config.Logger.Error("replica stopped", "error", err)
	h.failFor(err)
}

// Remove stops this node's replica of a group and deletes its data. Call it once
// the leader has confirmed the node's removal, which the replica itself may never
// learn. For a member, it is the same as losing the disk.
func (h *Host) Remove(id GroupID) error {
	g := h.group(id)
	if err := h.reserve(id, g); err != nil {
		return err
	}
	defer h.release(id, nil)
	var err error
	if g != nil {
		err = g.stop()
	}
	return errors.Join(err, os.RemoveAll(groupPath(h.config.Dir, id)))
}

// reserve takes a group's folder from its current replica, which may be nil.
func (h *Host) reserve(id GroupID, current hosted) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closing {
		return ErrClosed
	}
	if h.busy[id] || h.groups[id] != current {
		return fmt.Errorf("group %d is already in use on this node", id)
	}
	h.busy[id] = true
	delete(h.groups, id)
	h.workers.Add(1)
	return nil
}

// release ends a reservation, and gives the folder to next if that is not nil.
func (h *Host) release(id GroupID, next hosted) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.busy, id)
	if next != nil {
		h.groups[id] = next
	}
	h.workers.Done()
}

// Close hands every leadership to another node and stops. Every proposal has been
// answered when it returns. Keep passing connections to ServeConn until then.
func (h *Host) Close() error { return h.close() }

func (h *Host) shutDown() error {
	h.mu.Lock()
	h.closing = true
	h.mu.Unlock()

	ctx, cancel := context.WithTimeout(h.ctx, handOverTimeout)
	defer cancel()
	var handovers sync.WaitGroup
	for _, g := range h.openGroups() {
		handovers.Go(func() { g.handOver(ctx) })
	}
	handovers.Wait()

	h.mu.Lock()
	h.cancel()
	h.mu.Unlock()
	h.workers.Wait()
	var err error
	for _, g := range h.openGroups() {
		err = errors.Join(err, g.stop())
	}
	h.awaitStoreCalls()
	return errors.Join(err, h.lock.Close())
}
