package backup

import (
	"context"
	"fmt"
	"slices"

	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/scribe"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A job has one shard, and a directory that reaches its mark knows every job. So a shard that falls short costs only its own.

// checkMayFallShort says why no job can go on, if that is so, when a group's log does not reach its mark.
func (r *restorer) checkMayFallShort(ctx context.Context, store *setup.Store, group ident.Shard) error {
	short := fmt.Errorf("the salvage lacks what was last confirmed in %s", layout.GroupName(group))
	// In a salvage of release c84e5ac0, a shard that was ahead of the directory looks like one that had no disk.
	if group == layout.Directory || !r.folder.namesIncarnation() {
		return short
	}
	for j := range r.directory.AllJobs() {
		if j.Shard != group || j.Place != directory.Live {
			continue
		}
		for _, err := range store.List(ctx, archive.Prefix(j.Order.ID)) {
			if err != nil {
				return fmt.Errorf("%w: %w", errStoreUnread, err)
			}
			return fmt.Errorf("%w, and only a whole restore can take in the archive of job %s", short, j.Order.ID)
		}
	}
	return nil
}

// cutShort ends the jobs of the shards that fall short, and brings those up to the directory. It returns the jobs that they lack.
func (r *restorer) cutShort() (lost []ident.Job, err error) {
	for _, group := range r.short {
		shard, err := r.loadShard(group)
		if err != nil {
			return nil, err
		}
		k := shard.kernel
		lost = append(lost, r.directory.CutShort(group, func(id ident.Job) bool { return k.Job(id) != nil })...)
		update := r.directory.Update(group, k.Version())
		update.Epoch = r.directory.EpochOf(update.To)
		entry := kernel.NewEntry(nil) // CancelAll would forget the tags, and a directory that goes on does not give them anew.
		for _, j := range k.Jobs() {
			id := j.Order().ID
			if entry = entry.Cancel(id, r.reason()); !j.Ended() && !slices.Contains(update.Drop, id) {
				r.ended = append(r.ended, id)
			}
		}
		k.Apply(entry, false)
		k.Apply(append(kernel.NewEntry(nil), scribe.News(k, update)...), false)
		if err := r.keep(group, k.Snapshot()); err != nil {
			return nil, err
		}
	}
	return lost, nil
}
