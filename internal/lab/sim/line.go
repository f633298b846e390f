package sim

import "time"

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
