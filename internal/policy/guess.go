package policy

import (
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// A guess is what a job's cards cost until it has an accepted result. That takes all the cards of one group,
// which in a large deck is many draws away, so the job must not be charged more and more for the wait.
type guess struct {
	// reports has the latest result of each of the first owners to report. Each counts once, since those who lie report most.
	reports map[ident.Enrollment]vote
	// times has those of them that are believed, in order.
	times []time.Duration
	// So many cards have been charged so much, in core time.
	cards   int
	charged time.Duration
}

func (g *guess) hear(owner ident.Enrollment, v vote) {
	if g.reports == nil {
		g.reports = map[ident.Enrollment]vote{}
	}
	if _, known := g.reports[owner]; known || len(g.reports) < sampleSize {
		g.reports[owner] = v
	}
}

// review believes only machines that have been right in some job, since a lie takes no time.
func (g *guess) review(f *fleet) {
	g.times = g.times[:0]
	for _, v := range g.reports {
		if f.at(v.machine).confirmed > 0 {
			g.times = append(g.times, max(v.worked(), time.Millisecond))
		}
	}
	slices.Sort(g.times)
}

// median is the longer one of two.
func (g *guess) median() time.Duration { return g.times[len(g.times)/2] }

// fitIn is how many tasks a core seems to do in some time. One owner's word does not fill others' hands.
func (g *guess) fitIn(d time.Duration) int {
	if len(g.times) < 2 {
		return 0
	}
	return int(d / g.median())
}

// refund returns what the cards were charged beyond the cost that they now seem to have.
func (g *guess) refund(cost time.Duration) time.Duration {
	over := max(0, g.charged-time.Duration(g.cards)*cost)
	g.charged -= over
	return over
}
