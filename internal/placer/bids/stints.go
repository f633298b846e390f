package bids

import "time"

const (
	// Of every longestStint deals that pass the line, one is its machine's last. A change of machines costs about four requests.
	longestStint = 64
	// A stint is also no longer than easeOver divided by the lateness of deliveries. So at 2 s, a further one in ten ends.
	easeOver = 20 * time.Second
	// Stints shorten while no delivery is prompt. After stintsEndIn there are none,
	// so that the queue drains and the baseline can tell whether it was one.
	stintsEndIn = time.Minute
)

// stints shed load by whole machines. Refusing a machine at work saves little at first, since its results come all the same.
// If lateness refused all of them, all would have run dry before it eased, and the placer would swing between idle and swamped.
type stints struct {
	// late is how much later than prompt the last delivery was, and promptAt when one was last prompt.
	late     time.Duration
	promptAt Moment
	// ending is the part of a stint's end that the deals since the last have run up.
	ending float64
}

func (s *stints) learn(late time.Duration, now Moment) {
	if s.late = max(0, late); s.late == 0 {
		s.promptAt = now
	}
}

// count takes a deal that passes the credit while others wait, and reports whether it is its machine's last.
func (s *stints) count(now Moment) (last bool) {
	left := max(stintsEndIn-(now-s.promptAt), stintsEndIn/longestStint)
	s.ending += min(1, float64(stintsEndIn)/float64(longestStint*left)+float64(s.late)/float64(easeOver))
	if s.ending < 1 {
		return false
	}
	s.ending--
	return true
}
