package placer

import (
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// A machine that takes work beats every three of the silences that it is asked to keep, so its bid lapses after lapseQuiets.
	lapseQuiets = 4
	// The silence grows with the machines, so looking at all of them sweepsPerQuiet times in one costs about the same however many they are.
	sweepsPerQuiet = 5
)

// A sweeper finds the machines that seem frozen or unplugged. The switchboard's lock guards it.
type sweeper struct {
	// stalledAt is when the placer last found that it had not been running. Silence until then shows nothing.
	stalledAt, sweptAt bids.Moment
}

func (s *session) noteHeard(now bids.Moment) { s.heardAt, s.quietWhenHeard = now, s.notice.Quiet }

// sweep ends the bids of silent machines, since whatever is dealt to them is charged for good. One that is there after all loses only a round trip.
func (w *sweeper) sweep(sessions *sessionSet, routes *router, now bids.Moment) {
	if now-w.sweptAt < sessions.notice.Quiet/sweepsPerQuiet {
		return
	}
	w.sweptAt = now
	for s := range sessions.all {
		if now-max(s.heardAt, w.stalledAt) <= lapseAfter(max(s.quietWhenHeard, s.notice.Quiet, sessions.noticeFor(s).Quiet)) {
			continue
		}
		s.bidder.Lapse()
		if s.missedAt <= s.heardAt && !s.elsewhere {
			s.missedAt = now
			reportSilence(s, sessions, routes, now)
		}
	}
}

// reportSilence tells the shards for which a machine works, since they may have given it quiet. If it wakes, it finds that it must write to them.
func reportSilence(s *session, sessions *sessionSet, routes *router, now bids.Moment) {
	for shard := ident.Shard(1); int(shard) < len(routes.routes) && s.proven.Load(); shard++ {
		if s.bidder.DealsWith(shard) {
			s.placer.counters.missed.Add(1)
			routes.tell(shard, &wire.Gone{Shard: shard, Machine: s.hello.Machine, Enrollment: s.hello.Enrollment, SilentFor: now - s.heardAt})
			sessions.tell(s, &wire.Speak{Shard: shard, Now: true})
		}
	}
}

// lapseAfter leaves time for a sweep within silenceLimit. A connection can outlast that, if its last request waited to be read.
func lapseAfter(quiet time.Duration) time.Duration {
	return min(lapseQuiets*quiet, silenceLimit-quiet/sweepsPerQuiet)
}
