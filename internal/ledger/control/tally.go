package control

import (
	"context"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/transcript"
)

// tallyResults counts each enrollment's results in a job's transcript, which spares the kernel a counter.
func tallyResults(records [][]byte) directory.Tally {
	var counts []uint64
	for _, record := range records {
		// The kernel wrote the record, and a count that fell short would be no reason to keep the job from its archive.
		_ = transcript.Read(record, func(event transcript.Event) error {
			if event.Kind == transcript.Report {
				counts = roster.Grow(counts, event.Enrollment)
				counts[event.Enrollment]++
			}
			return nil
		})
	}
	return directory.TallyOf(counts)
}

// creditArchive tells the directory what an earlier life counted of a job whose fuller copy, from the backup, is yet to be archived.
func (h *heir) creditArchive(ctx context.Context, fact *directory.JobFact) error {
	var outdone bool
	if fact != nil && fact.Archive != nil {
		h.directory.inspect(func(state *directory.State) {
			j, known := state.Job(fact.Order.ID)
			outdone = known && j.Place == directory.Live && !state.WouldDisplace(fact.Archive)
		})
	}
	if !outdone {
		return nil
	}
	credited, unmerged := *fact, *fact.Archive
	unmerged.Merges = 0 // A closed directory gives out no merges, and a tally goes by enrollment.
	err := h.inspectArchive(ctx, &unmerged, func(j *kernel.Job) { credited.Credited = &directory.Credit{Tally: tallyResults(j.Transcript())} })
	if api.CodeOf(err) == api.Damaged {
		credited.Credited = &directory.Credit{Whole: true} // Owners may then lack the rest, but nothing counts twice.
	} else if err != nil {
		return err
	}
	return h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Job: &credited}}})
}
