package cli

import (
	"context"
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
)

// repeatMisread answers the repeat of a submit whose input an earlier release misread. That job is bound to the bytes that it
// was made for, so they are read in the same way. No new job ever gets them. It reports whether the submission now has its job.
func (s *submission) repeatMisread(ctx context.Context, past *history) (bool, error) {
	isInAJob := past.isInAJob()
	mayBeMisread := func(job earlierJob) bool {
		if job.KnowsKept() || job.local == nil || job.Gone {
			return false
		}
		// A growing export is not read twice for each job that it has outgrown.
		hasAll := job.Documents == s.scanned.Documents || past.known == s.scanned.Documents
		isAwaited := s.flags.freshBudget && awaitsReceipt(job.local)
		return hasAll && !isInAJob || isAwaited && !job.SameSet || !job.local.Settled() && (job.SameSet || !isInAJob)
	}
	if !slices.ContainsFunc(past.jobs, mayBeMisread) {
		return false, nil
	}
	misread, err := s.scanned.Misread(ctx)
	if err != nil || misread.Fingerprint == s.scanned.Fingerprint { // That release made no job of what it refused.
		return false, ctx.Err()
	}
	rightly := s.scanned
	found, err := s.repeatAs(ctx, misread, isInAJob)
	if !found {
		return false, err
	}
	s.noteMisread(rightly, misread)
	return true, err
}

func (a *app) noteMisread(rightly, misread *intake.Input) {
	what := "its families"
	if unlike := rightly.Unlike(misread); unlike > 0 {
		what = words.Count(unlike, "document")
	}
	a.notef("An earlier capline made this job, and misread %s. The job has them as they were read then, so some IDs or labels may be wrong. %s.", what, tryHere(rightly))
}

// repeatAs looks for a job of another reading of the input, and makes the submission that job's if there is one.
func (s *submission) repeatAs(ctx context.Context, other *intake.Input, isInAJob bool) (bool, error) {
	repeat := *s
	repeat.app, repeat.scanned, repeat.index = s.quiet(), other, indexOf(ctx, other)
	past, err := repeat.historyOf(ctx)
	if err != nil {
		return false, err
	}
	repeat.app = s.app
	found, err := repeat.carryOn(ctx, past)
	if !found && err == nil {
		found, err = repeat.repeatMisread(ctx, past)
	}
	if job, exists := past.jobWithAll(s.request, other.Kinship()); !found && err == nil && exists && job.SameSet && !isInAJob && !s.flags.freshBudget {
		found = true
		repeat.report, err = repeat.returnExisting(ctx, job, past)
	}
	if found {
		*s = repeat
	}
	return found, err
}
