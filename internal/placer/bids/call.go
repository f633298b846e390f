package bids

import (
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// An enrollment's machines are offered one after another. Once all have been, the gap doubles between these.
const shortestCallGap, longestCallGap = 5 * TickEvery, 2 * time.Second

// A household is the connected machines of one enrollment.
type household struct {
	enrollment ident.Enrollment
	members    []*Bidder
	// next is where the search for a machine to answer a call goes on.
	next int
	// calls is indexed by shard.
	calls []*call
}

// A call paces the offering of the bids of one enrollment that a shard has chosen for a task.
type call struct {
	home *household
	// listed is set only within setCalls.
	listed bool
	// stuck is set from when no machine could answer until one's bid changes.
	stuck bool
	callPace
}

type callPace struct {
	due Moment
	gap time.Duration
	// made counts the offers since one was dealt to.
	made int
	// out is the machine whose bid was offered last.
	out *Bidder
}

// setCalls keeps only the calls of enrollments that have a machine here, which are few of them.
func (k *Book) setCalls(at *table) {
	for _, enrollment := range at.offer.Called {
		home := k.households[enrollment]
		if home == nil {
			continue
		}
		slot := grow(&home.calls, at.id)
		if *slot == nil {
			*slot = &call{home: home}
			at.calls = append(at.calls, *slot)
		}
		(*slot).listed = true
	}
	at.calls = slices.DeleteFunc(at.calls, func(c *call) (ended bool) {
		ended, c.listed = !c.listed, false
		if ended {
			c.home.calls[at.id] = nil
		}
		return ended
	})
}

// call offers a bid of each called enrollment. It needs no credit, since a call follows from work that is finished,
// and a winner who was kept waiting would be passed over.
func (k *Book) call(at *table, now Moment) {
	for _, c := range at.calls {
		home := c.home
		if c.stuck || c.due > now || c.out != nil && c.out.out == at {
			continue
		}
		b := home.toCall(at, c.made == 0)
		c.stuck = b == nil
		if c.stuck {
			continue
		}
		c.made++
		if c.made >= len(home.members) {
			c.gap = min(max(2*c.gap, shortestCallGap), longestCallGap)
		}
		c.out, c.due = b, now+c.gap
		b.Holder.Forward(k.offer(b, at, true, now))
	}
}

// toCall returns the next machine whose bid can be offered, and at the first try one with an idle core if there is any.
// If all bids are used up, it tells a machine to bid again.
func (h *household) toCall(at *table, idleFirst bool) (chosen *Bidder) {
	hope := false
	for i := range h.members {
		b := h.members[(h.next+i)%len(h.members)]
		hope = hope || b.hasRoom()
		if !b.hasRoom() || !b.freeFor(at) {
			continue
		}
		if idle := b.taken < b.idle; chosen == nil || idle {
			if chosen = b; idle || !idleFirst {
				break
			}
		}
	}
	if chosen != nil {
		h.next = chosen.position + 1
	}
	for i := 0; !hope && i < len(h.members); i++ {
		if b := h.members[i]; b.standing && !b.told {
			b.bidAgain()
			break
		}
	}
	return chosen
}

// stir follows whatever may let one of its machines answer a call. A bidder that has not joined has a nil household.
func (h *household) stir() {
	if h == nil {
		return
	}
	for _, c := range h.calls {
		if c != nil {
			c.stuck = false
		}
	}
}

// answered starts an enrollment's calls afresh, for any further task. It leaves time for the offer to drop the enrollment.
func (h *household) answered(at *table, now Moment) {
	if int(at.id) < len(h.calls) && h.calls[at.id] != nil {
		h.calls[at.id].callPace = callPace{due: now + 2*TickEvery}
	}
}
