package policy

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
)

const (
	// flowingFor is how long a result shows that some placer can read its job.
	flowingFor   = 2 * time.Second
	unservedRest = time.Second
	// unservedFor outlasts the gap between the requests of a machine that holds work.
	unservedFor = 3 * exchange.StillEvery / 2

	unservedReason = "a placer cannot read the job's documents or module from the blob store, so it deals none of them; its log has the store's answer"
)

// supply is what a job's placers have said of the blob store.
type supply struct {
	// unservedUntil is set whenever a placer says so, and flowingUntil whenever a result comes.
	unservedUntil, flowingUntil Moment
}

// unserved reports whether an ask's placer cannot read the job's input.
func (a *Ask) unserved(r *run) bool {
	return len(a.Unserved) > 0 && slices.Contains(a.Unserved, r.id())
}

// withholds reports whether an ask must get no fresh card of a job. While results come in, the fault may be that placer's
// alone, so a machine that holds none gets some, and fetches its input from another.
func (p *Policy) withholds(r *run, a *Ask, m *machine) bool {
	return a.unserved(r) && (p.now >= r.flowingUntil || slices.ContainsFunc(m.held, func(h holding) bool { return h.run == r && !h.reported }))
}

func (p *Policy) noteUnserved(a *Ask) {
	for _, id := range a.Unserved {
		if r := p.runOf(id); r != nil {
			r.unservedUntil = p.now + unservedFor
		}
	}
}

func (p *Policy) isUnserved(r *run) bool { return p.now < r.unservedUntil && p.now >= r.flowingUntil }
