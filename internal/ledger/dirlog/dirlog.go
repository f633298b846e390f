// Package dirlog is the way to a ledger's replica of the directory. It batches commands into entries, proves
// reads current, waits for shards and the register to catch up, and keeps a token that has ended from having any effect.
package dirlog

import (
	"sync/atomic"

	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
)

// A Host has this node's replica of the directory, while there is one.
type Host struct {
	// Covered, if set, reports whether the replica may act as the leader: see witness.Keeper.Covered.
	Covered func() bool
	log     atomic.Pointer[Log]
}

// Host makes a replica this node's until leave is called.
func (h *Host) Host(d *Log) (leave func()) {
	h.log.Store(d)
	return func() { h.log.CompareAndSwap(d, nil) }
}

// Local returns the replica, which may be behind, or nil.
func (h *Host) Local() *Log { return h.log.Load() }

// Leading returns the replica if it leads, or an error that sends the mesh elsewhere.
func (h *Host) Leading() (*Log, error) {
	d := h.Local()
	if d == nil || h.Covered != nil && !h.Covered() {
		return nil, mesh.ErrNotHere
	}
	return d, lead.Check(d.group)
}

// Replica returns the directory's log, as far as its proofs go.
func (d *Log) Replica() lead.Provable { return d.group }

// Witnessed reports whether the witness has been in the path of the directory's commits since it was chosen.
func (d *Log) Witnessed() bool { return d.group.Status().Witnessed }

// LeaderChanged closes when the directory next has another leader, or none.
func (d *Log) LeaderChanged() <-chan struct{} {
	_, changed := d.group.Leader()
	return changed
}
