package lottery

// Shards share the fleet by weight. Choosing a shard afresh for every ask would do that, but a machine that
// changes shards needs two requests: one to report and one to ask. So a machine stays where it is, and is moved
// only while its shard has more than its share of the seats and another has less.
//
// A machine takes a seat for each core. Large ones ask most often and so move first, and a count of machines
// would leave the shard that opened first with all the small ones.

const (
	// A shard with less than starvedBelow of its seats gets the next machines that ask anywhere,
	// and one that is over by as much loses the next.
	starvedBelow = 0.75
	// asksToSettle is about how many of each machine's asks a smaller imbalance lasts.
	asksToSettle = 2
)

func (t *Ticket[H]) size() int { return max(1, t.cores) }

func (l *Lottery[H]) seat(t *Ticket[H], at *table[H]) {
	if t.seat != nil {
		t.seat.seated -= t.size()
	}
	if t.seat = at; at != nil {
		at.seated += t.size()
	}
}

// seatsPerWeight is the fair number of seats for a unit of weight, once the extra ones are taken.
func (l *Lottery[H]) seatsPerWeight(extra int) float64 {
	seats, weight := extra, 0.0
	for _, at := range l.tables {
		if at != nil && at.offer.Cards > 0 {
			seats += at.seated
			weight += at.weight()
		}
	}
	return float64(seats) / max(weight, leastWeight)
}

// leastWeight keeps a shard that offers cards with no weight from starving.
const leastWeight = 1e-6

func (at *table[H]) weight() float64 { return max(at.offer.Weight, leastWeight) }

// shortfall is how many more cores the shard should have, and could use.
func (l *Lottery[H]) shortfall(at *table[H], seatsPerWeight float64) float64 {
	return max(0, min(at.weight()*seatsPerWeight-float64(at.seated), float64(l.share(at))))
}

// shouldMove reports whether a machine that asks at one shard is needed more at another.
func (l *Lottery[H]) shouldMove(t *Ticket[H], from *table[H], now Moment) bool {
	if t.home == nil || t.seat != from {
		return false
	}
	fair := l.seatsPerWeight(0)
	surplus := float64(from.seated) - from.weight()*fair
	if surplus <= 0 {
		return false
	}
	needed, crowded := 0.0, starvedBelow*float64(from.seated) > from.weight()*fair
	for _, to := range l.tables {
		if to == nil || to == from || !to.admits(t, now) {
			continue
		}
		shortfall := l.shortfall(to, fair)
		if surplus >= float64(t.size()) && shortfall >= 1 && (crowded || float64(to.seated) < starvedBelow*to.weight()*fair) {
			return true
		}
		needed += shortfall
	}
	// Moving by chance does not chase every flicker of the weights, and can share even a fleet of one.
	return l.random.Float64()*asksToSettle*float64(from.seated) < min(surplus, needed)
}

// destination picks a shard that a machine which got no work may walk in to, or nil.
func (l *Lottery[H]) destination(t *Ticket[H], now Moment) (chosen *table[H]) {
	if t.home == nil {
		return nil
	}
	fair, total := l.seatsPerWeight(t.size()), 0.0
	for _, to := range l.tables {
		if to == nil || !to.admits(t, now) || l.share(to)+to.extra <= 0 {
			continue
		}
		// The second term decides when every shard that would have this machine has its share already.
		odds := l.shortfall(to, fair) + to.weight()*fair/1000
		if total += odds; l.random.Float64()*total <= odds {
			chosen = to
		}
	}
	return chosen
}
