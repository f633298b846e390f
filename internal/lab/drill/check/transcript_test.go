package check

import (
	"slices"
	"testing"

	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func TestOnlyDrawsAndHandoversChargeAndNoneOutlastsItsCombine(t *testing.T) {
	c := ident.CombineTask
	var written transcript.Writer
	for _, event := range []transcript.Event{
		{Kind: transcript.Combine, Task: c(0), List: []uint32{1, 2}},
		{Kind: transcript.Draw, Enrollment: 7, Task: c(0), Number: 2},
		{Kind: transcript.Draw, Enrollment: 99, Task: c(0)},
		{Kind: transcript.Report, Enrollment: 8, Task: c(0)},
		{Kind: transcript.Split, Task: c(0)},
		{Kind: transcript.Combine, Task: c(1), List: []uint32{1}},
		{Kind: transcript.Handover, Enrollment: 8, Task: c(1)},
	} {
		written.Append(event)
	}
	written.CloseRecord()
	got := new(Transcript)
	err := got.Read(history.Slice{Count: 1}, written.Records(), map[ident.Enrollment]uint32{7: 0, 8: 1})
	if err != nil || !slices.Equal(got.Charges, []Charge{{0, c(0)}, {1, c(1)}}) || !slices.Equal(got.Inputs[c(0)], []uint32{1, 2}) {
		t.Errorf("got %v, %v", got, err)
	}
}
