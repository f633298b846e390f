package audit

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// These are the rules of one slice of a job, as far as they differ. Its cap is only a share of the job's,
// and it learns from rulings whom the other slices have shut out.

var sliceHandlers = func() handlers {
	h := current
	h[transcript.Ruling].ofJob, h[transcript.Ruling].cause = (*replay).rule, true
	h[transcript.Instalment].ofJob, h[transcript.Instalment].cause = (*replay).beginInstalment, true
	return h
}()

// A docket is what a slice has been told of the whole job, and what the other slices must have been told of it.
type docket struct {
	// awaitsRuling is set from the opening, and from each merge, until the next ruling. Nothing is dealt meanwhile.
	awaitsRuling bool
	rulings      []ruling
	// findings has each bar that has held the job. The customer has answered the first so many.
	findings []barred
	answered int
	// readings are in the order of the transcript.
	readings []reading
	// instalment is the last that has begun.
	instalment uint32
}

type ruling struct {
	entry  uint64
	merges int
	bars   []barred
}

// barred is one owner in a ruling, with what it is said to have read of all slices.
type barred struct {
	enrollment ident.Enrollment
	groups     uint32
	forbidden  bool
}

// A reading is what an owner had of one slice at a moment when that could pass its share: after so many merges, or as a rerun inherited.
type reading struct {
	merges     int
	enrollment ident.Enrollment
	amount
}

// An amount is the groups that an owner has read of a slice, and those that this run gave it although it may not read.
type amount struct{ groups, forbidden int }

func (r *replay) isSlice() bool { return !r.manifest.Slice.IsZero() }

func (r *replay) beginSlice() {
	r.version, r.handlers, r.awaitsRuling = transcript.Version, &sliceHandlers, true
}

func (r *replay) beginInstalment(event transcript.Event) error {
	if event.Number <= r.instalment {
		return violation(Procedure, "instalment %d of the job's rows follows instalment %d", event.Number, r.instalment)
	}
	r.instalment = event.Number
	return nil
}

func (r *replay) noteReading(owner reader) {
	record := &r.owners.list[owner]
	r.readings = append(r.readings, reading{len(r.merges), record.lowest, amount{len(record.groups), len(record.forbidden)}})
}

// rule shuts out the owners that a ruling names, and holds the job for each finding that is new.
func (r *replay) rule(event transcript.Event) error {
	bars, isWellFormed := transcript.Bars(event.List)
	switch {
	case !isWellFormed:
		return violation(Procedure, "a ruling cannot be read")
	case !r.awaitsRuling:
		return violation(Procedure, "a ruling follows no opening or merge")
	case !r.hasCharges():
		return violation(Cap, "a ruling lets the slice deal before it has the charges of earlier runs")
	}
	isKnown := map[barred]bool{}
	for _, finding := range r.findings {
		isKnown[r.asNow(finding)] = true
	}
	next := ruling{entry: r.counts.Entries, merges: len(r.merges)}
	for _, bar := range bars {
		one := r.asNow(barred{bar.Owner, bar.Groups, bar.Forbidden})
		record := &r.owners.list[r.owners.rootOf(one.enrollment)]
		record.isBarred = true
		if (one.forbidden || one.groups > r.manifest.Slice.Cap) && !isKnown[one] {
			r.findings = append(r.findings, one)
		}
		next.bars = append(next.bars, one)
	}
	r.rulings, r.awaitsRuling = append(r.rulings, next), false
	return nil
}

// asNow names a bar's owner by its lowest enrollment under the merges so far.
func (r *replay) asNow(b barred) barred {
	owner := r.owners.rootOf(b.enrollment)
	b.enrollment = r.owners.list[owner].lowest
	return b
}

// mayRead reports whether an owner is neither barred nor kept out by the job's terms.
func (r *replay) mayRead(owner reader) bool {
	return !r.owners.list[owner].isBarred && r.admits(owner)
}

// checkNotHeld is for an entry that gives out a key or finishes the job. what says so, as in "task 7 was dealt".
func (r *replay) checkNotHeld(what func() string) error {
	switch {
	case r.awaitsRuling:
		return violation(Cap, "%s before the slice had been told whom the other slices had shut out", what())
	case r.newDispute || len(r.newOverruns)+len(r.newForbidden) > 0 || r.answered < len(r.findings):
		return violation(Procedure, "%s while the job was held for the customer's decision", what())
	}
	return nil
}
