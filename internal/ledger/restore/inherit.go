package restore

import (
	"context"
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// weightPerInherit keeps a command at about a megabyte, or two with the longest names. A hash weighs one.
	weightPerInherit = 2000
	weightOfJob      = 8
)

// inherit opens a restored directory, once it has all that earlier incarnations saved. The restore itself could not
// do that, because the old ledgers may go on deciding until they are stopped.
func (k *Keeper) inherit(ctx context.Context, d *dirlog.Log) error {
	var restored bool
	var expected directory.Expected
	err := d.Barrier(ctx, func(state *directory.State) {
		restored, expected = state.AwaitsRegister(), state.ExpectedRegister()
	})
	if err != nil || !restored {
		return err
	}
	earlier, err := k.readPast(ctx, expected)
	if err != nil {
		return err
	}
	h := &heir{Keeper: k, directory: d, latest: earlier.latest}
	if err := h.take(ctx, directory.Inherit{First: true, Machines: earlier.machines}); err != nil {
		return err
	}
	var count int
	for facts, err := range earlier.facts {
		if err == nil {
			err = h.takeFacts(ctx, facts)
		}
		count += len(facts)
		if err != nil {
			return err
		}
	}
	if expected.Waived {
		if err := h.remakeCustomers(ctx); err != nil {
			return err
		}
		if err := h.findForgotten(ctx); err != nil {
			return err
		}
	}
	if err := h.takeResults(ctx); err != nil {
		return err
	}
	if err := h.findArchives(ctx); err != nil {
		return err
	}
	if err := h.takeLateResults(ctx, expected.Brought); err != nil {
		return err
	}
	superseded, err := k.earlierIncarnations(ctx)
	if err == nil {
		err = h.take(ctx, directory.Inherit{
			Last: true, Owners: min(earlier.owners, uint32(ident.MaxEnrollment)), Superseded: superseded,
			Reach: earlier.reach, History: h.history, Lost: expected.Waived, Witnessed: earlier.witnessed,
		})
	}
	if err == nil {
		k.Logger.Info("the restored cluster has read what was decided before it", "facts", count)
	}
	return err
}

// An heir is the leader of a restored directory that has yet to open.
type heir struct {
	*Keeper
	directory *dirlog.Log
	// latest is as in past.
	latest *Log
	// results and outvoted have the greatest of each owner's counts in the pieces so far. Many pieces have them all.
	results, outvoted []uint64
	history           directory.History
}

func (h *heir) take(ctx context.Context, c directory.Inherit) error {
	_, err := h.directory.Commit(ctx, directory.Command{Inherit: &c}, nil)
	return err
}

func (h *heir) takeFacts(ctx context.Context, facts []directory.Fact) error {
	facts = slices.DeleteFunc(facts, func(fact directory.Fact) bool {
		h.results, h.outvoted = fact.Results.Raise(h.results), fact.Outvoted.Raise(h.outvoted)
		if fact.History != nil {
			h.history.Add(*fact.History)
		}
		return fact.Results != nil || fact.History != nil
	})
	for _, fact := range facts {
		if err := h.checkArchive(ctx, fact.Job); err != nil {
			return err
		}
		if err := h.creditArchive(ctx, fact.Job); err != nil {
			return err
		}
	}
	for len(facts) > 0 {
		n := 0
		for weight := 0; n < len(facts) && weight < weightPerInherit; n++ {
			weight += max(1, len(facts[n].Merge)+len(facts[n].Cleared))
			if facts[n].Job != nil {
				weight += weightOfJob
			} else if account := facts[n].Account; account != nil {
				weight += len(account.Former)
			}
		}
		if err := h.take(ctx, directory.Inherit{Facts: facts[:n]}); err != nil {
			return err
		}
		facts = facts[n:]
	}
	return nil
}

