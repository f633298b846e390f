package check

import (
	"slices"

	"capline/internal/lab/drill/history"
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

// Read adds the charges in the records of one slice. places gives each enrollment's place in the Fleet.
func (t *Transcript) Read(slice history.Slice, records [][]byte, places map[ident.Enrollment]uint32) error {
	if t.Inputs == nil {
		t.Inputs = map[ident.Task][]uint32{}
	}
	for _, record := range records {
		err := transcript.Read(record, func(event transcript.Event) error {
			switch event.Kind {
			case transcript.Draw, transcript.Handover:
				if place, ours := places[event.Enrollment]; ours {
					t.Charges = append(t.Charges, Charge{place, slice.Task(event.Task)})
				}
			case transcript.Combine:
				t.Inputs[slice.Task(event.Task)] = slice.RenumberGroups(slices.Clone(event.List))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
