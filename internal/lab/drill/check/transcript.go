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
	t := &Transcript{Inputs: map[ident.Task][]uint32{}}
	for _, record := range records {
		err := transcript.Read(record, func(event transcript.Event) error {
			switch event.Kind {
			case transcript.Draw, transcript.Handover:
				if place, ours := places[event.Enrollment]; ours {
					t.Charges = append(t.Charges, Charge{place, event.Task})
				}
			case transcript.Combine:
				t.Inputs[event.Task] = slices.Clone(event.List)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}
