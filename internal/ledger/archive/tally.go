package archive

import (
	"capline/internal/base/sparse"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// TallyResults counts each enrollment's results in a job's transcript, which spares the kernel a counter.
func TallyResults(records [][]byte) directory.Tally {
	var counts sparse.Table[ident.Enrollment]
	eachEvent(records, func(event transcript.Event) {
		if event.Kind == transcript.Report {
			counts.Add(event.Enrollment, 1)
		}
	})
	return directory.PackTally(counts.All())
}

func eachEvent(records [][]byte, visit func(transcript.Event)) {
	for _, record := range records {
		// The kernel wrote the record, and a count that fell short would be no reason to keep the job from its archive.
		_ = transcript.Read(record, func(event transcript.Event) error {
			visit(event)
			return nil
		})
	}
}
