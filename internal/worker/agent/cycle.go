package agent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
)

// A lane is the agent's dealings with one shard: at most one hand, and at most one open request.
// Lanes are independent, so a shard with no leader holds up no other.
type lane struct {
	shard ident.Shard
	// spent is the highest number that the shard is known to have seen.
	spent uint64
	// unsearched is set until the shard has said whether an earlier run left a hand open.
	unsearched bool
	hand       *hand

	// While open, request is repeated byte for byte on every new connection. asked is its plaintext.
	open    bool
	request wire.Request
	asked   exchange.Request
	askedAt time.Time
	// progressAt is when the request was last sent, or part of its answer last came.
	progressAt moment
}

func (a *Agent) lane(shard ident.Shard) *lane {
	l := a.findLane(shard)
	if l == nil {
		l = &lane{shard: shard}
		a.lanes = append(a.lanes, l)
	}
	return l
}

func (a *Agent) findLane(shard ident.Shard) *lane {
	for _, l := range a.lanes {
		if l.shard == shard {
			return l
		}
	}
	return nil
}

// advance does whatever the agent's state calls for. Every event ends with it, under the lock,
// so no event needs to know what another has left undone.
func (a *Agent) advance(now moment) {
	if a.ctx == nil || a.ctx.Err() != nil {
		return
	}
	a.startWork()
	if (a.wish == Draining || a.wish == Leaving) && !slices.ContainsFunc(a.lanes, (*lane).owesReport) {
		a.finish(errDone)
		return
	}
	if a.link == nil || a.link.failure != nil {
		return
	}
	due := never
	for _, l := range a.lanes {
		due = min(due, a.tend(l, now))
	}
	a.seekWork(now)
	due = min(due, a.keepAlive(now))
	a.seekWork(now)
	a.flush(due, now)
}

func (l *lane) owesReport() bool { return l.open || l.hand != nil }

// tend sends what a lane has to send without asking for a turn, and returns when it next will have.
func (a *Agent) tend(l *lane, now moment) (due moment) {
	switch h := l.hand; {
	case l.open:
	case h != nil && h.stage == finished:
		l.asked.Job, l.asked.Reports, l.hand = h.job, h.reports(l.asked.Reports[:0]), nil
		l.asked.WorkedMicros = uint64(h.worked.Microseconds())
		if a.config.Hooks.Reporting != nil && len(l.asked.Reports) > 0 {
			a.config.Hooks.Reporting(l.asked.Job, l.asked.Reports)
		}
		a.send(l, l.spent+1, a.hungry() && !a.asking(), now)
	case h != nil && h.stage == stalled && now < h.retryAt:
		return h.retryAt
	case h != nil && h.stage == stalled, h == nil && l.unsearched:
		a.send(l, 0, false, now) // a spent number gets the open hand again, with its input
	}
	return never
}

// seekWork takes the turn that the placer has given, or else tells it that the machine is idle.
func (a *Agent) seekWork(now moment) {
	link := a.link
	if !a.hungry() {
		link.next = 0
		return
	}
	if link.next != 0 {
		switch l := a.lane(link.next); {
		case l.open: // its answer comes first
		case l.hand != nil: // stalled. To park again now would only bring the same turn back
			link.next, link.parked = 0, true
		default:
			a.send(l, l.spent+1, true, now)
		}
	} else if !link.parked && !a.asking() {
		link.out, link.parked = wire.KindIdle.Append(link.out), true
	}
}

// hungry reports whether the machine wants work and has none.
func (a *Agent) hungry() bool {
	return a.wish == "" && !a.suspended && a.working == nil &&
		!slices.ContainsFunc(a.lanes, func(l *lane) bool { return l.hand != nil && l.hand.stage < stalled })
}

func (a *Agent) asking() bool {
	return slices.ContainsFunc(a.lanes, func(l *lane) bool { return l.open && l.request.Asks })
}

