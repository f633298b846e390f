package restore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// takeLateResults archives each job of which the earlier ledgers' logs have more than the restore brought.
// Those ledgers may have accepted results, and shown them, from when it read their logs until they were stopped.
func (h *heir) takeLateResults(ctx context.Context, brought directory.Brought) error {
	if h.latest == nil || !brought.LeadsTo(h.latest.State) { // More work in another history is not more of the same results.
		return nil
	}
	busy := map[ident.Shard]bool{}
	for j := range h.latest.LiveJobs() {
		busy[j.Shard] = true
	}
	for _, group := range slices.Sorted(maps.Keys(busy)) { // One at a time, since each takes a shard's memory.
		if err := h.takeLateResultsOf(ctx, *h.latest, group); err != nil {
			return err
		}
	}
	return nil
}

func (h *heir) takeLateResultsOf(ctx context.Context, earlier Log, group ident.Shard) error {
	shard := NewShard()
	if _, err := replica.ReadStored(ctx, h.Blobs, earlier.Marks, replica.GroupID(group), shard); errors.Is(err, replica.ErrNoChain) {
		return nil // The restore has said so.
	} else if err != nil {
		return err
	}
	if shard.Convert(); shard.AheadOf(earlier.State) || shard.Kernel.RolledBack() {
		return nil
	}
	shard.EndJobs(earlier.State, group, FromLogs)
	for _, j := range shard.Kernel.Jobs() {
		if !h.lacksPartOf(j) {
			continue
		}
		archive, err := h.Archives.WriteUnhosted(ctx, j)
		if err == nil {
			err = h.takeArchive(ctx, archive, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *heir) lacksPartOf(later *kernel.Job) (lacks bool) {
	h.directory.Inspect(func(state *directory.State) {
		j, known := state.Job(later.Order().ID)
		work := WorkOf(later)
		lacks = known && !j.Place.Gone() && work > j.Copied && (j.Archive == nil || state.WouldDisplace(&directory.Archive{Job: j.Order.ID, Work: work}))
	})
	return lacks
}

// endOf returns a version after which the log's incarnation gave no key of a job, or zero if it did not know the job.
func (log Log) endOf(id ident.Job) uint64 {
	j, known := log.Job(id)
	if !known {
		return 0
	}
	return cmp.Or(j.Ended, j.Dropped, log.Version())
}
