package control

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
)

// RolledBackWords say what RolledBack means, and what to do.
const RolledBackWords = "the cluster was rolled back, ledgers and blob store together: a machine has proved that they lack what they once confirmed. " +
	"If you have their latest disks and store, put those back. Otherwise run `capline backup` with --config, stop the ledgers and run `capline restore`, " +
	"which ends the running jobs. Then repeat the merges, suspensions, revocations and deletions that were lost, and tell customers"

// RolledBack reports whether this node's replica of the directory, if it has one, has that verdict.
func (s *Server) RolledBack() (rolledBack bool) {
	if d := s.directory.Load(); d != nil {
		d.inspect(func(state *directory.State) { rolledBack = state.IsRolledBack() })
	}
	return rolledBack
}

// takeVerdict puts a shard's verdict in the directory's log, from which the feed takes it to the other shards.
func (s *Server) takeVerdict(ctx context.Context, d *localDirectory) (err error) {
	if !s.RolledBack() {
		_, err = d.commit(ctx, directory.Command{Rollback: new(struct{})}, nil)
	}
	return err
}

func errRolledBack() error {
	return api.Errorf(api.RolledBack, "the cluster has stopped, to be safe, until its operator acts: it was rolled back, "+
		"and a machine has proved that it lacks what it once confirmed. `capline cluster status` tells the operator what to do")
}
