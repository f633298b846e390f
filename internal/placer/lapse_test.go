package placer

import (
	"testing"
	"time"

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
