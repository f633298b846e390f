package dirlog

import (
	"math/rand/v2"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
)

// NewEpoch returns one that no other history of the directory has.
func NewEpoch() uint64 { return rand.Uint64() | 1 }

// Epoch is that of this node's entries.
func (d *Log) Epoch() uint64 { return d.epoch }

// RolledBack reports whether the directory has a shard's verdict that the cluster was rolled back.
func (d *Log) RolledBack() (rolledBack bool) {
	d.Inspect(func(state *directory.State) { rolledBack = state.IsRolledBack() })
	return rolledBack
}

// ErrRolledBack is the answer to every call after that verdict.
func ErrRolledBack() error {
	return api.Errorf(api.RolledBack, "the cluster has stopped, to be safe, until its operator acts: it was rolled back, "+
		"and a machine has proved that it lacks what it once confirmed, or a former witness or one of its logs has. `capline cluster status` tells the operator what to do")
}
