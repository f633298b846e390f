package placer

import (
	"testing"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/wire"
)

func TestOneShardsDelayIsToldToOtherLedgersOnlyIfThePlacerMayBeItsCause(t *testing.T) {
	const took = 25 * time.Second
	for behind, toOthers := range map[bool]time.Duration{false: lingerFor(wire.Notice{}), true: took} {
		l := newSlowLeader(t)
		l.write(0, 1, wire.Letter{})
		sent := l.expect(1, "at first")
		if l.now = took; behind {
			l.board.placer.fitness.judge(true, l.now)
		}
		l.answer(sent, wire.Answered)
		expect := func(who string, to *link, want time.Duration) {
			l.board.fadeDelays(bids.TickEvery)
			if told := l.board.delays.forLink(to); told > want || told < want*9/10 {
				t.Errorf("behind %v: %s is told of %v, want nearly %v", behind, who, told, want)
			}
		}
		expect("the shard's leader", l.link, took)
		former := l.link
		l.elect(0)
		expect("its next leader", l.link, took)
		expect("another ledger", former, toOthers)
	}
}
