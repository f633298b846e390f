package audit

import (
	"errors"
	"iter"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// Draws from a wide window make each entry's card and task a miss in the processor's cache, and one at a time those misses are most
// of a replay. So entries are read in batches, and what a batch names is fetched first, in tight loops where misses overlap.
// Nothing here changes the job or judges an entry.

const batchSize = 128

var errEnough = errors.New("the replay has stopped")

// batches yields a transcript's entries in a slice that it reuses. If one cannot be read, the last batch comes with the reason.
func batches(records [][]byte) iter.Seq2[[]transcript.Event, error] {
	return func(yield func([]transcript.Event, error) bool) {
		batch := make([]transcript.Event, 0, batchSize)
		add := func(event transcript.Event) error {
			event.List = slices.Clone(event.List)
			if batch = append(batch, event); len(batch) == batchSize {
				if !yield(batch, nil) {
					return errEnough
				}
				batch = batch[:0]
			}
			return nil
		}
		var err error
		for i := 0; i < len(records) && err == nil; i++ {
			err = transcript.Read(records[i], add)
		}
		if !errors.Is(err, errEnough) {
			yield(batch, err)
		}
	}
}

// warm brings into the cache the cards and tasks that a batch will need.
func (r *replay) warm(batch []transcript.Event) {
	if old := r.release; old != nil {
		var cards [batchSize]ident.Task
		groupDraws := 0
		for _, event := range batch {
			if event.Kind == transcript.Draw && !event.Task.IsCombine() {
				groupDraws++
			}
		}
		old.groupDeck.Forecast(cards[:min(groupDraws, old.groupDeck.Len())])
	}
	for _, event := range batch {
		if t := r.task(event.Task); t != nil {
			r.warmth += t.cards
		}
	}
	for _, event := range batch {
		if t := r.task(event.Task); t != nil && event.Kind == transcript.Draw && event.Task.IsCombine() {
			for _, group := range r.groupsUnder(t) {
				r.warmth += r.groups[group].cards
			}
		}
	}
}
