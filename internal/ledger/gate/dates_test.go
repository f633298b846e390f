package gate

import (
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestALedgerThatHasJustBegunToDealRefusesABidThatIsFarOlderThanAnother(t *testing.T) {
	directory := newRig(t).gate.dates
	old := directory.issue()
	directory.pulses.Add(2 * bidLifePulses)
	recent := directory.issue()
	directory.pulses.Add(bidLifePulses / 2)
	shard := &dates{key: directory.key}
	if !shard.admit(directory.issue()) || !shard.admit(recent) || shard.admit(old) {
		t.Error("it refused a recent bid, or took the old one")
	}
}

func TestKnownALedgerThatHasJustBegunToDealTakesAnyBidOfAnEarlierTerm(t *testing.T) {
	directory := newRig(t).gate.dates
	old := directory.issue()
	directory.pulses.Add(144 * bidLifePulses)
	directory.term.Add(1)
	shard := &dates{key: directory.key}
	knownbugs.Expect(t, "k7-frozen-machine-is-charged", shard.admit(directory.issue()) && shard.admit(old), "a bid of a day ago, beside one of now")
}
