package job

import (
	"fmt"
	"slices"
	"time"

	"capline/internal/migrate/deck"
	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
)

const (
	surveyEvery = 200 * time.Millisecond
	// stallAfter is how long cards lie undealt before the survey asks whether anyone could take them.
	stallAfter = time.Second
	// hopelessFaults is how many faults end a task that no known owner is left to try.
	hopelessFaults = 3
)

// A shortage is the survey's finding that the job lacks owners.
type shortage struct {
	Missing int    `json:"missing"`
	Reason  string `json:"reason"`
	// Hopeless jobs could not finish even if every owner seen lately came back, so reading more would be exposure for nothing.
	Hopeless bool `json:"hopeless"`
}

// survey compares what the job needs with the owners that there are. It lifts the limit, or holds the job, or frees it.
func (j *Job) survey() {
	j.nextSurvey = j.world.Now + surveyEvery
	census := j.world.Roster.Census()
	reachable := j.able(census.Reachable)
	j.shortage = nil
	if j.admitted || j.admit(len(census.Seen), len(census.Reachable)) {
		j.reconsider(census.Seen, reachable)
	}
	j.chooseFanIn(reachable)
}

// NoteUnfit records that a machine of the enrollment keeps failing to fit the job. Any result of its owner's outweighs that.
// One slip is not enough: it may have used up the owner's limit, and then only a lift that counts on the owner lets it try again.
func (j *Job) NoteUnfit(e ident.Enrollment) {
	if !j.Ended() {
		j.accounts[j.owner(e)] |= unfit
	}
}

// able leaves out the owners whose machines seem too small or too slow for the job, so that their headroom is not relied on.
// It spares itself the pass while the job is dealing and has ample room without any owner who has failed.
func (j *Job) able(owners []ident.Enrollment) []ident.Enrollment {
	h := &j.health
	ample := (int64(len(owners))-int64(h.FailingOwners))*int64(j.limit)-j.reads > j.readsNeeded()+int64(j.terms().readsPerGroup())*int64(j.limit)
	if j.world.Rules < ThirdRules || h.Causes[exchange.Disowned]+h.Causes[exchange.TimeLimit] == 0 || ample && j.Undealt() < stallAfter {
		return owners
	}
	return slices.DeleteFunc(slices.Clone(owners), func(owner ident.Enrollment) bool { return j.account(owner)&(unfit|hasReported) == unfit })
}

func (j *Job) admit(seen, reachable int) bool {
	plan := j.terms().plan(seen)
	if plan.missing > 0 {
		j.shortage = &shortage{Missing: plan.missing, Reason: plan.shortfall(), Hopeless: true}
		return false
	}
	if j.limit == 0 || reachable >= plan.needed && reachable < plan.neededForFirstLimit {
		j.lift()
	}
	j.admitted, j.lastDealt = true, j.world.Now
	return true
}

func (j *Job) lift() {
	if highest := j.terms().highestLimit(); j.limit < highest {
		j.setLimit(highest)
	}
}

func (j *Job) reconsider(seen, reachable []ident.Enrollment) {
	needed, highest := j.readsNeeded(), j.terms().highestLimit()
	// Holds and lifts go by the least that the job may need, so that neither comes too soon.
	least := needed - j.unanswered
	if room := j.headroom(seen, highest, least); room < least {
		j.shortage = j.short(needed, room, "seen in the last day")
		j.shortage.Hopeless = true
		return
	}
	stalled := j.customerHold() == "" && j.Undealt() >= stallAfter && !j.anyoneMayDraw(reachable)
	// Doubted owners can clear their names only by working, so once the others can do no more, the lift counts on them too.
	online := j.world.Roster.Census().Online
	if j.limit < highest && (j.liftHelps(reachable, least, stalled) ||
		stalled && j.world.Rules >= ThirdRules && j.liftHelps(online, least, !j.anyoneMayDraw(online))) {
		j.lift()
		return
	}
	if stalled {
		j.giveUpHopeless(seen)
		j.shortage = j.short(needed, j.headroom(reachable, highest, 1<<62), "reachable now")
	}
}

