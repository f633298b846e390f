package job

import (
	"fmt"
	"slices"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// The least evidence on which a job is held because its function fails or is not deterministic.
const (
	leastFailures    = 16
	leastComparisons = 48
	leastGivenUp     = 8
)

// holds is every reason for which a job may wait.
type holds struct {
	// admitted is set once the fleet has been enough to start.
	admitted   bool
	shortage   *shortage
	nextSurvey time.Duration

	// notice counts the findings that have needed the customer.
	notice   uint32
	overruns []Overrun
	// doubted lists, with repeats, the accepted tasks that a merge has ever put in doubt.
	doubted    []ident.Task
	newDispute bool

	// failing is why the function seems broken, until the customer chooses to tolerate that.
	failing   string
	tolerated bool
	health    health
}

// health is the evidence about the job's function.
type health struct {
	Failures      uint64                        `json:"failures"`
	FailingOwners uint32                        `json:"failing_owners"`
	Causes        [exchange.FailureKinds]uint64 `json:"causes"`
	// Comparisons counts tasks that have had a second report, and Disagreements those where it differed.
	Comparisons     uint32 `json:"comparisons"`
	Disagreements   uint32 `json:"disagreements"`
	ReportingOwners uint32 `json:"reporting_owners,omitempty"`
	// Reports are early until AwaitedOwners have reported, or AwaitedUntil.
	AwaitedOwners uint32        `json:"awaited_owners,omitempty"`
	AwaitedUntil  time.Duration `json:"awaited_until,omitempty"`
	// Discord takes the place of the comparisons between hasty reports.
	Discord       uint8                         `json:"discord,omitempty"`
	GivenUp       uint32                        `json:"given_up"`
	GivenUpCauses [exchange.FailureKinds]uint64 `json:"given_up_causes"`
	// ProvenFailures counts those of proven machines. The others' faults are doubted until DoubtedUntil.
	ProvenFailures uint64        `json:"proven_failures,omitempty"`
	DoubtedUntil   time.Duration `json:"doubted_until,omitempty"`
	// RescuedAt is the last time that a task was accepted with rescueAfter more readers than it needed.
	RescuedAt time.Duration `json:"rescued_at,omitempty"`
}

// rescueAfter is more readers than a few small machines waste on an ordinary task.
const rescueAfter = 4

// Rescuing reports whether a task has lately been done that several others could not do.
func (j *Job) Rescuing(lately time.Duration) bool {
	return j.health.RescuedAt > 0 && j.world.Now-j.health.RescuedAt < lately
}

// Stranded reports whether several owners have failed a task or left it.
func (j *Job) Stranded(id ident.Task) bool {
	unanswered := 0
	for _, a := range j.peekAttempts(j.peek(id)) {
		if a.unanswered() {
			unanswered++
		}
	}
	return unanswered >= rescueAfter
}

func commonest(causes [exchange.FailureKinds]uint64) exchange.Failure {
	return exchange.Failure(slices.Index(causes[:], slices.Max(causes[:])))
}

// Dealing reports whether the job hands out its cards. One that has merely stalled does, since that is how it gets going.
func (j *Job) Dealing() bool {
	return !j.Ended() && j.customerHold() == "" && (j.shortage == nil || !j.shortage.Hopeless)
}

func (h *holds) hold() Hold {
	if hold := h.customerHold(); hold != "" || h.shortage == nil {
		return hold
	}
	return HoldOwners
}

func (h *holds) customerHold() Hold {
	switch {
	case h.newOverrun() != nil:
		return HoldOverrun
	case h.newDispute:
		return HoldDisputed
	case h.failing != "":
		return HoldFailing
	}
	return ""
}

func (h *holds) newOverrun() *Overrun {
	for i := range h.overruns {
		if !h.overruns[i].Acknowledged {
			return &h.overruns[i]
		}
	}
	return nil
}

// Resume goes on after the holds up to the given notice. An owner who is over the cap stays shut out, and the cap stays.
func (j *Job) Resume(notice uint32) {
	if j.Ended() || notice != j.notice || j.customerHold() == "" {
		return
	}
	for i := range j.overruns {
		j.overruns[i].Acknowledged = true
	}
	j.tolerated = j.tolerated || j.failing != ""
	j.newDispute, j.failing = false, ""
	j.lastDealt = j.world.Now
	j.note(transcript.Event{Kind: transcript.Resume})
	j.survey()
	j.finishIfDone()
}

// noteFailure holds the job when most of what was dealt has failed, for most owners. Counting against
// what was dealt, and not what was reported, keeps a few broken machines that fail at once from looking like most.
func (j *Job) noteFailure(owner ident.Enrollment, proven bool, failure exchange.Failure) {
	h := &j.health
	h.Failures++
	h.Causes[failure]++
	if j.accounts[owner]&hasFailed == 0 {
		j.accounts[owner] |= hasFailed
		h.FailingOwners++
	}
	if proven && j.world.Rules >= ThirdRules {
		h.ProvenFailures++
	}
	if h.ProvenFailures < leastFailures && j.awaits(h.FailingOwners) {
		return
	}
	// Machines that are too small give tasks back at once and again, so they would look like most while others did the job.
	givenBack := h.Causes[exchange.Disowned]
	most := 2*(h.Failures-givenBack) > j.grants-givenBack || j.fitsNowhere()
	if most && h.Failures >= leastFailures && 2*h.FailingOwners > j.readers && h.FailingOwners >= hopelessFaults {
		j.holdFailing("%d of the %d attempts so far failed, for %d owners: %v", h.Failures, j.grants, h.FailingOwners, commonest(h.Causes))
	}
}

// fitsNowhere reports whether nearly every attempt has been given back, and none has brought a result.
func (j *Job) fitsNowhere() bool {
	return j.health.ReportingOwners == 0 && j.acceptedGroups == 0 && 50*j.health.Causes[exchange.Disowned] > 49*j.grants
}

// noteComparison holds the job when four pairs in five disagree. It would take about a quarter of the owners lying to cause that.
func (j *Job) noteComparison(attempts []attempt, agreed bool) {
	h := &j.health
	if j.world.Rules >= SecondRules && j.hasty(attempts) {
		h.noteHasty(agreed)
		return
	}
	if h.Comparisons++; !agreed {
		h.Disagreements++
	}
	if h.Comparisons >= leastComparisons && 5*uint64(h.Disagreements) > 4*uint64(h.Comparisons) {
		j.holdFailing("in %d of the %d tasks compared so far, %v", h.Disagreements, h.Comparisons, exchange.Disagreed)
	}
}

func (j *Job) noteGivenUp(failure exchange.Failure) {
	h := &j.health
	h.GivenUp++
	h.GivenUpCauses[failure]++
	if h.GivenUp >= leastGivenUp && h.GivenUp > j.acceptedGroups {
		j.holdFailing("%d tasks were given up and only %d accepted: %v", h.GivenUp, j.acceptedGroups, commonest(h.GivenUpCauses))
	}
}

// LikelyToFail reports whether the task has failed before, or the job has ever been held because of its function.
// Giving a task back is excused only during the hold. Afterwards small machines must rest, or they would be all of a task's readers.
func (j *Job) LikelyToFail(report *exchange.Report) bool {
	if j.world.Rules >= SecondRules && report.Failure == exchange.Disowned {
		return j.failing != ""
	}
	return j.failing != "" || j.tolerated || slices.ContainsFunc(j.attempts(report.Task), func(a attempt) bool { return a.stage() == failed })
}

func (j *Job) holdFailing(format string, args ...any) {
	if j.failing == "" && !j.tolerated {
		j.failing = fmt.Sprintf(format, args...)
		j.notice++
	}
}
