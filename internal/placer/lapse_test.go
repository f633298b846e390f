package placer

import (
	"testing"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

func TestABidLapsesWithinThreeMinutesButNotBetweenHeartbeats(t *testing.T) {
	for quiet := wire.LeastQuiet; quiet <= wire.MostQuiet; quiet += time.Second {
		if after := lapseAfter(quiet); after+quiet/sweepsPerQuiet > 3*time.Minute || after <= min(3*quiet, exchange.BeatEvery) {
			t.Errorf("at a placer that asks for %v of quiet it takes %v", quiet, after)
		}
	}
}

func TestAShardIsToldOnceOfEachSilenceAndNotOfOneThatWasAskedFor(t *testing.T) {
	l := newSlowLeader(t)
	b := l.board
	s := &session{placer: b.placer, hello: wire.Hello{Machine: 7}}
	s.proven.Store(true)
	b.sessions.all[s] = struct{}{}
	b.book.Settle(&s.bidder, 1, new(bids.Offer), &wire.Verdict{Cores: 1, Sealed: []byte("reply")}, 0)
	expect := func(want uint64, after time.Duration, when string) {
		t.Helper()
		for end := l.now + after; l.now < end; b.sweeper.sweep(&b.sessions, &b.router, l.now) {
			l.now += time.Second
		}
		if told := b.placer.counters.missed.Load(); told != want {
			t.Fatalf("%s, the shard has been told %d times", when, told)
		}
	}
	s.notice = b.sessions.crowdedNotice()
	s.noteHeard(l.now)
	s.notice = b.sessions.notice
	expect(0, 3*b.sessions.crowdedNotice().Quiet, "before a heartbeat that crowding has put off")
	s.noteHeard(l.now)
	expect(0, lapseQuiets*wire.LeastQuiet, "just before a silence is too long")
	expect(1, time.Second, "just after")
	expect(1, time.Minute, "long after")
	s.noteHeard(l.now + time.Millisecond)
	expect(2, time.Minute, "in a second silence")
}
