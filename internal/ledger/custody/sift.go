package custody

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
)

// Sift removes the reports whose input was not the customer's, or whose job is not admitted.
// It then marks the request as spent, so that those tasks are sent again free. It returns how many it removed.
//
// It also turns a group's result of the wrong length into a failure. No owners, however many agree, can so make
// a job outgrow the memory or the storage that was reserved for it. Exactly the large results are left with a chunk.
func (v *Vault) Sift(request *exchange.Request) int {
	sent, kept := len(request.Reports), request.Reports[:0]
	for rest := request.Reports; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run].Job == rest[0].Job {
			run++
		}
		if job := v.jobs.get(rest[0].Job); job != nil {
			schedule := job.borrow()
			for _, report := range rest[:run] {
				if !job.function.Large || report.Task.IsCombine() {
					report.Chunk = nil
				}
				if !report.HasInputEcho() || sift(&report, schedule, job.function) {
					kept = append(kept, report)
				}
			}
			job.giveBack(schedule)
		}
		rest = rest[run:]
	}
	request.Reports = kept
	if len(kept) < sent {
		request.Seq = 0
	}
	return sent - len(kept)
}

func sift(report *exchange.Report, schedule *keys.Job, function spec.Spec) (genuine bool) {
	group, seen := report.Task.Index(), keys.InputEcho(report.InputEcho)
	if function.Format == 0 {
		return schedule.GenuineUncounted(group, seen)
	}
	if report.Failure == exchange.NoFailure && !hasItsSize(report, function, seen.Documents()) {
		report.Failure, report.Faulty, report.Sealed, report.Chunk = exchange.BadOutput, false, nil, nil
	}
	return schedule.Genuine(group, seen)
}

func hasItsSize(report *exchange.Report, function spec.Spec, documents int) bool {
	if !function.Large {
		return len(report.Sealed) == function.ResultSize(documents)+keys.ResultOverhead
	}
	_, length := exchange.Stub(report.Sealed).Records()
	length -= keys.ResultOverhead
	return report.Chunk != nil && len(report.Sealed) == function.SummarySize()+keys.ResultOverhead+exchange.StubTrailer &&
		length <= spec.MaxRecords && length == function.PaddedSize(documents, length)
}
