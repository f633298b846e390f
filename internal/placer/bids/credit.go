package bids

import (
	"time"

	"capline/internal/proto/exchange"
)

const (
	// A delivery is prompt if it takes less than twice what one takes with no queue, and slack. That leaves room for a round
	// at the shard and one between placers, and for enough of a queue to keep a server busy that runs in fits and starts.
	slack = 600 * time.Millisecond
	// leastOverdraft is how far past the credit machines at work may go in any case.
	leastOverdraft = 1.5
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
	// tasks is the limit for machines that wait, and overdraft the higher one for those that are at work.
	tasks, overdraft float64
	spent            int
	// crowdedUntil is set when lateness cuts a credit that was in use.
	crowdedUntil Moment
}

func newCredit() credit { return credit{tasks: firstCredit, overdraft: leastOverdraft * firstCredit} }

// left lets one bid through at the least, since only a delivery can show that the trouble is over.
func (c *credit) left() bool { return float64(c.spent) < c.tasks }

func (c *credit) overdraftLeft() bool { return float64(c.spent) < c.overdraft }

// judge takes the time of a delivery whose tasks still count as spent.
func (c *credit) judge(tasks int, took, prompt, grace time.Duration, now Moment) {
	if took > prompt && c.uses(c.tasks) {
		c.crowdedUntil = now + crowdedFor
	}
	c.tasks = c.moved(c.tasks, tasks, took, prompt)
	c.overdraft = max(c.moved(c.overdraft, tasks, took, prompt+grace), leastOverdraft*c.tasks)
}

func (c *credit) uses(limit float64) bool { return float64(2*c.spent) >= limit }

func (c *credit) moved(limit float64, tasks int, took, prompt time.Duration) float64 {
	gain := max(1-float64(took)/float64(prompt), -0.5)
	if gain >= 0 && !c.uses(limit) {
		return limit
	}
	return max(1, limit+float64(tasks)*(gain+steadyGain/max(limit, 4*steadyGain)))
}

// A baseline is the time of a delivery that meets no queue. One serves all shards, or each would take the others' queue for distance.
type baseline struct{ least time.Duration }

// prompt learns from a delivery, and returns the time within which one is prompt. The baseline rises only by deliveries
// that went nearly alone, as they do once lateness has taken all credit. So a queue that never drains cannot pass for a far store.
func (b *baseline) prompt(took time.Duration, alone bool) time.Duration {
	if took < b.least {
		b.least -= (b.least - took) / 16
	} else if alone {
		b.least += min(took-b.least, slack) / 8
	}
	return 2*b.least + slack
}
