package job

import (
	"maps"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

const (
	// LostAfter is how long past its deadline an attempt is dealt again whatever that costs.
	LostAfter = 120 * time.Second
	// handoverGrace is how long the owner's other machines have an overdue attempt to themselves.
	handoverGrace = time.Second
	// longestHandover bounds that for an owner who is working through many, as one is who holds a combine that was split.
	longestHandover = 3 * time.Second
)

// overdue is the attempts that are past their deadline. A retry spends budget for good, so it comes last:
// after the late result itself, and after a free hand-over to another machine of the same owner.
type overdue struct {
	// claims is in order of age. Some are stale, and are dropped when they are next looked at.
	claims []claim
	// offers lists, by owner, the attempts that any of its machines may take over.
	offers map[ident.Enrollment][]ident.Task
	// takingOver has the owners that lately took over an attempt, and when. Their other offers keep their grace.
	takingOver map[ident.Enrollment]time.Duration
	// unanswered is at least the reads that owners could still save by taking up again what they left.
	unanswered int64
}

type claim struct {
	enrollment ident.Enrollment
	task       ident.Task
	since      time.Duration
	// handedOver is the attempt's flag when the claim was made. A hand-over since then brought a new deadline.
	handedOver bool
}

// held returns the attempt at a task that the job is waiting for from the enrollment's owner, or nil.
func (j *Job) held(e ident.Enrollment, id ident.Task) *attempt {
	if a := j.attemptOf(j.owner(e), id); a != nil && a.stage() == holding && !j.Ended() && j.task(id).verdict.needsWork() {
		return a
	}
	return nil
}

// Overdue notes that an attempt has passed its deadline. That does not cancel it.
func (j *Job) Overdue(e ident.Enrollment, id ident.Task) {
	if a := j.held(e, id); a != nil {
		c := claim{enrollment: e, task: id, since: j.world.Now, handedOver: a.has(handedOver)}
		j.claims = append(j.claims, c)
		j.offer(c)
	}
}

func (j *Job) offer(c claim) {
	if owner := j.owner(c.enrollment); !c.handedOver && !j.overCap(owner) {
		j.offers[owner] = append(j.offers[owner], c.task)
	}
}

// HandOver appends up to n of the owner's overdue attempts to hand. They cost nothing, as it has read them already.
func (j *Job) HandOver(e ident.Enrollment, hand []ident.Task, n int) []ident.Task {
	owner := j.owner(e)
	offers := j.offers[owner]
	if len(offers) == 0 {
		return hand
	}
	for reads := uint32(0); len(offers) > 0 && n > 0 && reads < handReads; offers = offers[1:] {
		id := offers[0]
		if a := j.held(e, id); a != nil && !a.has(handedOver) && !j.overCap(owner) {
			a.word |= handedOver
			j.takingOver[owner] = j.world.Now
			j.noteAttempt(transcript.Handover, e, id, 0)
			hand, n, reads = append(hand, id), n-1, reads+j.cost(id)
		}
	}
	if j.offers[owner] = offers; len(offers) == 0 {
		delete(j.offers, owner)
	}
	return hand
}

// Offering reports whether HandOver may have something for any owner.
func (j *Job) Offering() bool { return len(j.offers) > 0 }

// AppendCalled appends enrollments whose owners have offers, from at most limit claims. Each turn shows other claims.
func (j *Job) AppendCalled(called []ident.Enrollment, turn, limit int) []ident.Enrollment {
	for i := range min(limit, len(j.claims)) {
		if e := j.claims[(turn*limit+i)%len(j.claims)].enrollment; len(j.offers[j.owner(e)]) > 0 {
			called = append(called, e)
		}
	}
	return called
}

// Lapse stops waiting for an attempt, and puts a card back for its task. The charge stays.
func (j *Job) Lapse(e ident.Enrollment, id ident.Task) {
	if a := j.held(e, id); a != nil {
		a.setStage(lapsed)
		j.noteAttempt(transcript.Lapse, e, id, 0)
		j.noteUnanswered(e, id)
		j.settle(id)
	}
}

func (j *Job) noteUnanswered(e ident.Enrollment, id ident.Task) {
	j.accounts[j.owner(e)] |= mayRetake
	if j.world.Rules < ThirdRules || j.task(id).verdict.needsWork() {
		j.unanswered += int64(j.cost(id))
	}
}

// chaseOverdue deals again what is lost and, once the fresh cards are gone, what the spare budget can pay for.
func (j *Job) chaseOverdue() {
	if len(j.claims) == 0 {
		return
	}
	maps.DeleteFunc(j.takingOver, func(_ ident.Enrollment, at time.Duration) bool { return j.world.Now-at >= handoverGrace })
	var spare int64
	if j.groupDeck.Len() == 0 && j.Dealing() {
		spare = j.spare()
	}
	j.claims = slices.DeleteFunc(j.claims, func(c claim) bool {
		if a := j.held(c.enrollment, c.task); a == nil || a.has(handedOver) != c.handedOver {
			return true
		}
		age, cost := j.world.Now-c.since, int64(j.cost(c.task))
		_, takingOver := j.takingOver[j.owner(c.enrollment)]
		takingOver = takingOver && (j.world.Rules < ThirdRules || age < longestHandover)
		if age < LostAfter && (age < j.patience(c.task) || takingOver || cost > spare) {
			return false
		}
		spare -= cost
		j.Lapse(c.enrollment, c.task)
		return true
	})
	j.rebuildOffers()
}

// patience is how long an overdue attempt is left before a retry. It doubles with each attempt that went unanswered,
// since the cause is then likely the task's input, which more readers will not cure.
func (j *Job) patience(id ident.Task) time.Duration {
	patience := handoverGrace
	if j.world.Rules >= ThirdRules && id.IsCombine() && j.cost(id) == 1 {
		return patience // it has no input to fetch, and inherits its unanswered attempts from a split
	}
	for _, a := range j.attempts(id) {
		if a.stage() == lapsed {
			patience *= 2
		}
	}
	return patience
}

func (j *Job) rebuildOffers() {
	clear(j.offers)
	for _, c := range j.claims {
		j.offer(c)
	}
}

// spare is the reachable owners' headroom beyond what guarantees the finish. See Terms.enoughOwners.
func (j *Job) spare() int64 {
	reserved := j.readsNeeded()
	if j.limit < j.terms().Groups {
		reserved += int64(j.terms().readsPerGroup()-1) * int64(j.limit)
	}
	wanted := reserved + int64(len(j.claims))*int64(j.fanIn)
	return j.headroom(j.able(j.world.Roster.Census().Reachable), j.limit, wanted) - reserved
}

// overdueReads is what dealing every overdue attempt again would cost. Owners who have left take theirs with them.
func (j *Job) overdueReads() (reads int64) {
	if j.world.Rules < SecondRules {
		return 0
	}
	for _, c := range j.claims {
		if j.held(c.enrollment, c.task) != nil {
			reads += int64(j.cost(c.task))
		}
	}
	return reads
}
