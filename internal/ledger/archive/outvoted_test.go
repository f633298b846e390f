package archive

import (
	"maps"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func TestOnlyAResultThatLostToASoundOneIsOutvoted(t *testing.T) {
	const honest, liar, accept, dispute = 1, 2, 0, 9
	var w transcript.Writer
	for group, events := range [][][2]uint32{
		{{honest, 1}, {honest, 1}, {accept, 1}},
		{{liar, 1}, {honest, 2}, {honest, 2}, {accept, 2}},
		{{honest, 1}, {honest, 1}, {accept, 1}, {liar, 2}},
		{{honest, 1 + faultyAnswer}, {liar, 2}, {honest, 1 + faultyAnswer}, {accept, 1 + faultyAnswer}},
		{{liar, 1}, {honest, 2}},
		{{liar, 1}, {liar, 1}, {accept, 1}, {honest, 2}, {honest, 2}, {dispute, 0}},
	} {
		for _, e := range events {
			event := transcript.Event{Kind: transcript.Report, Task: ident.GroupTask(uint32(group)), Enrollment: ident.Enrollment(e[0]), Number: e[1]}
			if kind, found := map[uint32]transcript.Kind{accept: transcript.Accept, dispute: transcript.Dispute}[e[0]]; found {
				event.Kind, event.Enrollment = kind, 0
			}
			w.Append(event)
		}
	}
	w.CloseRecord()
	if got := maps.Collect(TallyOutvoted(w.Records()).All); !maps.Equal(got, map[uint32]uint64{liar: 3}) {
		t.Errorf("the tally is %v", got)
	}
}
