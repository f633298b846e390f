package audit

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// reporter returns the attempt on which an entry reports.
func (r *replay) reporter(event transcript.Event, t *task) (*attempt, error) {
	own, _ := r.standing(r.owners.root(r.owners.readerOf(event.Enrollment)), t)
	switch {
	case own == nil:
		return nil, violation(Draws, "enrollment %d reported on %v, which its owner had not drawn", event.Enrollment, t)
	case own.stage == reported:
		return nil, violation(Independence, "the owner of enrollment %d reported on %v twice", event.Enrollment, t)
	}
	return own, nil
}

func unawaited(event transcript.Event, t *task) error {
	return violation(Procedure, "enrollment %d reported on %v when no report was awaited", event.Enrollment, t)
}

// report takes a result, or a failure, which since version 3 leaves its owner no vote until it is handed the task again.
func (r *replay) report(event transcript.Event, t *task) error {
	own, err := r.reporter(event, t)
	switch {
	case err != nil:
		return err
	case !t.needsWork(r.quorum) || own.stage == failed:
		return unawaited(event, t)
	case event.Kind == transcript.Fail:
		if r.version > decksVersion {
			own.stage = failed
		}
		return nil
	}
	own.recheck = r.version > decksVersion && t.hasResult()
	return r.vote(own, event.Number, t)
}

func (r *replay) vote(own *attempt, answer uint32, t *task) error {
	number := answer &^ faulty
	if number == 0 || number > uint32(t.answers)+1 {
		return violation(Procedure, "the answers to %v are not numbered in order", t)
	}
	own.stage, own.answer, t.answers = reported, uint8(answer), max(t.answers, uint8(number))
	if t.agreed(own.answer, r.quorum) {
		r.step.decided = t
	}
	return nil
}

func (r *replay) accept(event transcript.Event, t *task) error {
	if t.outcome != undecided {
		return violation(Results, "a result was accepted for %v, which was settled already", t)
	}
	if event.Number >= 2*faulty || !t.agreed(uint8(event.Number), r.quorum) {
		return violation(Independence, "a result was accepted for %v without %d different owners agreeing on it", t, votesNeeded(uint8(event.Number), r.quorum))
	}
	t.outcome, t.result = accepted, uint8(event.Number)
	return nil
}

func (r *replay) giveUp(event transcript.Event, t *task) error {
	if t.outcome != undecided || !r.wanted(t) || event.Number == 0 || event.Number >= uint32(exchange.FailureKinds) {
		return violation(Procedure, "%v was given up without cause", t)
	}
	t.outcome, t.result = givenUp, uint8(event.Number)
	return nil
}

// combinable reports whether a task is a group whose result waits for a combine.
func (r *replay) combinable(t *task) bool {
	return r.terms.Combine && !t.id.IsCombine() && t.hasResult() && t.result&faulty == 0 && t.combine == 0
}

func (r *replay) combine(event transcript.Event) error {
	t := &task{id: ident.CombineTask(uint32(len(r.combines)))}
	if event.Task != t.id || len(event.List) == 0 || len(event.List) > exchange.MaxFanIn {
		return violation(Procedure, "%v is not the next combine, of 1 to %d groups", event.Task, exchange.MaxFanIn)
	}
	for _, group := range event.List {
		if int64(group) >= int64(len(r.groups)) || !r.combinable(&r.groups[group]) {
			return violation(Procedure, "%v takes in group %d, which has no result that waits for a combine", t, group)
		}
		r.groups[group].combine = t.id
	}
	r.combines, r.inputs = append(r.combines, t), append(r.inputs, slices.Clip(event.List))
	return nil
}

// split frees a combine's groups. Its readers have seen their results, and stay charged for them.
func (r *replay) split(_ transcript.Event, t *task) error {
	if !t.id.IsCombine() || t.outcome != undecided {
		return violation(Procedure, "%v was split without cause", t)
	}
	t.outcome = retired
	for _, group := range r.groupsUnder(t) {
		under := &r.groups[group]
		under.combine = 0
		for _, a := range t.attempts {
			under.attempts = append(under.attempts, attempt{reader: a.reader, stage: glimpsed})
		}
	}
	r.counts.Splits++
	return nil
}