// liftHelps reports whether the owners could make so many reads at the highest limit, and not at the present one.
func (j *Job) liftHelps(owners []ident.Enrollment, reads int64, stuck bool) bool {
	return (stuck || j.headroom(owners, j.limit, reads) < reads) && j.headroom(owners, j.terms().highestLimit(), reads) >= reads
}

// readsNeeded is what the rest of the job costs if every card goes to a new reader who answers.
func (j *Job) readsNeeded() int64 {
	if !j.terms().Combine {
		return j.cardReads
	}
	return j.cardReads + int64(j.quorum())*int64(j.terms().Groups-j.failedGroups-j.covered)
}

func (j *Job) short(needed, room int64, which string) *shortage {
	limit := j.terms().highestLimit()
	needed += j.overdueReads()
	missing := ownersFor(max(0, needed-room), limit) + j.terms().readsPerGroup() - 1
	if limit >= j.terms().Groups {
		missing = j.terms().readsPerGroup()
	}
	missing = int(max(1, min(int64(missing), needed)))
	reason := fmt.Sprintf("the job needs %d more reads, and the owners %s have room for %d at no more than %d groups each", needed, which, room, limit)
	if room >= needed {
		reason += ", but have already read the groups that are left"
	}
	return &shortage{Missing: missing, Reason: fmt.Sprintf("%s; %d more owners would be enough", reason, missing)}
}

// anyoneMayDraw reports whether any of the owners may take some card, or could once combines are split.
func (j *Job) anyoneMayDraw(owners []ident.Enrollment) bool {
	return j.inDecks() == 0 || slices.ContainsFunc(j.cardsInReach(), j.takersAmong(owners, j.limit))
}

// cardsInReach leaves out the cards that the next draw will not try. One that fails changes nothing, so they might as well not be there.
func (j *Job) cardsInReach() []ident.Task {
	if j.world.Rules < SecondRules {
		return j.someCards()
	}
	return j.withCards(append(j.groupDeck.InReach(), j.combineDeck.InReach()...))
}

// giveUpHopeless ends the tasks that have failed for every known owner who could try them, as in a very small fleet.
func (j *Job) giveUpHopeless(seen []ident.Enrollment) {
	takers := j.takersAmong(seen, j.terms().highestLimit())
	for _, id := range j.someCards() {
		if tally := count(j.attempts(id)); tally.faults >= hopelessFaults && tally.holding == 0 && !takers(id) {
			j.giveUp(id, tally.failure)
		}
	}
}

// Drawers returns a test of whether an enrollment may take any card of a small deck, as the deck is now.
func (j *Job) Drawers() func(ident.Enrollment) bool {
	cards := j.someCards()
	return func(e ident.Enrollment) bool {
		return !j.Spent(e) && slices.ContainsFunc(cards, func(id ident.Task) bool { return j.mayTake(j.owner(e), id) })
	}
}

func (j *Job) someCards() []ident.Task {
	return j.withCards(append(j.groupDeck.Tasks(deck.SearchLimit), j.combineDeck.Tasks(deck.SearchLimit)...))
}

func (j *Job) withCards(tasks []ident.Task) []ident.Task {
	return slices.DeleteFunc(tasks, func(id ident.Task) bool { return j.task(id).cards == 0 })
}

// takersAmong returns a test of whether any of the owners, which are in order, could work on a task under a limit.
func (j *Job) takersAmong(owners []ident.Enrollment, limit uint32) func(ident.Task) bool {
	// A group and its combine cannot have more readers than this, so one more owner with room settles the matter.
	const enough = 2*MaxReaders + 1
	var roomy []ident.Enrollment
	for _, owner := range owners {
		if j.room(owner, limit) > 0 {
			if roomy = append(roomy, owner); len(roomy) == enough {
				break
			}
		}
	}
	return func(id ident.Task) bool {
		splittable := j.cost(id) > 1 && j.task(id).verdict == open
		for _, owner := range roomy {
			if j.attemptOf(owner, id) == nil && (splittable || j.cost(id) <= j.room(owner, limit) && !j.crosses(owner, id)) {
				return true
			}
		}
		return slices.ContainsFunc(j.attempts(id), func(a attempt) bool {
			owner := j.owner(a.enrollment())
			_, present := slices.BinarySearch(owners, owner)
			return present && a.retakable() && !j.overCap(owner)
		})
	}
}
