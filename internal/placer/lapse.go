package placer

import (
	"time"

	"capline/internal/placer/bids"
)

const (
	// A machine that takes work beats every three of the silences that it is asked to keep, so its bid lapses after lapseQuiets.
	lapseQuiets = 4
	// The silence grows with the machines, so looking at all of them sweepsPerQuiet times in one costs about the same however many they are.
	sweepsPerQuiet = 5
)

// lapseBids ends the bids of machines that seem frozen or unplugged, since whatever is dealt to them is charged for good.
// One that is there after all loses only a round trip. Silence shows nothing while the placer itself was not listening.
func (b *switchboard) lapseBids(now bids.Moment) {
	if now-b.sweptAt < b.notice.Quiet/sweepsPerQuiet {
		return
	}
	b.sweptAt = now
	for s := range b.sessions {
		if now-max(s.heardAt, b.stalledAt) > lapseAfter(max(s.notice.Quiet, b.notice.Quiet)) {
			s.bidder.Lapse()
		}
	}
}

// lapseAfter leaves time for a sweep within silenceLimit. A connection can outlast that, if its last request waited to be read.
func lapseAfter(quiet time.Duration) time.Duration {
	return min(lapseQuiets*quiet, silenceLimit-quiet/sweepsPerQuiet)
}
