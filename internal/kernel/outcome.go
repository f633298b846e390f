package kernel

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Outcome is what came of an entry. It shares no memory that later entries change.
type Outcome struct {
	Replies []Reply
	// Changed lists the tasks whose cards, votes or verdict a command or a merge has changed.
	Changed []Held
}

// A Reply is what came of one turn.
type Reply struct {
	Machine    ident.Machine
	Enrollment ident.Enrollment
	// Seq is the highest number that the machine has spent here.
	Seq uint64
	// Again tells that the turn's number was spent already, so its grants are all that the machine holds.
	Again bool
	// Barred machines get nothing, and their reports are not heard.
	Barred bool
	Closed []Closed
	Grants []Grant
}

// Closed is a task that a machine no longer holds.
type Closed struct {
	Held
	Failure exchange.Failure
	// Answer is the vote that the machine's report became, if it did, and Accepted tells that it decided the task.
	Answer   Answer
	Accepted bool
	// Withdrawn tasks were not reported on, but are no longer wanted from the machine.
	Withdrawn bool
}

// A Grant is a machine's right to the keys of one task. It has been charged. Only Apply can make one that is not empty.
type Grant struct {
	order      *job.Order
	inputs     []exchange.Input
	held       Held
	machine    ident.Machine
	enrollment ident.Enrollment
	from       Deck
}

// Order returns the task's job, which the caller must not change. It is nil for an empty Grant.
func (g *Grant) Order() *job.Order { return g.order }

// Held names the task.
func (g *Grant) Held() Held { return g.held }

// To returns the machine that may have the keys, and the enrollment that was charged.
func (g *Grant) To() (ident.Machine, ident.Enrollment) { return g.machine, g.enrollment }

// From is the deck that the task was drawn from, or Again.
func (g *Grant) From() Deck { return g.from }

// Inputs returns what a combine works on, without the keys. The caller must not change them.
func (g *Grant) Inputs() []exchange.Input { return g.inputs }

// outcomes gathers an Outcome. The replies' lists are cut from two arrays, to spare an allocation for each.
// What one entry leaves of them serves the next.
type outcomes struct {
	Outcome
	wanted bool
	grants []Grant
	closed []Closed
}

const outcomeArray = 16 * exchange.MaxGrants

func (o *outcomes) reset(wanted bool) {
	if !wanted {
		*o = outcomes{}
		return
	}
	o.Outcome, o.wanted = Outcome{Replies: make([]Reply, 0, len(o.Replies))}, true
}

func (o *outcomes) begin(reply Reply) {
	if !o.wanted {
		return
	}
	o.Replies = append(o.Replies, reply)
	if cap(o.grants) < exchange.MaxGrants {
		o.grants = make([]Grant, 0, outcomeArray)
	}
	if cap(o.closed) < exchange.MaxGrants {
		o.closed = make([]Closed, 0, outcomeArray)
	}
}

func (o *outcomes) close(closed Closed) {
	if o.wanted {
		o.closed = append(o.closed, closed)
	}
}

func (o *outcomes) end() {
	if !o.wanted {
		return
	}
	reply, grants, closed := &o.Replies[len(o.Replies)-1], len(o.grants), len(o.closed)
	reply.Grants, o.grants = o.grants[:grants:grants], o.grants[grants:]
	reply.Closed, o.closed = o.closed[:closed:closed], o.closed[closed:]
}

func (o *outcomes) change(held Held) {
	if o.wanted {
		o.Changed = append(o.Changed, held)
	}
}