// send seals the lane's reports, if any, in a new request.
func (a *Agent) send(l *lane, seq uint64, asks bool, now moment) {
	l.asked.Seq, l.asked.Cores, l.asked.Want = seq, uint8(a.config.Cores), 0
	if asks {
		l.asked.Want = exchange.MaxHand
		a.link.next, a.link.parked = 0, false
	}
	plaintext := newScratch()
	defer plaintext.release()
	plaintext.bytes = l.asked.Append(plaintext.bytes)
	l.request = wire.Request{
		Shard: l.shard, Asks: asks,
		// After a hand, even one with nothing to report, the number must be spent or the hand would stay open.
		Bounceable: asks && l.asked.Job == ident.Job{},
		Sealed:     a.channel.SealRequest(nil, l.shard, plaintext.bytes),
	}
	l.open, l.askedAt = true, a.born.Add(now)
	a.transmit(l, now)
}

func (a *Agent) transmit(l *lane, now moment) {
	a.link.out, a.link.quietSince, l.progressAt = l.request.Append(a.link.out), now, now
	if sent := a.config.Hooks.Sent; sent != nil {
		sent(a.link.address, l.request)
	}
}

func (a *Agent) handleAnswer(body []byte, now moment) error {
	var answer wire.Answer
	if err := answer.Decode(body); err != nil {
		return err
	}
	l := a.findLane(answer.Shard)
	switch {
	case answer.Status == wire.Refused:
		return errRefused
	case answer.Shard == 0:
		return a.handleBeatReply(&answer, now)
	case l == nil || !l.open:
		return errMalformed
	case answer.Status != wire.Bounced || !l.request.Bounceable:
		reply, err := a.openReply(l.request.Sealed, answer.Sealed, l.askedAt)
		if err != nil {
			return err
		}
		a.takeReply(l, &reply, now)
	}
	if answer.Next != 0 {
		a.link.next = answer.Next
	} else if l.request.Asks && l.hand == nil && a.link.next == 0 {
		a.link.parked = true
		call(a.config.Hooks.Idle)
	}
	clear(l.asked.Reports)
	l.open, l.request, l.asked = false, wire.Request{}, exchange.Request{Reports: l.asked.Reports[:0]}
	return nil
}

func (a *Agent) openReply(request, sealed []byte, asked time.Time) (reply exchange.Reply, err error) {
	plaintext, err := a.channel.OpenReply(nil, keys.ReceiptOf(request), sealed)
	if err == nil {
		err = reply.Decode(plaintext)
	}
	if granted := a.config.Hooks.Granted; granted != nil && err == nil && len(reply.Grants) > 0 {
		granted(asked, reply.Job, reply.Grants)
	}
	return reply, err
}

func (a *Agent) takeReply(l *lane, reply *exchange.Reply, now moment) {
	if reply.Seq >= l.asked.Seq {
		a.acknowledge(&l.asked)
	} else if len(l.asked.Reports) > 0 && len(reply.Grants) > 0 {
		// The ledger left the number unspent and wants the work again, because the input behind a report was not the
		// customer's. With no grants the job has ended or the shard has paused, and the placer is not to blame.
		a.link.fail(errBadInput)
	}
	earlier := l.hand
	a.link.vouched = true
	if l.spent, l.unsearched, l.hand, l.progressAt = reply.Seq, false, nil, now; len(reply.Grants) > 0 {
		l.hand, a.link.parked = newHand(l.shard, reply, earlier), false
	}
}

func (a *Agent) acknowledge(request *exchange.Request) {
	if len(request.Reports) == 0 {
		return
	}
	a.troubles = 0
	for i := range request.Reports {
		switch report := &request.Reports[i]; {
		case report.Failure == exchange.Disowned:
		case report.Failure != exchange.NoFailure:
			a.stats.Failures++
		case report.Task.IsCombine():
			a.stats.Combines++
		default:
			a.stats.Tasks++
		}
	}
	if acknowledged := a.config.Hooks.Acknowledged; acknowledged != nil {
		acknowledged(request.Job, request.Reports)
	}
}
