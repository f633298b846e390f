package archive

import (
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func BenchmarkTallyOf600000Groups(b *testing.B) {
	var w transcript.Writer
	for i := range uint32(4 * 600_000) {
		event := transcript.Event{Kind: transcript.Draw, Enrollment: ident.Enrollment(1 + i*7919%220_000), Task: ident.GroupTask(i / 4)}
		w.Append(event)
		event.Kind, event.Number = transcript.Report, 1
		w.Append(event)
	}
	w.CloseRecord()
	for b.Loop() {
		b.ReportMetric(float64(len(TallyResults(w.Records()))), "tally-bytes")
	}
}
