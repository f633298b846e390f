// Package job is the budget and the deck of one job, as release 84cb0bb kept them. It is frozen: see package migrate.
package job

import (
	"time"

	"capline/internal/base/paged"
	"capline/internal/migrate/deck"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

const transcriptVersion = 1

// A World is what the jobs of one shard share. The shard changes it between calls.
type World struct {
	Rules  Rules
	Roster roster.Roster
	// Now counts only the time for which the shard has served.
	Now time.Duration
	// WallMs is the leader's clock in Unix milliseconds. It is shown to people, and no deadline depends on it.
	WallMs int64
	// Refuted collects the machines whose results or failures independent owners have contradicted, for the shard to bench.
	Refuted []ident.Machine
}

// A Job is the state of one job.
type Job struct {
	world *World
	order *Order

	budget
	tasks
	cards
	combines
	overdue
	holds

	transcript transcript.Writer
	// merges counts the roster's merges that the job has applied.
	merges int

	ended             State
	cancelReason      string
	openedMs, endedMs int64
}

// Open starts a job. It deals nothing until the fleet is enough to finish it.
func Open(world *World, order Order) *Job {
	terms := (*Terms)(&order.Terms)
	j := &Job{world: world, order: &order, openedMs: world.WallMs}
	fresh := task{cards: uint8(j.quorum())}
	j.groupTasks = paged.Of(int(terms.Groups), func(int) task { return fresh })
	j.reservePool()
	j.unsettled = int(terms.Groups)
	j.offers = map[ident.Enrollment][]ident.Task{}
	j.takingOver = map[ident.Enrollment]time.Duration{}
	j.groupDeck = deck.ForGroups(order.Seed, terms.Groups, j.quorum())
	j.combineDeck = deck.ForCombines(order.Seed)
	j.cardReads = int64(j.groupDeck.Len())

	j.note(transcript.Event{Kind: transcript.Open, Number: transcriptVersion})
	j.setLimit(terms.firstLimit())
	for _, merge := range world.Roster.Merges() {
		j.noteMerge(merge)
	}
	j.survey()
	return j
}

// Order returns the job as it was submitted. The caller must not change it.
func (j *Job) Order() *Order { return j.order }

// State returns where the job stands.
func (j *Job) State() State {
	switch {
	case j.Ended():
		return j.ended
	case j.hold() != "":
		return Held
	}
	return Running
}

// Ended reports whether the job is finished or cancelled.
func (j *Job) Ended() bool { return j.ended != "" }

// Tick lets time pass. It is cheap when nothing is due. With withhold, cards that are waiting stay out of the deck.
func (j *Job) Tick(withhold bool) {
	if j.Ended() {
		return
	}
	j.splitFaultyCombines()
	j.releaseCards(withhold)
	if j.world.Now >= j.nextSurvey {
		j.survey()
		j.chaseOverdue()
		j.splitStuckCombines()
		j.finishIfDone()
	}
}

// Cancel ends the job. Accepted results stay, and nothing that was read is refunded.
func (j *Job) Cancel(reason string) {
	if !j.Ended() {
		j.cancelReason = reason
		j.end(Cancelled, transcript.Cancel)
	}
}

func (j *Job) finishIfDone() {
	if j.unsettled == 0 && !j.Ended() && j.customerHold() == "" {
		j.end(Finished, transcript.Finish)
	}
}

func (j *Job) end(state State, kind transcript.Kind) {
	j.note(transcript.Event{Kind: kind})
	j.transcript.CloseRecord()
	j.ended, j.endedMs = state, j.world.WallMs

	// Outcomes on their way to release may still point at the old order.
	order := *j.order
	order.WrappedSecret = nil
	j.order = &order
	j.cards = cards{groupDeck: deck.ForGroups(order.Seed, 0, 0), combineDeck: deck.ForCombines(order.Seed)}
	j.overdue = overdue{offers: map[ident.Enrollment][]ident.Task{}}
}

// Checkpoint makes every event so far visible in Transcript.
func (j *Job) Checkpoint() { j.transcript.CloseRecord() }

// Transcript returns the job's closed records, which never change.
func (j *Job) Transcript() [][]byte { return j.transcript.Records() }

func (j *Job) note(event transcript.Event) { j.transcript.Append(event) }

func (j *Job) noteAttempt(kind transcript.Kind, e ident.Enrollment, id ident.Task, number uint32) {
	j.note(transcript.Event{Kind: kind, Enrollment: e, Task: id, Number: number})
}

func (j *Job) owner(e ident.Enrollment) ident.Enrollment { return j.world.Roster.Owner(e) }

func (j *Job) terms() *Terms { return (*Terms)(&j.order.Terms) }

func (j *Job) quorum() int { return int(j.order.Terms.Checks) + 1 }
