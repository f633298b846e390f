package policy

import (
	"math"
	"time"

	"capline/internal/proto/ident"
)

// An evidence is what the shard has to go by when it copies an attempt.
type evidence int

const (
	// A guess rests on lateness alone, so the attempt may only be waiting for the servers.
	guessed evidence = iota
	// An abandoned attempt is one too, but has been out for several long tasks, and its placer has had time to tell of any delay.
	abandoned
	// told is the machine's own word: on the attempt, or on its pace.
	told
	// A lost attempt's machine is away, so its task needs another reader in any case.
	lost
)

// lastGroups are so few that the last reads of the quickest owners will do for them.
const lastGroups = 256

// An account spends a job's spare reads where they save most time. journal/spare-reads.md has the measurements.
//
// A job ends sooner only if every attempt that would end as late is copied. So a copy's price is the reads of all those,
// and it is bought if they would end sooner by enough.
type account struct {
	job    *liveJob
	budget *budget
	// spent has the reads that copies have taken, by their evidence.
	spent   [lost]int
	notedAt Moment
	// last is what the watch found in its last round, and next what it has found in this one.
	last, next round
}

type round struct {
	// wanted has the reads that it would take to copy the attempts that a copy would beat, by the grade of the time that they have left.
	wanted [48]int
	// running counts the lots, and the copies on quick machines. reserved is the reads that silent machines' attempts would take.
	running, reserved int
	// soonest is how long the job would still take with every attempt copied. One that ends by then holds nothing up.
	soonest time.Duration
}

// grade rises by two each time that a time doubles.
func grade(left time.Duration) int {
	return min(int(2*math.Log2(1+float64(left/beat))), len(round{}.wanted)-1)
}

// balance is how many reads may be spent on some evidence. Guesses have little, so that when the servers make everyone late it is soon gone.
// Attempts that may yet end leave as many reads as they take, and some for each machine that has left, so that later losses do not raise the limit.
// Only work that is out or still to come can be lost, so what is kept for that is freed as the job ends.
func (a *account) balance(kind evidence) int {
	groups, spare := int(a.job.terms.Groups), int(a.budget.spare)
	atRisk := a.job.awaited + int(a.budget.needs())
	forLosses := min(groups, 32*(a.job.departures+a.last.reserved), 4*atRisk)
	switch kind {
	case guessed:
		return min(1+groups/100-a.spent[guessed], spare-a.last.reserved)
	case abandoned:
		return min(1+groups/100+firstHold-a.spent[abandoned], spare-forLosses/4)
	case told:
		return (spare-forLosses-a.spent[told])/2 - a.last.reserved
	}
	return spare
}

// worth is how many reads a job would pay for its attempts to end so many times sooner. Each time over is worth a hundredth of a read a group.
// A job that is short of reads pays less.
func (a *account) worth(sooner float64) int {
	const mostSooner = 100
	each := min(float64(a.job.terms.Groups)/100, float64(a.budget.spare)/64)
	return int(min(sooner-1, mostSooner) * max(1, each))
}

// worthOfCopy is the reads that it is worth to copy all attempts that have so long left. Nothing is gained before all else that the job has to do is done.
func (r *run) worthOfCopy(h *holding, e estimate, left time.Duration) int {
	// Each copy must gain more than the last, so that they do not use up a task's readers.
	task, rise := r.tasks.state(h.task), float64(farOff)
	if h.saidDueAt > 0 || task.firstVote.isBelieved(r.fleet) {
		rise = 1.15
	}
	allElse := max(r.lastsFor(r.fleet.now), r.account.last.soonest)
	sooner := func(takes time.Duration) float64 {
		return float64(left) / float64(max(allElse, scale(takes+slack, float32(math.Pow(rise, float64(task.copies))))))
	}
	worth := r.account.worth(sooner(scale(e.size, r.quickPace)))
	if !r.isWorthHaste(h.task) {
		return worth
	}
	// A few tries may well find a far quicker machine than the usual. The very last groups can all have those.
	if r.unfinishedGroups() <= lastGroups {
		allElse = r.freshFor
	}
	return max(worth, r.account.worth(sooner(scale(e.size, r.luckyPace))/2)/luckyOneIn)
}

// isDue reports whether an attempt's copy is worth its price. The worst go first, and no more at a time than the quick owners can take.
func (a *account) isDue(id ident.Task, left time.Duration, worth, quickOwners int) bool {
	at, worse := grade(left), 0
	a.next.wanted[at] += a.cost(id)
	for _, reads := range a.last.wanted[at+1:] {
		worse += reads
	}
	return a.last.wanted[at] > 0 && worse+a.last.wanted[at] <= worth && worse+a.last.running < quickOwners
}

// cost counts a combine as if few could afford it, so that it was cut up and each part needed all of its readers.
func (a *account) cost(id ident.Task) int {
	if a.job.FanIn(id) == 1 {
		return 1
	}
	return a.job.terms.Quorum() * a.job.FanIn(id)
}

// isWorthDoubling reports whether one of a job's last groups should have an attempt to spare. That is so where machines often leave,
// since each round of copies would lose some again.
func (a *account) isWorthDoubling(id ident.Task) bool {
	j := a.job
	return j.isOftenLeft() && !id.IsCombine() && j.FreshLeft() == 0 && j.size() > beat && j.unfinishedGroups() <= min(a.worth(3), a.balance(told)/8)
}

// pay takes a copy out of the spare reads, if they have one.
func (a *account) pay(kind evidence, id ident.Task) bool {
	if a.balance(kind) <= 0 || !a.budget.spend(id) {
		return false
	}
	a.last.running++
	if kind != lost {
		a.spent[kind] += a.job.FanIn(id)
	}
	return true
}

// note leaves what copies have taken to the next leader, or each election would allow as many again.
func (a *account) note(now Moment) {
	if note := &a.job.note; a.spent != note.Copies && now >= a.notedAt+beat {
		note.Copies, a.notedAt = a.spent, now
		a.job.saveNote()
	}
}
