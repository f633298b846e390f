package agent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

const (
	// strandedAfter is how long a machine waits on one shard for work before it offers itself to the others.
	strandedAfter = 2 * time.Second
	// forgetPaceAfter is the time without work after which the next tasks are probably another job's.
	forgetPaceAfter = 2 * time.Second
)

// A need is the work that a machine would take now.
type need struct {
	// want counts all of it, and idle the part that would start at once.
	want, idle int
	// low is set when the queue will run dry unless it is topped up now.
	low bool
}

func (a *Agent) willing() bool { return a.wish == "" && !a.suspended && !a.unfit }

func (a *Agent) need(now moment) need {
	if !a.willing() || a.tally[deferred] > 0 {
		return need{}
	}
	held := a.busy + a.tally.queued()
	if held == 0 && a.tally[missing] == 0 && now-a.workedAt > forgetPaceAfter+2*a.pace.roundTrip {
		a.pace.task, a.pace.record = 0, 0
	}
	cores := a.usableCores(held)
	most, low := a.pace.ahead(cores)
	want := max(0, min(cores+most-held, a.pace.downloadable()-a.tally[awaited], exchange.MaxGrants))
	return need{want: want, idle: max(0, min(want, cores-held)), low: want > 0 && held-cores <= low && !a.pace.soonDone(held, cores)}
}

// usableCores is how many tasks like the last fit in memory at once.
func (a *Agent) usableCores(held int) int {
	if held == 0 && a.pace.task == 0 {
		return a.config.Cores
	}
	return int(max(1, min(int64(a.config.Cores), a.config.Memory/max(a.taskBytes, 1))))
}

// seekWork asks a shard for work when the machine needs it or has a report to send there anyway.
// With an idle core and no shard to ask, it waits for a turn.
func (a *Agent) seekWork(n need, now moment) {
	link := a.link
	for _, l := range a.lanes {
		if l.called && !l.open {
			a.answerCall(l, n, now)
		}
	}
	if n.want == 0 {
		link.next = 0
		return
	}
	invited := link.next != 0
	if !invited && a.asking(now) {
		return
	}
	l := a.laneToAsk()
	if l != nil && l.open && !l.stranded(now) {
		return // its answer comes first
	}
	unparked := n.idle > 0 && !link.parked
	switch {
	case l != nil && !l.open && a.roomAt(l) > 0:
		// A shard that dealt less than was wanted is asked for more only with results, so the machine never polls.
		topUp := n.low && n.idle == 0 && (a.dealt == inFull || l.tally[finished] >= max(1, a.tally.queued()))
		if invited || unparked || topUp || a.reportDue(l, now) {
			link.next, link.parked = 0, false
			a.send(l, n, now)
		}
	case invited: // to park again now would only bring the same turn back
		link.next, link.parked = 0, n.idle > 0
	case unparked:
		link.out, link.parked = wire.KindIdle.Append(link.out), true
	}
}

// laneToAsk is the shard whose turn the machine has, or else the one that dealt to it last, or else one that it has results for.
func (a *Agent) laneToAsk() *lane {
	if a.link.next != 0 {
		return a.lane(a.link.next)
	}
	if a.seat != nil {
		return a.seat
	}
	for _, l := range a.lanes {
		if l.tally[finished] > 0 && !l.open {
			return l
		}
	}
	return nil
}

func (a *Agent) asking(now moment) bool {
	return slices.ContainsFunc(a.lanes, func(l *lane) bool { return l.open && l.request.Asks && !l.stranded(now) })
}

// roomAt is how many more tasks the next request to a shard may ask for. A shard whose input is failing gets no asks,
// or the machine would be charged for one task after another. The shard itself holds back a job that the store refuses, so its other jobs go on.
func (a *Agent) roomAt(l *lane) int {
	if l.tally[missing] >= a.config.Cores && slices.ContainsFunc(l.tasks, func(t *task) bool { return t.stage == missing && !t.refused }) {
		return 0
	}
	return exchange.MaxHeld - len(l.tasks) + min(l.tally[finished], exchange.MaxGrants)
}

// answerCall asks a shard that has chosen this machine's owner for a retry or a combine, however busy the machine is.
func (a *Agent) answerCall(l *lane, n need, now moment) {
	if a.willing() && a.roomAt(l) > 0 {
		if a.asking(now) {
			n = need{} // the other shard is filling the idle cores
		}
		if n.want = max(n.want, 1); n.idle > 0 {
			a.link.parked = false
		}
		a.send(l, n, now)
	}
	l.called = false
}

// A deal is how a shard met an ask.
type deal uint8

const (
	inFull deal = iota
	// short deals left no core idle, and rationed ones did.
	short
	rationed
)

// noteDealt learns from the answer to an ask where to ask next, and how soon.
func (a *Agent) noteDealt(l *lane, granted int, bounced bool) {
	if l.request.Called && !l.request.Idle {
		return
	}
	if a.seat = l; granted == 0 {
		a.seat = nil
	}
	switch {
	case bounced: // Only a shard can say whether a job is near its end, so this makes no machine gather its results.
		a.dealt = max(a.dealt, short)
	case granted < int(l.asked.Idle):
		a.dealt = rationed
	case granted < int(l.asked.Want):
		a.dealt = short
	default:
		a.dealt = inFull
	}
}
