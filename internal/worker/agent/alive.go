package agent

import (
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/base/build"
	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
	"capline/internal/worker/loop"
)

// Slow is not dead. A machine that waits pings ever less often, and leaves only a placer that does not answer those,
// or for one that says that it would do better.
const (
	// A placer that owes an answer is pinged once it has been silent for probeWhenOwed, and again each time that the wait has doubled.
	probeWhenOwed = 3 * time.Second / 2
	// idleWaitsPerQuiet is for a machine with nothing at stake, which may not have heard yet that its placer is crowded.
	idleWaitsPerQuiet = 4
	// longestUnheard is well within the time after which a placer hangs up on a machine that sends nothing.
	longestUnheard = exchange.BeatEvery
	// Others are tried once a placer has said for so long that it is cut off. The time doubles between these.
	shortestStay, longestStay = 200 * time.Millisecond, 30 * time.Second
	// answerPatiences bounds how long a lively placer may sit on a letter, in case it alone cannot reach that leader.
	answerPatiences = 4
	// storeGrace is further time for records. A machine that is still here has found no placer whose store does better,
	// and starting over would add to the load.
	storeGrace = 30 * time.Second
	// overslept is how late an alarm must be to show that the machine was suspended, or starved of processor time.
	overslept = 500 * time.Millisecond
)

// keepAlive pings, and doubts a placer that is silent or useless. It returns when it is next due, and whether a heartbeat is due now.
func (a *Agent) keepAlive(n need, now moment) (due moment, beat bool) {
	l := a.link
	if now-l.alarmAt > overslept {
		a.restartWaits(now)
	}
	if due = never; l.beat == nil && a.beats() {
		if beat = a.beatsBy(now); !beat {
			due = l.beatAt
		}
	}
	if n.idle == 0 || !l.crowded {
		l.dealtAt = now
	}
	owedSince := a.owedSince()
	probeAt := min(l.quietSince+a.probeAfter(n, owedSince), l.wroteAt+longestUnheard)
	if l.pingedAt == 0 && now >= probeAt && !beat {
		// A heartbeat that would soon be due shows as much as a ping.
		if beat = owedSince == never && due < now+l.beatEvery()/3; !beat {
			l.out, l.pingedAt = wire.KindPing.Append(l.out), now
		}
	}
	switch {
	case beat && l.pingedAt == 0:
		probeAt = now + a.lenient(probeWhenOwed)
	case l.pingedAt != 0:
		probeAt = l.pingedAt + a.lenient(l.patience)
	}
	switch {
	case l.pingedAt != 0 && now >= probeAt:
		probeAt = l.distrust(errSilent, now)
	case now >= l.leaveAt:
		due = min(due, l.distrust(errCutOff, now))
	case now-owedSince >= answerPatiences*l.patience && !l.crowded:
		due = min(due, l.distrust(errCrowded, now))
	default:
		l.doubt, due = nil, min(due, l.leaveAt)
	}
	a.considerMoving(now, owedSince)
	if l.doubt != nil && !l.scouting {
		due = min(due, l.escape.notBefore)
	}
	if l.rank != 0 && now < l.home.notBefore { // A placer that was crowded for a moment has put the next probe a minute off.
		due = min(due, l.home.notBefore)
	}
	return min(due, probeAt), beat
}

// probeAfter is how long the placer may be silent before it is pinged.
func (a *Agent) probeAfter(n need, owedSince moment) time.Duration {
	switch l := a.link; {
	case owedSince != never:
		return min(max(a.lenient(probeWhenOwed), l.quietSince-owedSince), l.quiet)
	case n.idle == 0 && a.runner.Started() > 0: // its next report will tell
		return wire.MostQuiet
	}
	return a.link.quiet
}

// lenient lengthens a wait for the placer if that is crowded, or the machine has nothing at stake.
// The wait grows with the placer's machines, whose pings and tries elsewhere would otherwise take all the time of one that is late.
func (a *Agent) lenient(wait time.Duration) time.Duration {
	switch l := a.link; {
	case l.crowded:
		return max(2*wait, l.quiet/wire.WaitsPerQuiet)
	case a.tally.owed() == 0:
		return max(wait, min(l.quiet/idleWaitsPerQuiet, wire.MostQuiet/wire.WaitsPerQuiet))
	}
	return wait
}

// beats is false for a machine that is paused or unfit, so that jobs do not count on it.
func (a *Agent) beats() bool {
	return !a.paused && !a.runner.Unfit() || !a.link.online
}

