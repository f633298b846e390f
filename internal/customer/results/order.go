package results

import (
	"fmt"
	"math"
	"os"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/safefile"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/roll"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A group's documents may lie far apart in the input, as families and copies do, so most of a job's rows may wait for their turn.
// waitingBytes bounds the long fields that do so in memory. The rest wait in a scratch file.
const waitingBytes = 32 << 20

// A rowOrder takes each of a job's outcomes in turn, and shows their labels as the documents stand in the input.
// Those that were kept follow the others.
type rowOrder struct {
	groups roll.Roll
	sent   int
	visit  func(Label) error
	order  *roll.Order[*waitingGroup]
	// room is what is left of waitingBytes.
	room  int
	aside fieldFile
}

type waitingGroup struct {
	outcome
	// counted is set once its long fields have taken room, or been set aside. Those that were have their spans, by document.
	counted bool
	spans   []span
}

func inRowOrder(j *jobdir.Job, visit func(Label) error) (*rowOrder, error) {
	groups, err := j.Contents().Roll()
	return &rowOrder{groups: groups, sent: int(j.Record().Terms.Groups), visit: visit, room: waitingBytes, aside: fieldFile{dir: j.Path()}}, err
}

func (r *rowOrder) close() {
	if r.aside.file != nil {
		r.aside.discard()
	}
}

func (r *rowOrder) add(o outcome) error {
	number := int(o.Place)
	if number >= len(r.groups) {
		for i := range o.IDs {
			if o.rows[i].state == elsewhere {
				continue
			} else if err := r.visit(o.label(i)); err != nil {
				return err
			}
		}
		return nil
	}
	switch number {
	case r.sent: // That is 0 too in a job that sent nothing.
		r.order = roll.NewOrder[*waitingGroup](r.groups, r.sent, len(r.groups))
	case 0:
		r.order = roll.NewOrder[*waitingGroup](r.groups, 0, r.sent)
	}
	o.IDs, o.combined, o.records = slices.Clone(o.IDs), nil, nil
	g := &waitingGroup{outcome: o}
	if err := r.order.Add(number, g, r.show); err != nil {
		return err
	}
	return r.keep(g)
}

func (r *rowOrder) show(g *waitingGroup, i int) (err error) {
	if i >= len(g.IDs) || g.rows[i].state == elsewhere { // It has no ID until the upload has come to it.
		return nil
	}
	label := g.label(i)
	g.rows[i].Fields = nil
	if g.counted {
		r.room += longBytes(label.Fields)
	}
	if g.spans != nil && g.spans[i].length > 0 {
		label.Fields, err = r.aside.read(g.spans[i])
		if err != nil {
			return err
		}
	}
	return r.visit(label)
}

// keep finds a place for the fields that have not been shown.
func (r *rowOrder) keep(g *waitingGroup) (err error) {
	g.counted = true
	for i := 0; i < len(g.rows) && err == nil; i++ {
		if size := longBytes(g.rows[i].Fields); size <= r.room {
			r.room -= size
			continue
		}
		if g.spans == nil {
			g.spans = make([]span, len(g.rows))
		}
		g.spans[i], err = r.aside.write(g.rows[i].Fields)
		g.rows[i].Fields = nil
	}
	return err
}

// longBytes is the memory of some fields, or zero if that is little more than any row takes.
func longBytes(fields []function.Field) (size int) {
	for _, field := range fields {
		size += field.Size()
	}
	if size <= spec.MaxLabelBytes {
		return 0
	}
	return size
}

// A fieldFile is made when it is first needed.
type fieldFile struct {
	dir     string
	file    *os.File
	discard func()
	end     int64
	buffer  []byte
}

type span struct {
	start  int64
	length int
}

func (f *fieldFile) write(fields []function.Field) (at span, err error) {
	b := codec.AppendLen(f.buffer[:0], len(fields))
	for _, field := range fields {
		if b = codec.AppendBool(codec.AppendBytes(b, []byte(field.Name)), field.Vector != nil); field.Vector == nil {
			b = codec.AppendBytes(b, field.Value)
			continue
		}
		b = codec.AppendLen(b, len(field.Vector))
		for _, number := range field.Vector {
			b = codec.AppendUint(b, math.Float32bits(number))
		}
	}
	if f.file == nil {
		f.file, f.discard, err = safefile.Scratch(f.dir)
	}
	at, f.buffer = (span{f.end, len(b)}), b
	if err == nil {
		f.end += int64(len(b))
		_, err = f.file.WriteAt(b, at.start)
	}
	if err != nil {
		return at, fmt.Errorf("putting the job's rows in order takes a scratch file: %w", err)
	}
	return at, nil
}

func (f *fieldFile) read(at span) ([]function.Field, error) {
	b := make([]byte, at.length)
	if _, err := f.file.ReadAt(b, at.start); err != nil {
		return nil, err
	}
	r := codec.NewReader(b)
	fields := make([]function.Field, r.Len(len(b)))
	for i := range fields {
		name, isVector := string(r.Bytes(len(b))), r.Bool()
		if !isVector {
			fields[i] = function.Field{Name: name, Value: r.Bytes(len(b))}
			continue
		}
		vector := make([]float32, r.Len(len(b)))
		for k := range vector {
			vector[k] = math.Float32frombits(codec.Uint[uint32](&r))
		}
		fields[i] = function.Field{Name: name, Vector: vector}
	}
	return fields, r.Done()
}
