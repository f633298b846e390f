package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// stillAfter is how long a running job gives out nothing, with nothing out, before its status says why.
const stillAfter = 5 * time.Second

// Status returns a job as its customer sees it, from the kernel alone. That is all there is to know of one that has ended.
func Status(j *kernel.Job) job.Status {
	counts, terms, note := j.Counts(), j.Order().Terms, job.ReadNote(j.Note())
	s := job.Status{
		State: job.Running, Notice: j.Findings() + note.Answers,
		Terms: terms, Limit: cmp.Or(j.Limit(), terms.FirstLimit()), Lifted: j.Limit() > terms.FirstLimit(),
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
	if givenUp > 0 {
		s.Reason = fmt.Sprintf("%d tasks were given up: %v", givenUp, commonest(counts.Failures[:]))
	}
	switch cancelled, reason := j.Cancelled(); {
	case cancelled:
		s.State, s.Reason = job.Cancelled, reason
	case j.Ended():
		s.State = job.Finished
	case !j.Dealing():
		s.State = job.Held
		s.Hold, s.Reason = finding(&s)
	}
	return s
}

func commonest[T cmp.Ordered](causes []T) exchange.Failure {
	return exchange.Failure(slices.Index(causes, slices.Max(causes)))
}

func finding(s *job.Status) (job.Hold, string) {
	for _, overrun := range s.Overruns {
		if !overrun.Acknowledged {
			return job.HoldOverrun, fmt.Sprintf("a merge showed that one owner has read %d groups, which is over the cap of %d; cancel the job, or resume it without that owner",
				len(overrun.Groups), s.Terms.Cap)
		}
	}
	return job.HoldDisputed, fmt.Sprintf("after a merge, independent owners did not confirm %d accepted results; cancel the job, or resume it with those marked as disputed", len(s.Disputed))
}

// Knows reports whether the policy can tell yet if a job is held. A new leader must first hear from the directory.
func (p *Policy) Knows(j *kernel.Job) bool {
	r := p.numbered[j.Number()]
	return j.Ended() || r != nil && r.surveyed
}

// Status adds to the kernel's account of a job what the policy knows: why it waits, and how soon it will end.
func (p *Policy) Status(j *kernel.Job) job.Status {
	s, r := Status(j), p.numbered[j.Number()]
	if r == nil || s.State.Ended() {
		return s
	}
	s.Notice, s.OpenedMs, s.Parked = j.Findings()+r.note.Answers, cmp.Or(r.note.OpenedMs, p.wallMs), uint32(len(r.parked))
	if s.State == job.Running {
		if s.Hold = r.hold(); s.Hold == "" {
			why := p.whyStill(r)
			s.Reason, s.Stalled = cmp.Or(why, s.Reason), why != ""
			s.Rate, s.SecondsLeft = p.forecast(r)
			return s
		}
		s.State = job.Held
		s.Reason, s.OwnersMissing = p.holdReason(r, s.Hold)
	}
	if s.Hold != job.HoldOverrun && s.Hold != job.HoldDisputed {
		s.Notice++ // it is answered by counting it
	}
	return s
}

func (r *run) hold() job.Hold {
	switch {
	case r.failing():
		return job.HoldFailing
	case r.hopeless:
		return job.HoldOwners
	case r.awaited > 0 && !r.stalled || r.job.Uncovered() > 0 && !r.stalled:
	case len(r.parked) >= int(r.job.Counts().Unsettled) && len(r.parked) > 0:
		if r.awaited == 0 {
			return job.HoldParked
		}
	case r.stalled && r.awaited <= len(r.late):
		return job.HoldOwners
	}
	return ""
}

// cause is what most often went wrong, as far as this leader knows.
func (r *run) cause() string {
	if cause := commonest(r.causes[:]); cause != exchange.NoFailure {
		return cause.String()
	}
	return "their readers failed, disagreed or never answered"
}

func (p *Policy) holdReason(r *run, hold job.Hold) (reason string, ownersMissing int) {
	switch hold {
	case job.HoldFailing:
		const advice = "; cancel the job and fix the function, or resume it to go on regardless"
		if r.note.Failing != "" {
			return r.note.Failing + advice, 0
		}
		failed, cause := len(r.parked)+int(r.job.Counts().Faulty), "the function crashed on a document, ran past its memory limit, or gave bad output"
		if len(r.parked) > int(r.job.Counts().Faulty) {
			cause = r.cause()
		}
		return fmt.Sprintf("%d of the first %d groups failed: %s", failed, failed+r.sound(), cause) + advice, 0
	case job.HoldParked:
		cause := r.cause()
		// A parked task that still has cards ran out of owners, not of readers, so the fault may be the machines'.
		for id := range r.parked {
			ownersMissing = max(ownersMissing, r.job.Standing(id).Extra)
		}
		if ownersMissing > 0 {
			cause += fmt.Sprintf("; no other reachable owner may take them, and %d more owners would give them another try", ownersMissing)
		}
		return fmt.Sprintf("only %d parked tasks are left: %s; resume the job to try them again, or resume it with --give-up to finish without them",
			r.job.Counts().Unsettled, cause), ownersMissing
	}
	return p.shortage(r)
}

func (p *Policy) shortage(r *run) (reason string, missing int) {
	terms := r.terms()
	if plan := terms.Plan(len(p.known)); r.hopeless && r.job.Counts().Reads == 0 && plan.OwnersMissing > 0 {
		return plan.Shortfall(), plan.OwnersMissing
	}
	reads, _ := r.needs()
	owners, which, limit := p.headroomOf(r, p.reachable), "reachable now", r.job.Limit()
	if r.hopeless {
		owners, which, limit = p.everyone(r), "seen in the last day", terms.HighestLimit()
	}
	room, _ := owners.under(limit)
	reason = fmt.Sprintf("the job needs %d more reads, and the owners %s have room for %d at no more than %d groups each", reads, which, room, limit)
	if room >= reads && !r.hopeless {
		reason += ", but have already read the groups that are left"
	}
	if room >= reads && r.hopeless {
		reason += fmt.Sprintf(", of which %d are kept so that every group finds different readers", room-r.beyond(room, 0, limit))
	}
	if r.job.Order().Rerun != nil {
		reason += ", counting what they read in earlier runs"
	}
	missing = r.missingOwners(reads, room)
	reason += fmt.Sprintf("; %d more owners would be enough", missing)
	if unfit := len(p.reachable) - len(owners); unfit > 0 && !r.hopeless {
		reason += fmt.Sprintf(" (the machines of %d others keep failing, or lack the memory: see --function-memory)", unfit)
	}
	if limit < terms.HighestLimit() {
		reason += fmt.Sprintf("; resume the job to let each read up to %d", terms.HighestLimit())
	}
	return reason, missing
}

// whyStill says why a running job is not moving, if it is not.
func (p *Policy) whyStill(r *run) string {
	counts := r.job.Counts()
	switch {
	case !p.serving:
		return "the ledger cannot reach the blob store, so nothing is dealt"
	case p.now-p.followedAt > directorySilence:
		return "the job's shard has lost touch with the directory, so nothing is dealt"
	case p.now-r.grantedAt < stillAfter:
		return ""
	case p.isUnserved(r):
		return unservedReason
	case !r.admitted:
		return "the ledger cannot read the job's key from the blob store"
	case !r.job.Inherited():
		return "the ledger is reading what earlier runs gave to each owner"
	case counts.Stored < r.terms().Groups && r.awaited <= len(r.late):
		return fmt.Sprintf("%d of the job's %d groups have been uploaded; if the upload has broken off, run the same submit again", counts.Stored, r.terms().Groups)
	case r.awaited == 0:
		return "no machine that may take the job's tasks has asked for work"
	case len(r.late) >= r.awaited:
		return fmt.Sprintf("the job waits for %d tasks on machines that are slow or away", len(r.late))
	}
	return ""
}

// forecast returns the groups done a second, and the seconds left. Both are zero until the job's times can be trusted.
func (p *Policy) forecast(r *run) (rate, secondsLeft float64) {
	left := p.timeLeft(r, func(r *run) float64 { return r.rate })
	if !r.timed() || left == never {
		return 0, 0
	}
	last := r.long.Seconds() / 2
	if r.terms().Combine {
		last *= 2
	}
	return r.rate / float64(r.terms().Quorum()), left.Seconds() + r.mean + last
}

// Resume is the customer's answer to the hold whose job.Status.Notice it quotes. With giveUp, the tasks that it waits for end with no result.
func (p *Policy) Resume(id ident.Job, notice uint32, giveUp bool) {
	r := p.runOf(id)
	if r == nil {
		return
	}
	status := p.Status(r.job)
	if status.State != job.Held || status.Notice != notice {
		return
	}
	if !r.job.Dealing() {
		p.commands, r.grantedAt = p.commands.Resume(id, r.job.Findings()), p.now
		return
	}
	r.note.Answers++
	r.note.Tolerated = r.note.Tolerated || status.Hold == job.HoldFailing
	stuck := slices.Sorted(maps.Keys(r.parked))
	if r.stalled {
		stuck = slices.AppendSeq(stuck, maps.Keys(r.retrying))
	}
	switch {
	case giveUp:
		for _, task := range stuck {
			why := cmp.Or(commonest(r.causes[:]), exchange.Disowned)
			p.commands = p.commands.GiveUp(id, task, why)
		}
	case status.Hold == job.HoldOwners:
		p.stopWaiting(r)
	case status.Hold == job.HoldParked:
		r.note.Retries++
		clear(r.parked)
		for _, task := range stuck {
			p.review(r, task)
		}
	}
	r.stalled, r.grantedAt = false, p.now
	p.saveNote(r)
}
