package bids

import "time"

const (
	// Of every longestStint deals that pass the line, one is its machine's last. A change of machines costs about four requests.
	longestStint = 64
	// Stints shorten while no delivery is prompt. After stintsEndIn there are none,
	// so that the queue drains and the baseline can tell whether it was one.
	stintsEndIn = time.Minute
	// A stint is also no longer than longestBacklog divided by the wait to be read. Before that wait is so long,
	// machines look for other placers, and turning them away would take what time is left.
	longestBacklog = 32 * time.Second
	// Stints also shorten, down to briefStint, as the longest wait in line nears turnWithin. So turns come round in a long overload.
	turnWithin, briefStint = 9 * time.Minute, 8
)

// stints shed load by whole machines. Refusing a machine at work saves little at first, since its results come all the same.
// If lateness refused all of them, all would have run dry before it eased, and the placer would swing between idle and swamped.
type stints struct {
	// late tells that the last delivery was. Stints shrink to nothing at until.
	late  bool
	until Moment
	// deals counts those since one was a machine's last.
	deals int
}

// learn takes a delivery. If requests also wait to be read there is no doubt of the queue, and stints keep a quarter of their length.
func (s *stints) learn(late, backlogged bool, now Moment) {
	s.late = late
	if !late {
		s.until = now + stintsEndIn
	} else if backlogged {
		s.until = max(s.until, now+stintsEndIn/4)
	}
}

// length is the deals in a stint.
func (s *stints) length(backlog, waited time.Duration, now Moment) int {
	fair := max(briefStint, longestStint*(turnWithin-waited)/turnWithin)
	return int(min(longestStint*max(0, s.until-now)/stintsEndIn, longestBacklog/max(1, backlog), fair))
}
