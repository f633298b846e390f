package jobstatus

import (
	"cmp"
	"fmt"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Part is the status of one slice of a job.
type Part struct {
	job.Slice
	job.Status
}

// holdRanks has the order in which a job shows its slices' holds. The kernel's two are answered together.
var holdRanks = map[job.Hold]uint32{job.HoldOverrun: 0, job.HoldDisputed: 0, job.HoldFailing: 1, job.HoldOwners: 2, job.HoldParked: 3}

const holdRankCount = 4

// StopsOthers reports whether a slice's hold is one that the other slices wait for. Parked tasks wait until nothing else is left.
func StopsOthers(s *job.Status) bool { return s.State == job.Held && s.Hold != job.HoldParked }

// IsAnswered reports whether a resume of the whole job is an answer to a slice's own hold.
func IsAnswered(whole, own *job.Status) bool {
	return whole.State == job.Held && own.State == job.Held && holdRanks[own.Hold] == holdRanks[whole.Hold]
}

// Join makes one status of all a job's slices'. It leaves out what goes by owner, which does not follow from those: see [Find].
func Join(parts []Part) job.Status {
	s := job.Status{Terms: parts[0].Whole(parts[0].Terms)}
	var running []Part
	for _, p := range parts {
		addCounts(&s, p)
		if !p.State.Ended() && !p.Settled {
			running = append(running, p)
		}
	}
	s.Notice *= holdRankCount
	if !slices.ContainsFunc(parts, func(p Part) bool { return !p.State.Ended() }) {
		joinEnds(&s, parts)
		return s
	}
	if s.State, s.EndedMs = job.Running, 0; len(running) == 0 {
		return s
	}
	held := slices.DeleteFunc(slices.Clone(running), func(p Part) bool { return p.State != job.Held })
	if len(held) == len(running) || slices.ContainsFunc(held, func(p Part) bool { return StopsOthers(&p.Status) }) {
		joinHolds(&s, held)
	} else {
		joinProgress(&s, slices.DeleteFunc(running, func(p Part) bool { return p.State == job.Held }))
	}
	return s
}

func addCounts(s *job.Status, p Part) {
	s.Notice, s.Limit, s.Lifted = s.Notice+p.Notice, s.Limit+p.Limit, s.Lifted || p.Lifted
	s.Stored, s.Skipped, s.Parked, s.Faulty = s.Stored+p.Stored, s.Skipped+p.Skipped, s.Parked+p.Parked, s.Faulty+p.Faulty
	s.Accepted, s.Failed = s.Accepted+p.Accepted, s.Failed+p.Failed
	s.Combines, s.CombinesAccepted = s.Combines+p.Combines, s.CombinesAccepted+p.CombinesAccepted
	s.Grants, s.Reads = s.Grants+p.Grants, s.Reads+p.Reads
	s.OpenedMs, s.EndedMs = min(cmp.Or(s.OpenedMs, p.OpenedMs), cmp.Or(p.OpenedMs, s.OpenedMs)), max(s.EndedMs, p.EndedMs)
	s.Dependent, s.Disputed = appendTasks(s.Dependent, p.Slice, p.Dependent), appendTasks(s.Disputed, p.Slice, p.Disputed)
}

func appendTasks(whole []ident.Task, slice job.Slice, own []ident.Task) []ident.Task {
	for _, task := range own {
		whole = append(whole, slice.Task(task))
	}
	slices.Sort(whole)
	return whole
}

// joinEnds lets a restore's reason stand before any other, since it tells that the record may be cut short.
func joinEnds(s *job.Status, parts []Part) {
	s.State = job.Finished
	for _, p := range parts {
		s.Needs = cmp.Or(s.Needs, p.Needs)
		switch {
		case p.State == job.Cancelled && (s.State != job.Cancelled || job.EndedByRestore(p.Reason)):
			s.State, s.Reason = job.Cancelled, p.Reason
		case s.State == job.Finished && p.Reason != "" && s.Reason != "":
			s.Reason += "; " + p.reason()
		case s.State == job.Finished && p.Reason != "":
			s.Reason = p.reason()
		}
	}
}

// joinHolds shows one kind of hold at a time. Its rank is in the notice, so that the answer to one kind is never taken for the next's.
func joinHolds(s *job.Status, held []Part) {
	first := slices.MinFunc(held, func(a, b Part) int { return cmp.Compare(holdRanks[a.Hold], holdRanks[b.Hold]) })
	s.State, s.Hold, s.Reason, s.Needs = job.Held, first.Hold, first.reason(), first.Needs
	s.Notice += holdRanks[s.Hold]
	for _, p := range held {
		if p.Hold == s.Hold {
			s.OwnersMissing, s.Liftable = max(s.OwnersMissing, p.OwnersMissing), s.Liftable || p.Liftable
		}
	}
}

// joinProgress takes a job to be moving while any slice is, and to end with its last.
func joinProgress(s *job.Status, running []Part) {
	s.Stalled = true
	foreseen := true
	for _, p := range running {
		s.Stalled, s.Rate, s.SecondsLeft = s.Stalled && p.Stalled, s.Rate+p.Rate, max(s.SecondsLeft, p.SecondsLeft)
		s.Bounds = JoinBounds(s.Bounds, p.Bounds)
		foreseen = foreseen && p.SecondsLeft > 0
		if p.Reason == uploadedSoFar(p.Stored, p.Terms.Groups) {
			s.Reason = uploadedSoFar(s.Stored, s.Terms.Groups)
		}
		s.Reason = cmp.Or(s.Reason, p.reason())
	}
	if !foreseen {
		s.SecondsLeft = 0
	}
}

// reason names the slice, since the numbers in it are that slice's.
func (p Part) reason() string {
	if p.Reason == "" {
		return ""
	}
	return fmt.Sprintf("in slice %d of %d, %s", p.Index+1, p.Count, p.Reason)
}

// Find gives a joined status the whole job's overruns, and says what they hold it for.
func Find(s *job.Status, overruns []job.Overrun) {
	s.Overruns = overruns
	isOpen := func(o job.Overrun) bool { return !o.Acknowledged && !o.Forbidden }
	if !s.State.Ended() && (s.Hold == job.HoldOverrun || s.Hold == job.HoldDisputed || slices.ContainsFunc(overruns, isOpen)) {
		s.State, s.Stalled, s.Rate, s.SecondsLeft = job.Held, false, 0, 0
		s.Hold, s.Reason = finding(s)
	}
}

// LacksOwners is the reason of a job that is held before its first read, since the plan for it falls short.
func LacksOwners(plan job.Plan, readers job.Readers) string {
	return plan.Shortfall() + whoCounts(readers)
}
