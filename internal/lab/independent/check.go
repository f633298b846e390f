package independent

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Breach is evidence that a promise was broken.
type Breach struct {
	Promise  string
	Job      ident.Job
	Evidence string
}

// A trial is one promise being tried on one job.
type trial struct {
	*History
	*Job
	id     ident.Job
	breach func(format string, args ...any)
}

var promises = map[string]func(trial){
	"bids draw their room": trial.checkBidRoom,
	"numbers stay spent":   trial.checkSpentNumbers,
	"only missed keys":     trial.checkResends,
	"cards have causes":    trial.checkFurtherCards,
	"no text twice":        trial.checkCopies,
	"cap":                  trial.checkCap,
	"slices share the cap": trial.checkShares,
	"cap after a merge":    trial.checkMergedCap,
	"who may read":         trial.checkReaders,
	"forbidden reported":   trial.checkForbidden,
	"charged first":        trial.checkCharges,
	"overrun reported":     trial.checkOverruns,
	"a key a group":        trial.checkKeys,
	"repeats are free":     trial.checkRepeats,
	"hoarders get few":     trial.checkHoards,
	"barred":               trial.checkBars,
	"ended":                trial.checkEnd,
	"one result":           trial.checkOneValue,
	"results stay":         trial.checkResultsStay,
	"reports count":        trial.checkReportsCount,
	"right answers":        trial.checkAnswers,
	"agreement first":      trial.checkAgreement,
	"independence":         trial.checkIndependence,
	"combiners are new":    trial.checkCombiners,
	"one budget":           trial.checkOneBudget,
	"status only gains":    trial.checkStatusGains,
	"held unread":          trial.checkHeld,
	"sound work goes on":   trial.checkSound,
	"progress":             trial.checkProgress,
	"audit":                trial.checkAudits,
	"customers' privacy":   trial.checkPeeks,
	"limit stays":          trial.checkLimitStays,
	"silent in the dark":   trial.checkBlackouts,
	"uploaded first":       trial.checkUploadedFirst,
	"lengths are blind":    trial.checkLengths,
	"failures are named":   trial.checkFaulty,
}

// Promises names everything that Check checks.
func Promises() []string { return slices.Sorted(maps.Keys(promises)) }

// Check returns the first breach of one promise in each job.
func (h *History) Check(promise string) (breaches []Breach) {
	for id, job := range h.Jobs {
		found := false
		promises[promise](trial{h, job, id, func(format string, args ...any) {
			if !found {
				found, breaches = true, append(breaches, Breach{promise, id, fmt.Sprintf(format, args...)})
			}
		}})
	}
	return breaches
}

// An ownership maps each merged enrollment to the lowest of its owner's.
type ownership map[ident.Enrollment]ident.Enrollment

func (o ownership) of(e ident.Enrollment) ident.Enrollment {
	if owner, merged := o[e]; merged {
		return owner
	}
	return e
}

// ownersAt applies the merges that had been acknowledged by a time.
func (h *History) ownersAt(when time.Duration) ownership {
	owners := ownership{}
	for _, merge := range h.Merges {
		if merge.Answered > when {
			break
		}
		var joined []ident.Enrollment
		for _, e := range merge.Enrollments {
			owners[e] = owners.of(e)
			joined = append(joined, owners[e])
		}
		for e, owner := range owners {
			if slices.Contains(joined, owner) {
				owners[e] = slices.Min(joined)
			}
		}
	}
	return owners
}

// nextMerge is when the first merge was sent that names an owner and was not yet acknowledged at a time, or Never.
func (h *History) nextMerge(owner ident.Enrollment, when time.Duration) time.Duration {
	for _, merge := range h.Merges {
		if merge.Answered <= when {
			continue
		}
		if owners := h.ownersAt(merge.Answered); owners.of(merge.Enrollments[0]) == owners.of(owner) {
			return merge.Sent
		}
	}
	return Never
}

type set[T comparable] map[T]bool

func add[K, T comparable](sets map[K]set[T], key K, item T) {
	if sets[key] == nil {
		sets[key] = set[T]{}
	}
	sets[key][item] = true
}

// groupsOf lists the groups that a grant exposes.
func groupsOf(grant exchange.Grant) (groups []uint32) {
	if !grant.Task.IsCombine() {
		return []uint32{grant.Task.Index()}
	}
	for _, input := range grant.Inputs {
		groups = append(groups, input.Group)
	}
	return groups
}

// inherited is the exposure from the runs before this one.
func (j *Job) inherited(owners ownership, when time.Duration) map[ident.Enrollment]set[uint32] {
	if j.Earlier == nil {
		return map[ident.Enrollment]set[uint32]{}
	}
	return j.Earlier.exposure(owners, when)
}

// exposure has the groups whose keys each owner had received by a time, in this run or an earlier one.
func (j *Job) exposure(owners ownership, when time.Duration) map[ident.Enrollment]set[uint32] {
	read := j.inherited(owners, when)
	for _, deal := range j.Deals {
		if deal.Answered > when {
			continue
		}
		for _, grant := range deal.Grants {
			for _, group := range groupsOf(grant) {
				add(read, owners.of(deal.Enrollment), group)
			}
		}
	}
	return read
}

func (j *Job) wasLifted() bool {
	return slices.ContainsFunc(j.Statuses, func(s Status) bool { return s.Lifted })
}

// lastAlive is the latest time at which the job is known not to have ended.
func (j *Job) lastAlive() (when time.Duration) {
	for _, status := range j.Statuses {
		if !status.State.Ended() {
			when = max(when, status.Sent)
		}
	}
	return when
}
