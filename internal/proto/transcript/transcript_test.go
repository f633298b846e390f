package transcript

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"capline/internal/base/image"
	"capline/internal/proto/ident"
)

// randomEvent draws from few values, so that fields often repeat and are left out.
func randomEvent(r *rand.Rand) Event {
	value := func() uint32 { return []uint32{0, 1, 300, 1<<32 - 1}[r.IntN(4)] }
	event := Event{Kind: Kind(r.IntN(int(Kinds)))}
	has := kinds[event.Kind].fields
	if has&hasEnrollment != 0 {
		event.Enrollment = ident.Enrollment(value())
	}
	if has&hasTask != 0 {
		event.Task = ident.Task(value())
	}
	if has&hasNumber != 0 {
		event.Number = value()
	}
	if has&hasList != 0 {
		event.List = []uint32{value(), value()}
	}
	return event
}

func readAll(records ...[]byte) (events []Event, err error) {
	for _, record := range records {
		err = errors.Join(err, Read(record, func(event Event) error {
			event.List = append([]uint32(nil), event.List...)
			events = append(events, event)
			return nil
		}))
	}
	return events, err
}

func TestEventsReadBackAcrossRecordsAndSnapshotsAndClosedRecordsNeverChange(t *testing.T) {
	r, w := rand.New(rand.NewPCG(1, 1)), new(Writer)
	var (
		written []Event
		closed  []byte
	)
	for i := range 50_000 {
		written = append(written, randomEvent(r))
		if w.Append(written[i]); i%7000 != 0 {
			continue
		}
		if !bytes.HasPrefix(slices.Concat(w.Records()...), closed) {
			t.Fatal("a closed record changed")
		}
		closed = slices.Concat(w.Records()...)
		var saved bytes.Buffer
		write := image.Capture("", w.Visit)
		w = new(Writer)
		if err := errors.Join(write(&saved), image.Load(&saved, "", w.Visit)); err != nil {
			t.Fatal(err)
		}
	}
	w.CloseRecord()
	if read, err := readAll(w.Records()...); err != nil || len(w.Records()) < 3 || !reflect.DeepEqual(read, written) {
		t.Fatalf("%d events in %d records read back as %d, %v", len(written), len(w.Records()), len(read), err)
	}
}

func TestTheStoredFormNeverChanges(t *testing.T) {
	var w Writer
	for _, event := range []Event{
		{Kind: Open, Number: 1}, {Kind: Draw, Enrollment: 300, Task: 4}, {Kind: Report, Enrollment: 300, Task: 4},
		{Kind: Merge, List: []uint32{1, 2}}, {Kind: Cancel},
	} {
		w.Append(event)
	}
	w.CloseRecord()
	if want := [][]byte{{0, 1, 2, 0xac, 2, 4, 0xe4, 15, 2, 1, 2, 19}}; !reflect.DeepEqual(w.Records(), want) {
		t.Fatalf("the records are %v", w.Records())
	}
}

func TestAnUnknownOrCutEventIsRefused(t *testing.T) {
	for _, record := range [][]byte{{byte(Kinds)}, {byte(Draw), 1}, {byte(Merge), 200, 1}} {
		if events, err := readAll(record); err == nil || len(events) > 0 {
			t.Errorf("%v reads as %v", record, events)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte{0, 1, 2, 0xac, 2, 4, 0xe4, 15, 2, 1, 2, 19})
	f.Fuzz(func(t *testing.T, record []byte) {
		events, _ := readAll(record)
		var w Writer
		for _, event := range events {
			w.Append(event)
		}
		w.CloseRecord()
		if again, err := readAll(w.Records()...); err != nil || !reflect.DeepEqual(again, events) {
			t.Fatalf("%v is written and read as %v, %v", events, again, err)
		}
	})
}
