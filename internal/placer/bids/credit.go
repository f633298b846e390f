package bids

import (
	"time"

	"capline/internal/proto/exchange"
)

const (
	// A delivery is prompt if it takes less than twice what one takes with no queue, and slack. That leaves room for a round
	// at the shard and one between placers, and for enough of a queue to keep a server busy that runs in fits and starts.
	slack = 600 * time.Millisecond
	// Machines at work may overdraw the credit until the tasks on their way are, on average, grace older than prompt.
	grace = 3 * time.Second
	// crowdedFor outlasts the swings of a credit.
	crowdedFor = 10 * time.Second
	// firstCredit is where a shard's credit starts, and steadyGain about what it gains in a round trip however late that is,
	// which evens out the credits of shards that wait for the same placer.
	firstCredit, steadyGain = 4 * exchange.MaxGrants, 8
)

// A credit is how many tasks may be on their way from one shard, between the offer of a bid and the input being in hand.
// That time covers the ledger, the keepers, the store and this placer alike, so whichever is short, less is dealt.
// A charge cannot be refunded, so what is dealt and cannot be delivered spends budget for good.
//
// As in FAST TCP, the credit moves toward what would be delivered just promptly: it doubles in a round trip that takes no time,
// and at most halves in one that is late.
type credit struct {
	tasks float64
	// spent counts the tasks on their way, and offeredAt is the sum of the times at which they were offered.
	// The sum may wrap around, which does not change a difference from it.
	spent     int
	offeredAt Moment
	// crowdedUntil is set when lateness cuts a credit that was in use. It has not run out since crowdedFrom.
	crowdedFrom, crowdedUntil Moment
}

func newCredit() credit { return credit{tasks: firstCredit} }

// spend counts tasks as on their way. A negative count gives them back.
func (c *credit) spend(tasks int, since Moment) {
	c.spent, c.offeredAt = c.spent+tasks, c.offeredAt+Moment(tasks)*since
}

// left lets one bid through at the least, since only a delivery can show that the trouble is over.
func (c *credit) left() bool { return float64(c.spent) < c.tasks }

// overdraftLeft goes by age and not by count. After a stall of a second or two many machines are heard at once, and that is no cause to refuse them.
func (c *credit) overdraftLeft(prompt time.Duration, now Moment) bool {
	return c.left() || Moment(c.spent)*now-c.offeredAt < Moment(c.spent)*(prompt+grace)
}

// crowded is for how long lateness has held the credit down.
func (c *credit) crowded(now Moment) time.Duration {
	if now >= c.crowdedUntil {
		return 0
	}
	return now - c.crowdedFrom
}

// judge takes the time of a delivery whose tasks still count as spent.
func (c *credit) judge(tasks int, took, prompt time.Duration, now Moment) {
	inUse := float64(2*c.spent) >= c.tasks
	if took > prompt && inUse {
		c.crowdedFrom, c.crowdedUntil = now-c.crowded(now), now+crowdedFor
	}
	if took > prompt || inUse {
		gain := max(1-float64(took)/float64(prompt), -0.5)
		c.tasks = max(1, c.tasks+float64(tasks)*(gain+steadyGain/max(c.tasks, 4*steadyGain)))
	}
}

// A baseline is the time of a delivery that meets no queue. One serves all shards, or each would take the others' queue for distance.
type baseline struct{ least time.Duration }

// learn takes the time of a delivery. The baseline rises only by deliveries
// that went nearly alone, as they do once lateness has taken all credit. So a queue that never drains cannot pass for a far store.
func (b *baseline) learn(took time.Duration, alone bool) {
	if took < b.least {
		b.least -= (b.least - took) / 16
	} else if alone {
		b.least += min(took-b.least, slack) / 8
	}
}

// prompt is the time within which a delivery is prompt.
func (b *baseline) prompt() time.Duration { return 2*b.least + slack }
