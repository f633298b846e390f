package job

import (
	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
)

// Uniform draws make every card, task and answer a miss in the processor's cache, and one at a time those misses
// are most of what a grant costs. Reading many in a tight loop lets them overlap. Nothing here affects the state.

const drawsAhead = 16

type warmth struct {
	// warmedUntil is the count of grants at which the last forecast runs out.
	warmedUntil uint64
	// sink keeps the compiler from dropping the reads.
	sink uint32
}

func (j *Job) warmDraws() {
	if j.grants < j.warmedUntil || j.groupDeck.Len() <= deck.SearchLimit {
		return
	}
	var next [drawsAhead]ident.Task
	j.groupDeck.Forecast(next[:])
	j.WarmTasks(next[:])
	j.warmedUntil = j.grants + drawsAhead
}

// WarmTasks brings tasks into the cache.
func (j *Job) WarmTasks(tasks []ident.Task) {
	for _, id := range tasks {
		t := j.peek(id)
		j.sink += t.inline[0].word + uint32(t.count) // the two ends, as a task may straddle two lines
	}
}

// WarmAnswers brings into the cache the results that reports on these tasks will be compared with.
func (j *Job) WarmAnswers(tasks []ident.Task) {
	for _, id := range tasks {
		if first := j.peek(id).inline[0]; first.stage() == reported {
			j.sink += uint32(j.answers.at(first.answer)[answerHeader-1])
		}
	}
}
