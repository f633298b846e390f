package job

import (
	"capline/internal/migrate/deck"
	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

const (
	// handReads stops a hand from growing once its combines cover this many groups, which bounds the reply.
	handReads = 4 * exchange.MaxFanIn
	// handBytes is about the most input in a hand of more than one group.
	handBytes = 2 << 20
)

// Deal draws up to n cards for an enrollment, charges its owner, and appends them to hand.
func (j *Job) Deal(e ident.Enrollment, hand []ident.Task, n int) []ident.Task {
	if j.Cards() == 0 || j.Spent(e) {
		return hand
	}
	owner := j.owner(e)
	may := func(id ident.Task) bool { return j.mayTake(owner, id) }
	n = min(n, max(1, int(handBytes*uint64(j.terms().Groups)/max(1, j.order.InputBytes))))
	for dealt, reads := 0, uint32(0); dealt < n && reads < handReads; dealt++ {
		first, second := j.decksFor(owner)
		id, ok := first.Draw(may)
		if !ok {
			id, ok = second.Draw(may)
		}
		if !ok {
			if dealt == 0 {
				j.noteRefusal(j.room(owner, j.limit))
			}
			break
		}
		j.take(e, id)
		hand, reads = append(hand, id), reads+j.cost(id)
	}
	return hand
}

// decksFor orders the decks for an owner. Combines cost much budget and little time, so they go first to
// owners who are using their budget more slowly than the job is being dealt. The others keep theirs for groups.
func (j *Job) decksFor(owner ident.Enrollment) (first, second *deck.Deck) {
	all := uint64(j.terms().Groups) * uint64(j.quorum())
	dealt := all - min(all, uint64(j.groupDeck.Len()))
	if uint64(j.account(owner).reads()+j.fanIn)*all <= uint64(j.limit)*dealt {
		return j.combineDeck, j.groupDeck
	}
	return j.groupDeck, j.combineDeck
}

// mayTake is the rule of the draw, for an owner who is not over the cap.
func (j *Job) mayTake(owner ident.Enrollment, id ident.Task) bool {
	if a := j.attemptOf(owner, id); a != nil {
		return a.retakable()
	}
	return j.cost(id) <= j.room(owner, j.limit) && !j.crosses(owner, id)
}

func (j *Job) take(e ident.Enrollment, id ident.Task) {
	owner, cost := j.owner(e), j.cost(id)
	if a := j.attemptOf(owner, id); a != nil {
		if a.stage() == failed {
			a.word |= lastChance
		}
		a.word &^= handedOver
		a.setStage(holding)
		j.unanswered -= int64(cost)
	} else {
		j.charge(owner, cost)
		j.addAttempt(id, newAttempt(e))
	}
	j.task(id).cards--
	j.cardReads -= int64(cost)
	j.grants++
	j.lastDealt = j.world.Now
	if id.IsCombine() {
		j.combineDraws++
	}
	j.noteAttempt(transcript.Draw, e, id, 0)
}

// Holds reports whether an enrollment that was dealt the task may have its keys again, and still has reason to.
func (j *Job) Holds(e ident.Enrollment, id ident.Task) bool {
	owner := j.owner(e)
	if j.Ended() || j.overCap(owner) || !j.peek(id).verdict.needsWork() {
		return false
	}
	a := j.attemptOf(owner, id)
	return a != nil && a.awaited()
}
