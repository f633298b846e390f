package check

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A Transcript is the part of a job's audit transcript that charges owners.
type Transcript struct {
	Charges []Charge
	// Inputs lists the groups under each combine.
	Inputs map[ident.Task][]uint32
}

// A Charge is a task that an enrollment was dealt or handed.
type Charge struct {
	Enrollment uint32
	Task       ident.Task
}

// ReadTranscript lists the charges in a transcript's records. places gives each enrollment's place in the Fleet.
func ReadTranscript(records [][]byte, places map[ident.Enrollment]uint32) (*Transcript, error) {
	book := newChargeBook(places)
	for _, record := range records {
		if err := transcript.Read(record, book.enter); err != nil {
			return nil, err
		}
	}
	return &book.Transcript, nil
}

type chargeBook struct {
	Transcript
	places    map[ident.Enrollment]uint32
	combiners map[ident.Task][]uint32
	// split is the last combine that was split.
	split ident.Task
}

func newChargeBook(places map[ident.Enrollment]uint32) *chargeBook {
	return &chargeBook{Transcript: Transcript{Inputs: map[ident.Task][]uint32{}}, places: places, combiners: map[ident.Task][]uint32{}}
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
	b.Charges = append(b.Charges, Charge{Enrollment: enrollment, Task: task})
	if task.IsCombine() {
		b.combiners[task] = append(b.combiners[task], enrollment)
	}
}
