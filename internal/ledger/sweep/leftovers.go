package sweep

import (
	"context"
	"errors"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A store may carry out a write long after its sender has given up or died, so no wait rules out a blob that lands
// after its job's deletion. The sweep for those goes by the store alone, and so has nothing for a new leader to forget.

// sweepLeftovers removes the blobs of deleted jobs, for as long as this node leads.
func (s *Sweeper) sweepLeftovers(ctx context.Context, d *dirlog.Log) {
	lead.Repeat(ctx, s.Logger, "cannot look for what is left of deleted jobs, and will keep trying", func() error { return s.sweepLeftoversOnce(ctx, d) })
}

func (s *Sweeper) sweepLeftoversOnce(ctx context.Context, d *dirlog.Log) (failures error) {
	deleted := map[ident.Job]bool{}
	d.Inspect(func(state *directory.State) {
		for j := range state.AllJobs() {
			if j.Place == directory.Deleted {
				deleted[j.Order.ID] = true
			}
		}
	})
	copies, swept, dropped := map[pack.Copy]bool{}, map[ident.Job]bool{}, map[string]bool{}
	for _, folder := range []string{"jobs/", "archives/"} {
		if len(deleted) == 0 {
			break
		}
		for key, err := range s.Blobs.Traces(ctx, folder) {
			failures = errors.Join(failures, err)
			if shared, user, found := pack.CopyOfKey(key); found {
				copies[shared] = copies[shared] || user != ident.Job{}
				if deleted[user] {
					failures = errors.Join(failures, s.unlessClaimed(ctx, user, func() error { return shared.Leave(ctx, s.Blobs, user) }))
				}
				continue
			}
			if prefix, id, found := archive.DepositOfKey(key); found && deleted[id] && !dropped[prefix] {
				dropped[prefix] = true
				failures = errors.Join(failures, s.Blobs.DeletePrefix(ctx, prefix))
			}
			var id ident.Job
			for _, prefix := range []string{folder, "charges/", "manifests/", "results/"} {
				key = strings.TrimPrefix(key, prefix)
			}
			name, _, _ := strings.Cut(key, "/")
			if id.UnmarshalText([]byte(name)) == nil && deleted[id] && !swept[id] {
				swept[id] = true
				failures = errors.Join(failures, s.removeLeftovers(ctx, d, id))
			}
		}
	}
	for shared, used := range copies {
		if !used {
			failures = errors.Join(failures, shared.RemoveIfUnused(ctx, s.Blobs))
		}
	}
	return failures
}

func (s *Sweeper) removeLeftovers(ctx context.Context, d *dirlog.Log, id ident.Job) error {
	return s.unlessClaimed(ctx, id, func() error {
		s.Logger.Info("removing blobs that reached the store after their job was deleted", "job", id)
		_, err := s.removeBlobs(ctx, d, id)
		return err
	})
}

// unlessClaimed spares a job that an earlier release abandoned here, and that has gone to another cluster since.
func (s *Sweeper) unlessClaimed(ctx context.Context, id ident.Job, remove func() error) error {
	err := s.checkClaim(ctx, id, s.Vault.Incarnation())
	if errors.Is(err, blob.ErrNotFound) {
		err = s.checkManifestsAreOwn(ctx, id)
	}
	if errors.Is(err, errClaimed) {
		return nil
	} else if err != nil {
		return err
	}
	return remove()
}
