// Package tensorop has the tensor operations as data: the rules for their arguments, the lists in which a module's
// operations wait, and the interface of a back end that does such lists for several documents. It has no arithmetic.
package tensorop

import (
	"capline/guest/tensor"
	"capline/guest/workspace"
)

// MaxWorkspace bounds a workspace's bytes, so that 32 bits address it.
const MaxWorkspace = 1<<31 - 1

// Bounds are all that the rules know of a module.
type Bounds struct {
	workspace.Shape
	DataSize uint64
}

// CheckShape reports whether a workspace may have this shape.
func CheckShape(s workspace.Shape) error {
	cacheable := s.Tokens > 0 && s.Tokens <= tensor.MaxTokens && workspace.Cacheable(int(s.Width), int(s.HeadSize))
	if s.Floats == 0 || s.Caches > workspace.MaxCaches || s.Caches > 0 && !cacheable || s.Bytes() > MaxWorkspace {
		return ErrShape
	}
	return nil
}

// Check reports the first rule that a list breaks. A list that passes stays within its workspace and the data, whatever
// they hold. That its caches hold the positions which it reads takes their history, so only a Recorder checks that.
func (b Bounds) Check(l List) error {
	if err := CheckShape(b.Shape); err != nil {
		return err
	}
	return Caught(func() {
		var written, fetched uint64
		for i := range l.Ops {
			switch op := &l.Ops[i]; b.require(op) {
			case workspace.Write:
				written += numbers(op.To)
			case workspace.Fetch:
				fetched += numbers(op.From)
			}
		}
		Require(len(l.Ops) <= MaxOps && written == uint64(len(l.Written)) && max(written, fetched) <= MaxNumbers, ErrShape)
	})
}

func numbers(r workspace.Rows) uint64 { return uint64(r.Count) * uint64(r.Width) }

func (b Bounds) span(r workspace.Rows) Span {
	return Span{uint64(r.At), int(r.Count), int(r.Width), int(r.Pitch), int(b.Floats - min(r.At, b.Floats))}
}

// require returns the kind of an operation that keeps the rules.
func (b Bounds) require(op *workspace.Op) workspace.Kind {
	o := Operands{b.span(op.To), b.span(op.From), b.span(op.Second), b.span(op.Third)}
	switch op.Kind {
	case workspace.Write:
		apart(o.To)
	case workspace.Fetch:
		apart(o.From)
	case workspace.Copy:
		apart(o.To, o.From)
		Require(sameShape(o.To, o.From), ErrShape)
	case workspace.Highest:
		apart(o.To, o.From)
		Require(o.To.Count == o.From.Count && o.To.Width == 1, ErrShape)
	case workspace.Store:
		apart(o.Second)
		apart(o.Third)
		Require(op.Cache < b.Caches && uint64(op.Position)+uint64(op.Second.Count) <= uint64(b.Tokens), ErrCache)
		Require(sameShape(o.Second, o.Third) && op.Second.Width == b.Width, ErrShape)
	case workspace.Recall:
		apart(o.To, o.From)
		Require(op.Cache < b.Caches && op.Position > 0 && op.Position <= b.Tokens, ErrCache)
		Require(sameShape(o.To, o.From) && op.From.Width%b.Width == 0, ErrShape)
		Require(!op.Has(workspace.Causal) || op.From.Count <= op.Position, ErrShape)
	case workspace.Rotate:
		Require(op.Offset <= b.DataSize && op.HeadSize <= tensor.MaxPitch, ErrData)
		s := op.Step
		s.Offset = Turns(op)
		o.Require(s, b.DataSize)
	default:
		o.Require(op.Step, b.DataSize)
	}
	return op.Kind
}

// Turns is where the data has the rotary embeddings of the first row of a Rotate.
func Turns(op *workspace.Op) uint64 { return op.Offset + 4*uint64(op.Position)*uint64(op.HeadSize) }
