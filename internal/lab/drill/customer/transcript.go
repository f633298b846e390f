package customer

import (
	"context"
	"fmt"
	"slices"

	"capline/internal/lab/drill/check"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// Transcript fetches the job's transcript and lists its charges. places gives each enrollment's place in the cast.
func (j *Job) Transcript(ctx context.Context, places map[ident.Enrollment]uint32) (*check.Transcript, error) {
	fetched, err := j.client.Transcript(ctx, j.ID())
	book := newChargeBook(places)
	for _, record := range fetched.Records {
		if err == nil {
			err = transcript.Read(record, book.enter)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading its transcript: %w", err)
	}
	return &book.Transcript, nil
}

type chargeBook struct {
	check.Transcript
	places    map[ident.Enrollment]uint32
	combiners map[ident.Task][]uint32
	// split is the last combine that was split.
	split ident.Task
}

func newChargeBook(places map[ident.Enrollment]uint32) *chargeBook {
	return &chargeBook{Transcript: check.Transcript{Inputs: map[ident.Task][]uint32{}}, places: places, combiners: map[ident.Task][]uint32{}}
}

func (b *chargeBook) enter(event transcript.Event) error {
	switch event.Kind {
	case transcript.Draw, transcript.Handover:
		if place, ours := b.places[event.Enrollment]; ours {
			b.charge(place, event.Task)
		}
	case transcript.Split:
		b.split = event.Task
	case transcript.Combine:
		b.Inputs[event.Task] = slices.Clone(event.List)
		// Whoever paid for a combine has paid for its parts.
		whole := b.Inputs[b.split]
		if !slices.ContainsFunc(event.List, func(group uint32) bool { return !slices.Contains(whole, group) }) {
			for _, enrollment := range b.combiners[b.split] {
				b.charge(enrollment, event.Task)
			}
		}
	}
	return nil
}

func (b *chargeBook) charge(enrollment uint32, task ident.Task) {
	b.Charges = append(b.Charges, check.Charge{Enrollment: enrollment, Task: task})
	if task.IsCombine() {
		b.combiners[task] = append(b.combiners[task], enrollment)
	}
}
