package policy

import (
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// An Ask is a machine's request, authenticated and with its input echoes checked, and what becomes of it.
type Ask struct {
	Machine    ident.Machine
	Enrollment ident.Enrollment
	Request    exchange.Request
	// Unfinished lists the letter's reports of large results that are not heard yet.
	Unfinished []exchange.Unfinished
	// OnlyBid tells that no letter came with the bid, which may have stood for a while.
	OnlyBid bool
	// Urgent is the bid's room for what its owner is called for, beyond Request.Want.
	Urgent int
	// NoFresh tells that the machine may take no fresh cards now, but only what its owner is called for, or one of a job that is starved.
	NoFresh bool
	// Unserved lists the jobs whose input its placer cannot read. All asks of one placer share the list until it changes.
	Unserved wire.Unserved
	// InputDelay is how long its placer says that input now waits before it leaves. That time makes no task late.
	InputDelay time.Duration

	// Planned is set by Plan if the ask has a turn in the entry. HandedBack is set for a bid that gets nothing, and so needs none.
	// With neither, the machine has another on its way, and must ask again.
	Planned, HandedBack bool
	// Offers are the turn's, and Offered counts their tasks.
	Offers  []kernel.Offer
	Offered uint8
	// Dry and Rest tell the placer when a machine that got nothing is worth bringing back. Observe completes them.
	Dry  wire.Dry
	Rest time.Duration
	exchange.Advice
	// CalledOff counts the tasks that the machine still holds and should drop. The reply leaves them out of its count, so any worker asks for its list.
	CalledOff int
	// Running, now and then, lists those of Unserved that are this shard's and have not ended, for the placer.
	Running wire.Unserved

	// calls has those that the turn answers.
	calls []*call
}

// Reset readies an ask for another request, and keeps its memory.
func (a *Ask) Reset() {
	clear(a.Request.Reports)
	clear(a.calls)
	*a = Ask{Request: exchange.Request{Reports: a.Request.Reports[:0], Missed: a.Request.Missed[:0]}, Offers: a.Offers[:0], calls: a.calls[:0]}
}

func (a *Ask) offer(o kernel.Offer) { a.Offers, a.Offered = append(a.Offers, o), a.Offered+o.N }

func (a *Ask) cannotRead(j *liveJob) bool { return a.Unserved.Has(j.order.ID) }

// shuns takes the machine's word for this ask alone, so that it changes nothing for any other.
func (a *Ask) shuns(j *liveJob) bool { return a.Request.Shuns(j.order.ID) }

// wouldHold reports whether a machine has a task of a job, whose report may yet be a failure, or has just been offered one.
func (a *Ask) wouldHold(m *machine, j *liveJob) bool {
	return slices.ContainsFunc(m.held, func(h holding) bool { return h.job == j }) ||
		slices.ContainsFunc(a.Offers, func(o kernel.Offer) bool { return o.Job == j.Number() })
}
