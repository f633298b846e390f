package tensorop

import (
	"slices"

	"capline/guest/workspace"
)

// A Recorder is workspace.Imports for one module. It checks each operation at once, and panics with a Misuse.
// Operations wait in a list until the module fetches something, or the list is full.
type Recorder struct {
	data []byte
	// send has a list done, and returns what it fetched. It panics if it cannot.
	send   func(List) []float32
	bounds Bounds
	list   List
	// held is how many positions each cache holds, and heldAtStart what Keep noted. That is nil until then.
	held, heldAtStart []uint32
}

var _ workspace.Imports = (*Recorder)(nil)

// NewRecorder returns one that has no workspace yet.
func NewRecorder(data []byte, send func(List) (fetched []float32)) *Recorder {
	return &Recorder{data: data, send: send, bounds: Bounds{DataSize: uint64(len(data))}}
}

// Bounds are final once the workspace is reserved.
func (r *Recorder) Bounds() Bounds { return r.bounds }

// DataSize is the length of the data.
func (r *Recorder) DataSize() uint64 { return r.bounds.DataSize }

// Read copies data.
func (r *Recorder) Read(to []byte, offset uint64) {
	RequireData(r.DataSize(), offset, uint64(len(to)))
	copy(to, r.data[offset:])
}

// Reserve fixes the workspace's shape.
func (r *Recorder) Reserve(s workspace.Shape) {
	Require(r.bounds.Floats == 0 && r.heldAtStart == nil, ErrReserve)
	Require(CheckShape(s) == nil, ErrShape)
	r.bounds.Shape, r.held = s, make([]uint32, s.Caches)
}

// Keep ends the module's start, and sends what that has left waiting.
func (r *Recorder) Keep() {
	if len(r.list.Ops) > 0 {
		r.flush()
	}
	r.heldAtStart = append([]uint32{}, r.held...)
}

// Rewind forgets a call. What it never fetched is never done.
func (r *Recorder) Rewind() {
	r.list = List{r.list.Ops[:0], r.list.Written[:0]}
	copy(r.held, r.heldAtStart)
}

// Do records any operation but Write and Fetch.
func (r *Recorder) Do(op *workspace.Op) {
	Require(op.Kind != workspace.Write && op.Kind != workspace.Fetch, ErrOption)
	r.require(op)
	switch op.Kind {
	case workspace.Store:
		Require(op.Position <= r.held[op.Cache], ErrCache)
		r.held[op.Cache] = op.Position + op.Second.Count
	case workspace.Recall:
		Require(op.Position <= r.held[op.Cache], ErrCache)
	}
	r.add(op, nil)
}

func (r *Recorder) require(op *workspace.Op) {
	Require(r.bounds.Floats > 0, ErrReserve)
	r.bounds.require(op)
}

func (r *Recorder) add(op *workspace.Op, written []float32) {
	if len(r.list.Ops) == MaxOps || len(r.list.Written)+len(written) > MaxNumbers {
		r.flush()
	}
	r.list.Ops, r.list.Written = append(r.list.Ops, *op), append(r.list.Written, written...)
}

func (r *Recorder) flush() []float32 {
	list := r.list
	r.list = List{list.Ops[:0], list.Written[:0]}
	return r.send(list)
}

// Write records the numbers as they are now.
func (r *Recorder) Write(to workspace.Rows, numbers []float32) {
	op := workspace.Op{Step: workspace.Step{Kind: workspace.Write}, To: to}
	r.require(&op)
	inParts(to, numbers, func(part workspace.Rows, own []float32) {
		op.To = part
		r.add(&op, own)
	})
}

// Fetch waits for all that has been recorded.
func (r *Recorder) Fetch(numbers []float32, from workspace.Rows) {
	op := workspace.Op{Step: workspace.Step{Kind: workspace.Fetch}, From: from}
	r.require(&op)
	inParts(from, numbers, func(part workspace.Rows, own []float32) {
		op.From = part
		r.add(&op, nil)
		copy(own, r.flush())
	})
}

// inParts divides rows, and their numbers with no gaps, into parts of at most MaxNumbers.
func inParts(rows workspace.Rows, all []float32, visit func(workspace.Rows, []float32)) {
	Require(uint64(len(all)) >= numbers(rows), ErrPlace)
	width := int(rows.Width)
	for top, most := 0, max(1, MaxNumbers/width); top < rows.Len(); top += most {
		some, column := rows.Slice(top, min(top+most, rows.Len())), 0
		for own := range slices.Chunk(all[top*width:][:some.Len()*width], MaxNumbers) {
			visit(some.Columns(column, column+len(own)/some.Len()), own)
			column += len(own)
		}
	}
}
