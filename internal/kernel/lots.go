package kernel

import (
	"slices"

	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A Lot is the policy's part in choosing who may take a task's further cards. The rest is the seed's.
type Lot struct {
	// Names is how many owners are named, of those who may take a card and have LeastRoom.
	Names     uint8
	LeastRoom uint32
	// Listed draws among the owners that the policy has listed, and not among those who drew fresh cards.
	Listed bool
}

func (j *Job) setTickets(n uint32) {
	if j.ended == 0 && int(n) != j.tickets.Size() {
		j.record(transcript.Event{Kind: transcript.Tickets, Number: n})
		j.tickets.Resize(int(n))
	}
}

// list takes enrollments only in order, so that the policy has no order to choose.
func (j *Job) list(enrollments []ident.Enrollment) {
	if j.ended != 0 || len(enrollments) == 0 || !slices.IsSorted(enrollments) || enrollments[0] == 0 || slices.Max(enrollments) > ident.MaxEnrollment {
		return
	}
	j.setList(j.admitted(enrollments))
}

func (j *Job) setList(enrollments []ident.Enrollment) {
	j.recordList(transcript.List, enrollments)
	j.listed.Resize(len(enrollments))
	j.listed.Refill(enrollments)
}

// drawLot replaces the owners who are named for a task. Nothing that a machine has said enters into it:
// an owner has one ticket however often it asks, and is skipped only by the rule of the draw and by its account.
func (j *Job) drawLot(id ident.Task, lot Lot) {
	if !j.needsWork(id) {
		return
	}
	if j.changed(id); j.peek(id).extra == 0 {
		return
	}
	drum, kind := j.drumFor(lot)
	j.record(transcript.Event{Kind: kind, Task: id, Number: uint32(lot.Names), List: []uint32{lot.LeastRoom}})
	hasRoom := func(e ident.Enrollment) bool { return j.Room(e) >= lot.LeastRoom }
	j.named.Set(id, drum.Name(int(lot.Names), hasRoom, func(e ident.Enrollment) bool { return j.MayDraw(e, id) }))
}

func (j *Job) drumFor(lot Lot) (*deck.Drum[ident.Enrollment], transcript.Kind) {
	if lot.Listed {
		return j.listed, transcript.ListedLot
	}
	return j.tickets, transcript.Lot
}

// take deals a further card to an owner that the task's lot has named. The lot ends with its last card.
func (j *Job) take(e ident.Enrollment, id ident.Task) bool {
	all := j.named.Get(id)
	at := slices.IndexFunc(all, func(named ident.Enrollment) bool { return j.owner(named) == j.owner(e) })
	if at < 0 || j.peek(id).extra == 0 || !j.MayDraw(e, id) {
		return false
	}
	j.charge(e, id, Won)
	j.named.Set(id, slices.Delete(all, at, at+1))
	t := j.task(id)
	if t.extra--; t.extra == 0 {
		j.named.Delete(id)
	}
	return true
}

// causeOfCard says why a task is about to get one more. Only lateness is the policy's word, and not shown by the record.
func (j *Job) causeOfCard(id ident.Task) transcript.Cause {
	s, cause := j.Standing(id), transcript.Disagreement
	coming := s.Fresh + s.Extra
	for _, a := range j.attemptsAt(id) {
		switch a.state() {
		case pending:
			coming++
		case failed:
			cause = min(cause, transcript.Failure)
		case void:
			cause = min(cause, transcript.Dependence)
		}
	}
	switch {
	case coming >= s.Lacking:
		return transcript.Lateness
	case s.Readers+s.Fresh+s.Extra < j.terms().Quorum():
		return transcript.NewCombine
	}
	return cause
}
