package archive

import (
	"capline/internal/base/sparse"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// faultyAnswer is added to the number of a result that says that a document failed.
const faultyAnswer = 64

// TallyOutvoted counts each enrollment's results that differ from the one accepted for their task.
// A task that was never decided, or whose result was disputed, counts against nobody.
func TallyOutvoted(records [][]byte) directory.Tally {
	// Only tasks with several answers are kept, and most jobs have none. Zero is no accepted answer.
	accepted := map[ident.Task]uint32{}
	eachEvent(records, func(event transcript.Event) {
		if event.Kind == transcript.Report && event.Number%faultyAnswer != 1 {
			accepted[event.Task] = 0
		}
	})
	if len(accepted) == 0 {
		return nil
	}
	var reports []transcript.Event
	eachEvent(records, func(event transcript.Event) {
		switch _, isContested := accepted[event.Task]; {
		case !isContested:
		case event.Kind == transcript.Report:
			reports = append(reports, event)
		case event.Kind == transcript.Accept:
			accepted[event.Task] = event.Number
		case event.Kind == transcript.Dispute:
			accepted[event.Task] = 0
		}
	})
	var counts sparse.Table[ident.Enrollment]
	for _, report := range reports {
		if answer := accepted[report.Task]; answer != 0 && answer != report.Number {
			counts.Add(report.Enrollment, 1)
		}
	}
	return directory.PackTally(counts.All())
}
