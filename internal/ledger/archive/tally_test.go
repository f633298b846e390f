package archive

import (
	"maps"
	"runtime"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func TestASmallJobIsTalliedWithoutATableOfAllOwners(t *testing.T) {
	var w transcript.Writer
	for _, e := range []ident.Enrollment{ident.MaxEnrollment, 7, ident.MaxEnrollment} {
		w.Append(transcript.Event{Kind: transcript.Report, Enrollment: e, Number: 1})
	}
	w.CloseRecord()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := maps.Collect(TallyResults(w.Records()).All)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 1<<20 || !maps.Equal(got, map[uint32]uint64{7: 1, uint32(ident.MaxEnrollment): 2}) {
		t.Errorf("the tally is %v, and took %d bytes", got, took)
	}
}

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
