// Package lead is for work that only a group's leader does: it finds the shards that a ledger leads,
// runs a duty for one tenure, and repeats the chores that fail.
package lead

import (
	"context"
	"errors"
	"sync"

	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
)

// Deposed reports whether an error means that another node should take the call.
func Deposed(err error) bool {
	_, moved := errors.AsType[*replica.NotLeaderError](err)
	return moved || errors.Is(err, mesh.ErrNotHere) || errors.Is(err, replica.ErrOutcomeUnknown)
}

// A Group is this node's replica of the directory or a shard.
type Group interface {
	IsLeader() bool
	Leader() (leader replica.Member, changed <-chan struct{})
}

// While runs work each time that this node leads a group, and cancels it when the leader changes.
func While(ctx context.Context, group Group, work func(context.Context)) {
	for ctx.Err() == nil {
		_, changed := group.Leader()
		tenure, cancel := context.WithCancel(ctx)
		var wg sync.WaitGroup
		if group.IsLeader() {
			wg.Go(func() { work(tenure) })
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
		cancel()
		wg.Wait()
	}
}

// Check reports why this node cannot act for a group, in a way that sends the mesh to the leader.
func Check(group Group) error {
	if group.IsLeader() {
		return nil
	}
	leader, _ := group.Leader()
	return &replica.NotLeaderError{Leader: leader}
}
