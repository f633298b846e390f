package gate

import "testing"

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
