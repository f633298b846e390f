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
	// unservedUntil is set whenever an ask is refused, and flowingUntil whenever a result comes.
	unservedUntil, flowingUntil Moment
}

// withholds reports whether an ask must get nothing of a job, because its placer cannot read that job's input.
// While results come in it is dealt as usual: the fault is then that placer's, and its machines fetch their input from another.
func (p *Policy) withholds(r *run, a *Ask) bool {
	if len(a.Unserved) == 0 || p.now < r.flowingUntil || !slices.Contains(a.Unserved, r.id()) {
		return false
	}
	r.unservedUntil = p.now + unservedFor
	return true
}

// noteUnserved lets the status name the store even if every machine is full of tasks that await their input.
func (p *Policy) noteUnserved(a *Ask) {
	for _, id := range a.Unserved {
		if r := p.runOf(id); r != nil {
			p.withholds(r, a)
		}
	}
}

func (p *Policy) isUnserved(r *run) bool { return p.now < r.unservedUntil && p.now >= r.flowingUntil }
