package audit

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func (r *replay) attemptOf(e ident.Enrollment, t *task) *attempt {
	own, _ := r.standing(r.owners.root(r.owners.readerOf(e)), t)
	return own
}

// report takes a result or a failure.
func (r *replay) report(event transcript.Event, t *task) error {
	own := r.attemptOf(event.Enrollment, t)
	switch {
	case own == nil:
		return violation(Draws, "enrollment %d reported on %v, which its owner had not drawn", event.Enrollment, t)
	case own.stage == reported:
		return violation(Independence, "the owner of enrollment %d reported on %v twice", event.Enrollment, t)
	case own.stage == failed || t.outcome == replaced:
		return violation(Procedure, "enrollment %d reported on %v when no report was awaited", event.Enrollment, t)
	case event.Kind == transcript.Fail:
		own.stage = failed
		return nil
	case event.Number > uint32(t.answers):
		return violation(Procedure, "the answers to %v are not numbered in order", t)
	}
	own.stage, own.answer = reported, uint8(event.Number)
	t.answers = max(t.answers, own.answer+1)
	return nil
}

func (r *replay) lapse(event transcript.Event, t *task) error {
	own := r.attemptOf(event.Enrollment, t)
	if own == nil || own.stage != working || !t.needsWork(r.quorum) {
		return violation(Procedure, "the ledger stopped waiting for enrollment %d on %v, which was not awaited", event.Enrollment, t)
	}
	own.stage = lapsed
	return nil
}

func (r *replay) accept(event transcript.Event, t *task) error {
	if t.outcome != undecided {
		return violation(Results, "a result was accepted for %v, which was settled already", t)
	}
	if event.Number >= uint32(t.answers) || t.votes(uint8(event.Number)) < r.quorum {
		return violation(Independence, "a result was accepted for %v without %d different owners agreeing on it", t, r.quorum)
	}
	t.outcome, t.result = accepted, uint8(event.Number)
	if r.terms.Combine && !t.id.IsCombine() {
		r.uncombined = append(r.uncombined, t.id.Index())
	}
	return nil
}

func (r *replay) giveUp(event transcript.Event, t *task) error {
	if t.outcome != undecided || !t.hopeless(r.quorum) || event.Number == 0 || event.Number >= uint32(exchange.FailureKinds) {
		return violation(Procedure, "%v was given up without cause", t)
	}
	t.outcome, t.result = givenUp, uint8(event.Number)
	return nil
}

// combine allows a task only over the next results in line, so that the ledger cannot choose who shares one.
func (r *replay) combine(event transcript.Event) error {
	t := &task{id: ident.CombineTask(uint32(len(r.combines)))}
	line, most := &r.uncombined, exchange.MaxFanIn
	if len(r.step.uncovered) > 0 {
		line, most = &r.step.uncovered, r.cost(r.step.whole)-1
		t.attempts = inherit(r.step.whole.attempts)
	}
	n := len(event.List)
	if event.Task != t.id || n == 0 || n > min(most, len(*line)) || !slices.Equal(event.List, (*line)[:n]) {
		return violation(Procedure, "%v is not made of the accepted results that were next in line", t)
	}
	for _, group := range event.List {
		r.groups[group].combine = t.id
	}
	r.combines, r.inputs, *line = append(r.combines, t), append(r.inputs, (*line)[:n:n]), (*line)[n:]
	return nil
}

// inherit gives a part of a split combine the readers of the whole. What they reported is no answer to the part.
func inherit(attempts []attempt) []attempt {
	heirs := slices.Clone(attempts)
	for i, a := range heirs {
		if a.stage == working || a.stage == reported {
			heirs[i] = attempt{reader: a.reader}
		}
	}
	return heirs
}

func (r *replay) split(_ transcript.Event, t *task) error {
	if r.cost(t) < 2 || t.outcome != undecided || t.cardsDue(r.quorum) == 0 || len(r.step.uncovered) > 0 {
		return violation(Procedure, "%v was split without cause", t)
	}
	t.outcome, r.step.whole, r.step.uncovered = replaced, t, r.groupsUnder(t)
	r.counts.Splits++
	return nil
}