// beatsBy reports whether a heartbeat is due by some time. The first beside a bid is due at once, since plans go by that.
func (a *Agent) beatsBy(t moment) bool {
	return t >= a.link.beatAt || a.link.bid.standing && !a.beatWithBid
}

// beatEvery follows the placer's wish for quiet, which grows with the fleet, as the directory's load would.
func (l *link) beatEvery() time.Duration { return min(3*l.quiet, exchange.BeatEvery) }

// nextBeatGap starts each period at a random phase. Machines that connected together, as after a power cut,
// would otherwise beat together for a long time, and take all of a starved placer's time while they did.
func (l *link) nextBeatGap() time.Duration {
	every := l.beatEvery()
	if every < 2*l.beatsSpread {
		return every - rand.N(every/16)
	}
	l.beatsSpread = every
	return every - rand.N(every)
}

// distrust notes why the placer seems useless, and returns when it will be given up.
func (l *link) distrust(why error, now moment) moment {
	if l.doubt == nil {
		l.giveUpAt = now + loop.Jitter(longestDoubt)
		if now-l.escape.notBefore > longestDoubt {
			l.escape.tries = 0 // the last trouble is long past
		}
	}
	l.doubt = why
	if now >= l.giveUpAt {
		l.fail(why)
	}
	return l.giveUpAt
}

// restartWaits follows a time in which this process did not run, which is no fault of the placer's.
func (a *Agent) restartWaits(now moment) {
	l := a.link
	l.pingedAt, l.alarmAt = 0, never
	if l.beat != nil {
		l.beatAt = now
	}
	l.inputAt = now
}

// owedSince is when the placer was sent the oldest letter that it has not answered in full, or never.
// While input keeps coming, the placer is not late: its answers are behind that input.
func (a *Agent) owedSince() moment {
	l, since := a.link, never
	if l.beat != nil {
		since = l.beatAt
	}
	for _, lane := range a.lanes {
		if lane.open {
			since = min(since, lane.sentAt)
		}
	}
	if a.awaitsInput() {
		since = min(since, l.inputAt+storeGrace)
	}
	return max(since, l.inputAt)
}

func (a *Agent) sealBeat(now moment) wire.Letter {
	l := a.link
	beat := exchange.Beat{Token: a.beatToken, Instance: a.instance, Placers: a.identity.Placers.Digest(), Version: build.Version(), Watermark: a.identity.EarlierWatermark}
	beat.Latest, beat.Interims, beat.Unsure = a.identity.latestWatermark(), a.identity.EarlierInterims, a.identity.Unsure
	if a.config.GPU != nil {
		beat.GPU = a.config.GPU()
	}
	l.beat, l.beatAt = a.channel.SealRequest(nil, 0, beat.Append(nil)), now
	return wire.Letter{Sealed: l.beat}
}

func (a *Agent) handleBeatReply(answer *wire.Answer, now moment) error {
	l := a.link
	if l.beat == nil {
		return errMalformed
	}
	plaintext, err := a.channel.OpenReply(nil, keys.ReceiptOf(l.beat), answer.Sealed)
	if err != nil {
		return err
	}
	var reply exchange.BeatReply
	if err := reply.Decode(plaintext); err != nil {
		return err
	}
	if now-l.beatAt < leastPatience/4 { // the overload has passed
		l.patience = max(leastPatience, l.patience/2)
	}
	l.beat, l.beatAt, a.beatToken = nil, now, reply.Token
	if !reply.Again {
		l.beatAt += l.nextBeatGap()
		a.noteOnline()
	}
	l.bid.stale = l.bid.stale || now-l.datedAt > redateAfter
	a.date, l.dated, l.datedAt = reply.Date, true, now
	a.learnPlacers(&reply, now)
	a.keepWatermark(reply.Watermark)
	a.noteSettled(reply.Settled)
	a.lanes = slices.DeleteFunc(a.lanes, func(l *lane) bool { return reply.Abandoned.Has(l.shard) && len(l.tasks) == 0 })
	a.fetcher.SetMirrors(reply.Mirrors)
	if reply.Bar == exchange.Revoked {
		a.finish(ErrRevoked)
	}
	if suspended := reply.Bar == exchange.Suspended; suspended != a.suspended {
		a.log.Info("the operator has changed this machine's standing", "suspended", suspended)
		a.suspended = suspended
	}
	return nil
}

func (a *Agent) noteOnline() {
	if !a.link.online {
		a.link.online = true
		a.log.Info("connected", "placer", a.link.address)
		call(a.config.Hooks.Online)
	}
	a.troubles, a.link.stay, a.shutOut, a.stats.Outdated = 0, shortestStay, false, false
}
