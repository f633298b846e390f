// Package link gives connections the delay and the rates of a volunteer's or a customer's line to the internet.
package link

import (
	"math"
	"net"
	"sync"
	"time"
)

// A Shape describes a link. A rate of zero is no limit.
type Shape struct {
	RTT              time.Duration
	DownMbit, UpMbit float64
}

// A Link is shared by all of one machine's connections.
type Link struct {
	delay    time.Duration
	down, up Line
}

// New returns an idle link.
func New(shape Shape) *Link {
	return &Link{delay: shape.RTT / 2, down: Line{Mbit: shape.DownMbit}, up: Line{Mbit: shape.UpMbit}}
}

// Carry sends a TCP connection that was just dialled over the link.
//
// Closing the result hangs up and ends a Read in progress. But after its read deadline is cleared, it still yields
// whatever the other side had sent, so that a drill can record keys that were on their way.
func (l *Link) Carry(conn net.Conn) net.Conn {
	if l.delay > 0 || l.down.Mbit > 0 || l.up.Mbit > 0 {
		conn = newShaped(l, conn)
	}
	return &lingering{Conn: conn, linger: linger + 2*l.delay}
}

// window is how many bytes may be on their way down before the sender must wait: enough to keep the line full.
func (l *Link) window() int {
	const receiveBuffer = 128 << 10
	if l.down.Mbit == 0 {
		return math.MaxInt
	}
	return receiveBuffer + int(l.down.bytesPerSecond()*2*l.delay.Seconds())
}

// A Line is one direction of a link, in which bytes queue behind each other. It is safe for concurrent use.
type Line struct {
	Mbit float64

	mu   sync.Mutex
	free time.Time
}

func (l *Line) bytesPerSecond() float64 { return l.Mbit * 1e6 / 8 }

func (l *Line) timeFor(bytes int) time.Duration {
	if l.Mbit == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / l.bytesPerSecond() * float64(time.Second))
}

// Send queues bytes that are ready at the given time, and returns when the last of them will have left.
func (l *Line) Send(ready time.Time, bytes int) time.Time {
	if l.Mbit == 0 {
		return ready
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, ready).Add(l.timeFor(bytes))
	return l.free
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