// checkArchive takes out of a fact an archive that cannot be read, if it would take the place of results that can.
// A copy of a store may have a log's word of an archive, and not the archive.
func (h *heir) checkArchive(ctx context.Context, fact *directory.JobFact) error {
	var displaces bool
	if fact != nil && fact.Archive != nil {
		h.directory.Inspect(func(state *directory.State) { displaces = state.WouldDisplace(fact.Archive) })
	}
	if !displaces {
		return nil
	}
	err := h.Archives.Check(ctx, fact.Archive)
	if api.CodeOf(err) != api.Damaged {
		return err
	}
	h.Logger.Warn("the restored cluster keeps an earlier copy of a job; unless that was deleted, put its archive back and restore again", "error", err)
	fact.Archive, fact.Credited = nil, &directory.Credit{Whole: true}
	return nil
}

func (h *heir) takeResults(ctx context.Context) error {
	if len(h.results) == 0 {
		return nil
	}
	return h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Results: directory.TallyOf(h.results), Outvoted: directory.TallyOf(h.outvoted)}}})
}

// findArchives finds the archives that the earlier history lacks, because the ledgers stopped just after writing them.
func (h *heir) findArchives(ctx context.Context) error {
	var unsure []directory.Job
	h.directory.Inspect(func(state *directory.State) {
		unsure = slices.DeleteFunc(slices.Clone(state.Jobs()), func(j directory.Job) bool { return !j.MayHaveLaterArchive() })
	})
	for _, j := range unsure {
		for info, err := range h.Blobs.List(ctx, archive.Prefix(j.Order.ID)) {
			if err == nil && (j.Archive == nil || j.Archive.Key != info.Key) {
				err = h.takeArchive(ctx, &directory.Archive{Job: j.Order.ID, Key: info.Key, Bytes: info.Size}, false)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// takeArchive is told if the archive was made from the latest logs. One that a restore ended may be an earlier try's, and was then too.
// Any other may be from after those logs, in a copy of a store, so its end has no date.
func (h *heir) takeArchive(ctx context.Context, found *directory.Archive, isFromLogs bool) error {
	var highest ident.Enrollment
	err := h.Archives.Inspect(ctx, found, func(j *kernel.Job) {
		status := jobstatus.Of(j)
		isFromLogs = isFromLogs || job.EndedByRestore(status.Reason)
		archive.Describe(found, &status)
		archive.DescribeSegments(found, j)
		highest, found.Tally = archive.HighestOwner(j), archive.TallyResults(j.Transcript())
		found.Outvoted = archive.TallyOutvoted(j.Transcript())
	})
	if api.CodeOf(err) == api.Damaged {
		h.Logger.Warn("the restored cluster passes over an archive that it cannot use", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	fact := directory.JobFact{Place: directory.Archived, Archive: found}
	fact.Order.ID = found.Job
	if isFromLogs && h.latest != nil {
		fact.Ended = h.latest.endOf(found.Job)
	}
	return h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Job: &fact}}, Owners: uint32(highest)})
}

// creditArchive tells the directory what an earlier life counted of a job whose fuller copy, from the backup, is yet to be archived.
func (h *heir) creditArchive(ctx context.Context, fact *directory.JobFact) error {
	var outdone bool
	if fact != nil && fact.Archive != nil {
		h.directory.Inspect(func(state *directory.State) {
			j, known := state.Job(fact.Order.ID)
			outdone = known && j.Place == directory.Live && !state.WouldDisplace(fact.Archive)
		})
	}
	if !outdone {
		return nil
	}
	credited, unmerged := *fact, *fact.Archive
	unmerged.Merges = 0 // A closed directory gives out no merges, and a tally goes by enrollment.
	err := h.Archives.Inspect(ctx, &unmerged, func(j *kernel.Job) {
		credited.Credited = &directory.Credit{Tally: archive.TallyResults(j.Transcript())}
	})
	if api.CodeOf(err) == api.Damaged {
		credited.Credited = &directory.Credit{Whole: true} // Owners may then lack the rest, but nothing counts twice.
	} else if err != nil {
		return err
	}
	return h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Job: &credited}}})
}
