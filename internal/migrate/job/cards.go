package job

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"capline/internal/migrate/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// longestWait bounds how long a new card stays out of the deck.
const longestWait = 100 * time.Millisecond

// A task that has gone wrong with leastTrouble more readers is given a respite, which grows between these.
const (
	leastTrouble                    = 2
	shortestRespite, longestRespite = 2 * time.Second, time.Minute
)

// cards is the work that is yet to be dealt.
type cards struct {
	groupDeck, combineDeck *deck.Deck
	// waiting cards go into their decks at releaseAt, a moment that no machine can predict. Otherwise an owner could
	// add a card to an empty deck with a report, and have an accomplice's request arrive right behind it.
	waiting   []ident.Task
	releaseAt time.Duration
	// cardReads is what dealing every card, waiting or not, to a new reader would cost.
	cardReads int64
	// lastDealt is the last time that a card was drawn, or that there was none to draw.
	lastDealt time.Duration
	// lastRedealt is the last time that a group got a card beyond its first ones.
	lastRedealt time.Duration
	// troubledAt is the last time that a task needed a card after an extra reader had already tried it.
	troubledAt time.Duration
	// trouble is how many more such readers that task had.
	trouble uint8
	// putBack lists tasks that got a card when they had a reader already, the last of them at putBackAt. Some have none now.
	putBack   []ident.Task
	putBackAt time.Duration
}

func (c *cards) deckOf(id ident.Task) *deck.Deck {
	if id.IsCombine() {
		return c.combineDeck
	}
	return c.groupDeck
}

func (c *cards) inDecks() int { return c.groupDeck.Len() + c.combineDeck.Len() }

// Cards is how many cards may be dealt now.
func (j *Job) Cards() int {
	if !j.Dealing() {
		return 0
	}
	return j.inDecks()
}

// Undealt is how long the job has had cards and dealt none.
func (j *Job) Undealt() time.Duration { return j.world.Now - j.lastDealt }

// Redealing reports whether a group has lately been put back in the deck.
func (j *Job) Redealing() bool { return j.lastRedealt > 0 && j.world.Now-j.lastRedealt < time.Second }

// Troubled reports whether a task has lately gone wrong more than once, in a deck so small that whoever asks may well draw it.
// Lately doubles each time that the task goes wrong again.
func (j *Job) Troubled(lately time.Duration) bool {
	return j.troubledAt > 0 && j.world.Now-j.troubledAt < max(lately, min(lately<<j.trouble, LostAfter)) && j.inDecks() <= deck.SearchLimit
}

func (j *Job) noteTrouble(trouble uint8) {
	if j.world.Rules >= ThirdRules && j.troubledAt >= j.putBackAt {
		trouble = max(trouble, j.trouble) // their cards go back together
	}
	j.troubledAt, j.trouble = j.world.Now, trouble
}

// Respite is how long a task that keeps going wrong should be spared further readers. It doubles with each.
// Machines that fail or lie ask far more often than those that work, and would otherwise use up its readers in seconds.
func (j *Job) Respite() time.Duration {
	if j.world.Rules < ThirdRules || j.trouble < leastTrouble {
		return 0
	}
	return min(longestRespite, shortestRespite<<min(j.trouble-leastTrouble, 8))
}

// Contested reports whether a small deck holds a card that was put back for a task, and when the last one was.
func (j *Job) Contested() (time.Duration, bool) {
	return j.putBackAt, len(j.putBack) > 0 && j.inDecks() <= deck.SearchLimit
}

// setCards adds or withdraws cards until the task has so many.
func (j *Job) setCards(id ident.Task, want int) {
	t := j.task(id)
	j.cardReads += int64(want-int(t.cards)) * int64(j.cost(id))
	for ; int(t.cards) < want; t.cards++ {
		if len(j.waiting) == 0 {
			j.releaseAt = j.world.Now + j.secretWait()
		}
		j.waiting = append(j.waiting, id)
	}
	for ; int(t.cards) > want; t.cards-- {
		if at := slices.Index(j.waiting, id); at >= 0 {
			j.waiting = slices.Delete(j.waiting, at, at+1)
		} else {
			j.deckOf(id).Withdraw(id)
			j.note(transcript.Event{Kind: transcript.Withdraw, Task: id})
		}
	}
}

func (j *Job) secretWait() time.Duration {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(j.order.Seed[:], uint64(j.world.Now)))
	return time.Duration(binary.BigEndian.Uint64(sum[:]) % uint64(longestWait))
}

func (j *Job) releaseCards(withhold bool) {
	if j.inDecks() == 0 {
		j.lastDealt = j.world.Now
	}
	for len(j.putBack) > 0 && j.task(j.putBack[len(j.putBack)-1]).cards == 0 {
		j.putBack = j.putBack[:len(j.putBack)-1]
	}
	// A large deck keeps the fleet busy meanwhile. It does not hide a troubled combine, since those have a deck of their own.
	withhold = withhold || j.inDecks() > deck.SearchLimit && j.troubledAt >= j.putBackAt && j.world.Now < j.putBackAt+j.Respite()
	if withhold || j.world.Now < j.releaseAt {
		return
	}
	if j.world.Rules >= ThirdRules && len(j.waiting) > 0 && j.inDecks() == 0 && j.troubledAt < j.putBackAt {
		j.trouble = 0 // the troubled tasks have been dealt, and these need no respite
	}
	for _, id := range j.waiting {
		j.deckOf(id).Add(id)
		j.note(transcript.Event{Kind: transcript.AddCard, Task: id})
		if j.task(id).count > 0 {
			j.putBack, j.putBackAt = append(j.putBack, id), j.world.Now
		}
		if !id.IsCombine() {
			j.lastRedealt = j.world.Now
		}
	}
	j.waiting = j.waiting[:0]
}
