package lead

import (
	"context"
	"fmt"
	"sync"

	"capline/internal/kernel"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

// Shards are the replicas that this node hosts.
type Shards struct{ byID sync.Map }

// Host adds a replica until leave is called.
func (s *Shards) Host(sh Shard) (leave func()) {
	s.byID.Store(sh.ID(), sh)
	return func() { s.byID.CompareAndDelete(sh.ID(), sh) }
}

// IDs lists the hosted shards, in no order.
func (s *Shards) IDs() (ids []ident.Shard) {
	for id := range s.byID.Range {
		ids = append(ids, id.(ident.Shard))
	}
	return ids
}

// Leading returns a shard that this node leads, or an error that sends the mesh elsewhere.
func (s *Shards) Leading(id ident.Shard) (Shard, error) {
	hosted, ok := s.byID.Load(id)
	if !ok {
		return nil, fmt.Errorf("shard %d: %w", id, mesh.ErrNotHere)
	}
	sh := hosted.(Shard)
	return sh, Check(sh)
}

// A Provable is a replica whose log may be unproven, or vouched for by a witness.
type Provable interface {
	Status() replica.Status
	Prove(context.Context, replica.Doubt) error
}

// A Shard is this node's replica of a shard, as gate.Shard offers it.
type Shard interface {
	ID() ident.Shard
	Group
	Replica() Provable
	Muster() *muster.Muster
	ConfirmMuster(ctx context.Context) bool
	AwaitMuster(ctx context.Context) (rolledBack bool, err error)
	// Do commits steps, and runs read on the state that results. Either may be nil.
	Do(ctx context.Context, steps []byte, read func(*kernel.Kernel, *policy.Policy)) error
}
