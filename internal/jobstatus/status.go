// Package jobstatus tells a customer where a job stands: its counts, why it waits, and how soon it will end.
// It only reads the kernel and the policy, and nothing that is dealt depends on it.
package jobstatus

import (
	"cmp"
	"fmt"
	"slices"

	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

// Of returns a job's status from the kernel alone. That is all there is to know of one that has ended.
func Of(j *kernel.Job) job.Status {
	counts, terms, note := j.Counts(), j.Order().Terms, job.ReadNote(j.Note())
	limit := cmp.Or(note.UploadLimit, j.Limit(), terms.FirstLimit())
	s := job.Status{
		State: job.Running, Settled: j.Settled(), Notice: note.Notice(j.Findings()),
		Terms: terms, Limit: limit, Lifted: limit > terms.FirstLimit(),
		Stored: counts.Stored, Skipped: counts.Skipped, Accepted: counts.Accepted, Failed: counts.GivenUp, Faulty: counts.Faulty,
		Combines: counts.Combines, CombinesAccepted: counts.CombinesAccepted, Grants: counts.Grants, Reads: counts.Reads,
		Overruns: j.Overruns(), Dependent: j.Doubted(kernel.Rechecking), Disputed: j.Doubted(kernel.Disputed),
		OpenedMs: note.OpenedMs, EndedMs: note.EndedMs,
	}
	for exposure := range j.Exposures() {
		s.Owners, s.LargestExposure = s.Owners+1, max(s.LargestExposure, exposure.Groups)
	}
	var givenUp uint32
	for _, n := range counts.Failures {
		givenUp += n
	}
	if causes := counts.Failures[:]; givenUp > 0 {
		cause := exchange.Failure(slices.Index(causes, slices.Max(causes)))
		s.Reason, s.Needs = fmt.Sprintf("%d tasks were given up: %v", givenUp, cause), needAfter[cause]
	}
	switch cancelled, reason := j.Cancelled(); {
	case cancelled:
		s.State, s.Reason, s.Needs = job.Cancelled, reason, cmp.Or(s.Needs, needAfter[note.Cause])
	case j.Ended():
		s.State = job.Finished
	case j.AwaitsCustomer():
		s.State = job.Held
		s.Hold, s.Reason = finding(&s)
	}
	return s
}

// Live adds to the kernel's account of a job what its leader's policy knows.
func Live(p *policy.Policy, j *kernel.Job) job.Status {
	s := Of(j)
	progress, live := p.Progress(j.View())
	if !live {
		return s
	}
	s.Notice, s.OpenedMs, s.Parked = progress.Note.Notice(j.Findings()), progress.Note.OpenedMs, uint32(progress.Parked)
	switch {
	case s.State != job.Running || s.Settled:
	case progress.Hold != "":
		s.State, s.Hold, s.Liftable = job.Held, progress.Hold, progress.Shortage.Liftable
		s.Reason, s.OwnersMissing = whyHeld(j, &progress)
		s.Needs = needOf(j, &progress)
	default:
		why := whyStill(j, &progress)
		s.Reason, s.Stalled = cmp.Or(why, whyNoCards(j, &progress), s.Reason), why != ""
		if !s.Stalled && !hasOnlyTroubled(j, &progress) { // The times of tasks that went well say nothing of those.
			s.Rate, s.SecondsLeft = forecast(j, &progress.Flow)
		}
	}
	return s
}

// needAfter has the failures that would recur on any machine.
var needAfter = map[exchange.Failure]job.Need{
	exchange.TimeLimit: job.NeedsTime, exchange.MemoryLimit: job.NeedsMemory,
	exchange.Crashed: job.NeedsMending, exchange.BadOutput: job.NeedsMending, exchange.ResultTooLarge: job.NeedsMending,
}

func needOf(j *kernel.Job, p *job.Progress) job.Need {
	switch {
	case p.Hold == job.HoldOwners:
		return ""
	case p.Hold == job.HoldFailing && p.Parked <= int(j.Counts().Faulty): // Why a document failed is sealed in its result.
		return job.NeedsMending
	}
	return needAfter[p.Cause]
}

func hasOnlyTroubled(j *kernel.Job, p *job.Progress) bool {
	return p.Troubled > 0 && p.Troubled >= int(j.Counts().Unsettled)
}
