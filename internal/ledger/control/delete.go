package control

import (
	"context"
	"fmt"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const sweepEvery = 30 * time.Second

func (c *caller) delete(ctx context.Context, ref api.JobRef) (api.None, error) {
	bound, _, err := c.find(ref.Job)
	if err != nil {
		return api.None{}, err
	}
	outcome, err := c.directory.commit(ctx, directory.Command{Delete: &directory.Delete{Job: ref.Job}}, nil)
	if err != nil {
		return api.None{}, err
	}
	return api.None{}, c.purge(ctx, c.directory, ref.Job, bound.Shard, outcome.Version)
}

// purge removes a deleted job's blobs, once its shard has dropped it and so deals no more.
func (s *Server) purge(ctx context.Context, d *localDirectory, id ident.Job, from ident.Shard, dropped uint64) error {
	waiting, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := d.awaitShard(waiting, from, dropped); err != nil {
		return err
	}
	if err := s.Vault.DestroyKey(ctx, id); err != nil {
		return err
	}
	for _, prefix := range []string{pack.Prefix(id), archivePrefix(id), s.uploadNotes() + id.String()} {
		if err := s.Blobs.DeletePrefix(ctx, prefix); err != nil {
			return fmt.Errorf("the job has ended, and its blobs will be removed when the blob store answers: %w", err)
		}
	}
	_, err := d.commit(ctx, directory.Command{Delete: &directory.Delete{Job: id, Purged: true}}, nil)
	return err
}

// sweepDeleted finishes deletions that a crash or the blob store cut short.
func (s *Server) sweepDeleted(ctx context.Context, d *localDirectory) {
	for sleep.For(ctx, sweepEvery) {
		var deleting []directory.Job
		d.inspect(func(state *directory.State) {
			for _, j := range state.Jobs() {
				if j.Place == directory.Deleting {
					deleting = append(deleting, j)
				}
			}
		})
		for _, j := range deleting {
			if err := s.purge(ctx, d, j.Order.ID, j.Shard, j.Dropped); err != nil && ctx.Err() == nil {
				s.Logger.Warn("cannot finish deleting a job", "job", j.Order.ID, "error", err)
			}
		}
	}
}
