package agent

import (
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
)

const (
	// listPatience is how long a machine waits to hear what it holds before it bids all the same.
	listPatience = 2 * time.Second
	// redateAfter is well within the age at which a shard refuses a bid.
	redateAfter = 3 * exchange.BeatEvery / 2
	// forgetPaceAfter is the time without work after which the next tasks are probably another job's.
	forgetPaceAfter = 2 * time.Second
)

// A need is the work that a machine would take now.
type need struct {
	// want counts all of it in tasks, each of which may keep several cores busy, and idle the part that would start at once.
	want, idle int
	// low is set when the queue will run dry unless it is topped up now.
	low bool
}

func (a *Agent) willing() bool { return a.wish == "" && !a.paused && !a.suspended && !a.runner.Unfit() }

func (a *Agent) need(now moment) need {
	if !a.willing() || a.tally[deferred] > 0 || a.isBacklogged() {
		return need{}
	}
	held := a.held()
	if a.tally[missing] == 0 && !a.link.crowded && (machine{a}).IdleFor(now) > forgetPaceAfter {
		a.pace.task, a.pace.record = 0, 0
	}
	cores := a.usableCores(held)
	most, low := a.pace.ahead(cores, a.link.crowded)
	if a.runner.ChangesModules() {
		most, low = 0, -1
	}
	room := a.runner.Room(cores) - a.tally[awaited]
	want := max(0, min(room+most, a.pace.downloadable()-a.tally[awaited], exchange.MaxGrants))
	return need{want: want, idle: max(0, min(want, room)), low: want > 0 && -room <= low && !a.pace.soonDone(held, cores)}
}

// usableCores is how many tasks like the last fit in memory at once.
func (a *Agent) usableCores(held int) int {
	if held == 0 && a.pace.task == 0 {
		return a.config.Cores
	}
	return a.runner.UsableCores()
}

// A bid is the one that stands on a connection.
type bid struct {
	standing bool
	// want and idle are what is left of it, and answered tells that some of it has been dealt.
	want, idle int
	answered   bool
	// stale is set when the placer asks for another, or the machine can run other things than it said.
	stale  bool
	sentAt moment
	// seen counts the new tasks that have come on the connection.
	seen uint32
}

func (b *bid) take(tasks int) {
	b.want, b.idle, b.answered, b.seen = max(0, b.want-tasks), max(0, b.idle-tasks), true, b.seen+uint32(tasks)
}

// rebid follows a change in what the machine can run.
func (a *Agent) rebid() {
	if a.link != nil {
		a.link.bid.stale = true
	}
}

// bidsFrom is when the machine may bid. It needs a date, and should know what it holds.
func (a *Agent) bidsFrom() (from moment) {
	if !a.willing() || !a.link.dated {
		return never
	}
	for _, l := range a.lanes {
		if l.unlisted && l.unlistedAt != 0 {
			from = max(from, l.unlistedAt+listPatience)
		}
	}
	return from
}

// bidDue is when a new bid is worth a request of its own. While one stands for an idle core another would gain nothing,
// so a machine that waits is silent, however long that takes.
func (a *Agent) bidDue(n need, now moment) moment {
	b, from := &a.link.bid, a.bidsFrom()
	switch {
	case from == never && b.standing:
		return now
	case from > now || !b.standing || b.stale:
		return from
	case n.want == 0 && b.want > 0 && a.tally[missing]+a.tally[deferred] > 0:
		return now
	case a.link.crowded && 2*n.idle < a.config.Cores: // The servers are short, not cores, so a request should carry all that it can.
	case a.link.crowded && b.want > 0 && !b.answered && a.tally[finished] > 0: // Its bid is in line, and its results will bring the next.
	case n.idle > 0 && b.idle == 0 && b.want > 0 && !b.answered:
		return b.sentAt + 2*a.pace.roundTrip // The deal may be on its way. If not, the shards give it nothing to hold ahead.
	case n.idle > 0 && b.idle == 0:
		return now
	// A machine that was dealt less than it wanted asks for more only with results, so it never polls.
	case n.low && n.idle == 0 && (b.want == 0 || b.answered && a.tally[finished] >= max(1, a.queued())):
		return now
	}
	return never
}

// sealBid returns a bid under the machine's present number, or none if it may not bid.
func (a *Agent) sealBid(n need, now moment) wire.Bid {
	b := &a.link.bid
	*b = (bid{seen: b.seen, sentAt: now})
	if a.bidsFrom() > now {
		return wire.Bid{Seen: b.seen}
	}
	b.standing, b.want, b.idle = true, n.want, n.idle
	asked := a.newRequest(a.number)
	asked.Want, asked.Idle, asked.Date = uint8(n.want), uint8(n.idle), a.date
	asked.Shun(a.shunned, uint32(a.number))
	asked.Drained = a.tally.owed() == a.tally[reported]
	a.number += uint64(n.want) + exchange.UrgentRoom
	sealed := a.seal(wire.AnyShard, &asked)
	a.link.bids.note(sealed, a.loop.Born.Add(now))
	return wire.Bid{Want: asked.Want, Idle: asked.Idle, Cores: uint8(asked.Cores), Seen: b.seen, Sealed: sealed}
}

// receiptOf returns the receipt that an answer to a bid starts with, and the reply.
func receiptOf(sealed []byte) (receipt keys.Receipt, reply []byte) {
	reply = sealed[copy(receipt[:], sealed):]
	return receipt, reply
}
