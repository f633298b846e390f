package bids

import "time"

const (
	// grace is how much later than prompt the deliveries to machines at work may be.
	grace = 2 * time.Second
	// Of every dealsPerStint that pass the credit while others wait, one is its machine's last. A change of machines costs about four requests.
	dealsPerStint = 32
	// Stints shorten while no delivery is prompt. After stintsEndIn there are none, and no grace,
	// so that the queue drains and the baseline can tell whether it was one.
	stintsEndIn = time.Minute
)

// stints shed load by whole machines. Refusing a machine at work saves little at first, since its results come all the same.
// If lateness refused all of them, all would have run dry before it eased, and the placer would swing between idle and swamped.
type stints struct {
	// until is stintsEndIn after the last prompt delivery.
	until Moment
	// deals counts those since one was a machine's last.
	deals int
}

// graceAfter learns whether a delivery was prompt, and returns the present grace.
func (s *stints) graceAfter(prompt bool, now Moment) time.Duration {
	if prompt {
		s.until = now + stintsEndIn
	}
	if now >= s.until {
		return 0
	}
	return grace
}

// goesOn counts a deal that passes the credit while others wait, and reports whether its machine stays at work.
func (s *stints) goesOn(now Moment) bool {
	if s.deals++; s.deals >= int(dealsPerStint*max(0, s.until-now)/stintsEndIn) {
		s.deals = 0
	}
	return s.deals > 0
}
