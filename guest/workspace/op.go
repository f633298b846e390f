package workspace

import (
	"math"

	"capline/guest/tensor"
)

// An Op is one operation as the import "do" reads it: 128 bytes, in little-endian order. The method of Host that is
// named as its Kind says which fields count. The others are ignored.
type Op struct {
	Step
	To, From, Second, Third Rows
	// Position is that of the first row in Rotate and Store, and how many keys there are in Recall.
	Position uint32
	_        uint32
}

// A Step is the part of an Op that is the same for every document. A machine may do operations with equal steps together.
type Step struct {
	Kind  Kind
	Flags Flags
	// Offset is where the data has the weights, and Up where it has the second matrix of Gated.
	Offset, Up            uint64
	Bits, Group, Rotation uint32
	Then                  tensor.Activation
	TableRows, HeadSize   uint32
	// NumberBits is a float32: a norm's epsilon, or an attention's scale.
	NumberBits uint32
	Cache      uint32
}

// A Kind is what an Op does.
type Kind uint32

// The kinds. Write and Fetch have imports of their own, which "do" does not stand in for.
const (
	Write Kind = iota + 1
	Fetch
	Copy
	Lookup
	Add
	Linear
	Gated
	Normalize
	Rotate
	Attend
	Store
	Recall
	Highest
)

// Flags are an operation's switches.
type Flags uint32

// The flags are the fields of these names in tensor.Norm and tensor.Attention.
const (
	Centred Flags = 1 << iota
	Causal
	Rounded
)

// If returns the flags, or none.
func (f Flags) If(wanted bool) Flags {
	if wanted {
		return f
	}
	return 0
}

// Has reports whether a flag is set.
func (s Step) Has(f Flags) bool { return s.Flags&f != 0 }

// Number is the step's epsilon or scale.
func (s Step) Number() float32 { return math.Float32frombits(s.NumberBits) }

// Matrix is that of Linear, or the first of Gated.
func (s Step) Matrix() tensor.Matrix {
	return tensor.Matrix{Offset: s.Offset, Bits: int(s.Bits), Group: int(s.Group), Rotation: int(s.Rotation)}
}

// UpMatrix is the second of Gated.
func (s Step) UpMatrix() tensor.Matrix {
	s.Offset = s.Up
	return s.Matrix()
}

// Table is that of Lookup.
func (s Step) Table() tensor.Table {
	return tensor.Table{Offset: s.Offset, Rows: int(s.TableRows), Bits: int(s.Bits)}
}

// Norm is that of Normalize.
func (s Step) Norm() tensor.Norm {
	return tensor.Norm{Offset: s.Offset, Epsilon: s.Number(), Centred: s.Has(Centred)}
}

// Attention is that of Attend.
func (s Step) Attention() tensor.Attention {
	return tensor.Attention{HeadSize: int(s.HeadSize), Scale: s.Number(), Causal: s.Has(Causal), Rounded: s.Has(Rounded)}
}

// word narrows a size. One that does not fit stays too large for every rule.
func word(n int) uint32 { return uint32(min(uint64(n), math.MaxUint32)) }

// LookupStep is the step of Host.Lookup.
func LookupStep(t tensor.Table) Step {
	return Step{Kind: Lookup, Offset: t.Offset, TableRows: word(t.Rows), Bits: word(t.Bits)}
}

// LinearStep is the step of Host.Linear.
func LinearStep(m tensor.Matrix, then tensor.Activation) Step {
	return Step{Kind: Linear, Offset: m.Offset, Bits: word(m.Bits), Group: word(m.Group), Rotation: word(m.Rotation), Then: then}
}

// GatedStep is the step of Host.Gated, whose second matrix is at up.
func GatedStep(gate tensor.Matrix, up uint64, then tensor.Activation) Step {
	s := LinearStep(gate, then)
	s.Kind, s.Up = Gated, up
	return s
}

// NormalizeStep is the step of Host.Normalize if headSize is 0, and else of Host.NormalizeHeads.
func NormalizeStep(n tensor.Norm, headSize int) Step {
	return Step{Kind: Normalize, Flags: Centred.If(n.Centred), Offset: n.Offset, NumberBits: math.Float32bits(n.Epsilon), HeadSize: word(headSize)}
}

// RotateStep is the step of Host.Rotate.
func RotateStep(headSize int, turns uint64) Step {
	return Step{Kind: Rotate, HeadSize: word(headSize), Offset: turns}
}

// AttendStep is the step of Host.Attend.
func AttendStep(a tensor.Attention) Step {
	return Step{Kind: Attend, Flags: Causal.If(a.Causal) | Rounded.If(a.Rounded), HeadSize: word(a.HeadSize), NumberBits: math.Float32bits(a.Scale)}
}
