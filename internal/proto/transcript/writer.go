package transcript

import (
	"bytes"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/image"
	"capline/internal/proto/ident"
)

// recordSize is the length at which a record closes. It is just under one of the allocator's size classes.
const recordSize = 32<<10 - 512

// A Writer builds a transcript. The zero value is empty.
type Writer struct {
	records    [][]byte
	open       []byte
	enrollment ident.Enrollment
	task       ident.Task
}

// Append adds an event.
func (w *Writer) Append(event Event) {
	has, first := kinds[event.Kind].fields, len(w.open)
	b := append(w.open, byte(event.Kind))
	if has&hasEnrollment != 0 {
		if event.Enrollment == w.enrollment {
			b[first] |= sameEnrollment
		} else {
			b, w.enrollment = codec.AppendUint(b, event.Enrollment), event.Enrollment
		}
	}
	if has&hasTask != 0 {
		if event.Task == w.task {
			b[first] |= sameTask
		} else {
			b, w.task = codec.AppendUint(b, event.Task), event.Task
		}
	}
	if has&hasNumber != 0 {
		if event.Number == 0 {
			b[first] |= zeroNumber
		} else {
			b = codec.AppendUint(b, event.Number)
		}
	}
	if has&hasOptional != 0 && event.Number != 0 {
		b[first] |= withOptional
		b = codec.AppendUint(b, event.Number)
	}
	if has&hasList != 0 {
		b = codec.AppendList(b, event.List)
	}
	w.open = b
	if len(b) >= recordSize {
		w.CloseRecord()
	}
}

// CloseRecord makes the events so far visible in Records.
func (w *Writer) CloseRecord() {
	if len(w.open) > 0 {
		*w = Writer{records: append(w.records, bytes.Clone(w.open)), open: w.open[:0]}
	}
}

// Records returns the closed records, which never change.
func (w *Writer) Records() [][]byte { return slices.Clip(w.records) }

// OpenRecord returns the start of the next record, until the next change.
func (w *Writer) OpenRecord() []byte { return w.open }

// Visit saves or loads the transcript.
func (w *Writer) Visit(im *image.Image) {
	image.Slice(im, &w.records, image.Frozen)
	image.Bytes(im, &w.open)
	image.Int(im, &w.enrollment)
	image.Int(im, &w.task)
}
