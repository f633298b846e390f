package check

import (
	"slices"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func TestASplitCombinesPartsAreChargedOnlyToThoseWhoPaidForIt(t *testing.T) {
	c := ident.CombineTask
	book := newChargeBook(map[ident.Enrollment]uint32{7: 0, 8: 1})
	for _, event := range []transcript.Event{
		{Kind: transcript.Combine, Task: c(0), List: []uint32{1, 2}},
		{Kind: transcript.Draw, Enrollment: 7, Task: c(0)},
		{Kind: transcript.Draw, Enrollment: 99, Task: c(0)},
		{Kind: transcript.Report, Enrollment: 8, Task: c(0)},
		{Kind: transcript.Split, Task: c(0)},
		{Kind: transcript.Combine, Task: c(1), List: []uint32{1}},
		{Kind: transcript.Combine, Task: c(2), List: []uint32{2}},
		{Kind: transcript.Combine, Task: c(3), List: []uint32{3}},
		{Kind: transcript.Handover, Enrollment: 8, Task: c(3)},
	} {
		if err := book.enter(event); err != nil {
			t.Fatal(err)
		}
	}
	want := []Charge{{Enrollment: 0, Task: c(0)}, {Enrollment: 0, Task: c(1)}, {Enrollment: 0, Task: c(2)}, {Enrollment: 1, Task: c(3)}}
	if !slices.Equal(book.Charges, want) {
		t.Errorf("got %v, want %v", book.Charges, want)
	}
}
