package sim

import (
	"context"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
)

// A slow line carries slowLineRate bytes a second each way, in packets.
const slowLineRate, packetBytes = 6 << 10, 1400

// A line is a host's own link to the network.
type line struct {
	slowed             int
	upUntil, downUntil time.Time
}

// queue is how long a packet takes over one way of a line, which is busy until then.
func (l *line) queue(until *time.Time, bytes int) time.Duration {
	if l.slowed == 0 {
		return 0
	}
	*until = time.Now().Add(max(0, time.Until(*until)) + time.Duration(bytes)*time.Second/slowLineRate)
	return time.Until(*until)
}

// A slow link between servers has a hundred times the delay, and a hundredth of 100 Mbit/s.
const slowLinkDelay, slowLinkRate, slowPiece = 200 * time.Millisecond, 125_000, 8 << 10

// storeHost is the blob store's end of a link.
var storeHost = &host{name: "store"}

// slowness is how much longer some bytes take from one host to another, if the link between them is slow.
func (n *network) slowness(from, to *host, bytes int) time.Duration {
	way := [2]*host{from, to}
	until, slow := n.slowWays[way]
	if !slow {
		return 0
	}
	takes := max(0, time.Until(until)) + time.Duration(bytes)*time.Second/slowLinkRate
	n.slowWays[way] = time.Now().Add(takes)
	return takes + slowLinkDelay
}

// delayOf is slowness for whoever does not hold the lock.
func (n *network) delayOf(from, to *host, bytes int) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.slowness(from, to, bytes)
}

// stream takes a blob's bytes over a link to the store, a piece at a time so that others pass. It reports whether ctx lasted.
func (n *network) stream(ctx context.Context, from, to *host, bytes int) bool {
	for ; bytes > 0; bytes -= slowPiece {
		takes := n.delayOf(from, to, min(bytes, slowPiece))
		if takes == 0 {
			break
		} else if !sleep.For(ctx, takes-slowLinkDelay) {
			return false
		}
		headway.Note(ctx)
	}
	return true
}
