package tensorop

import (
	"math"
	"math/bits"

	"capline/guest/tensor"
	"capline/guest/workspace"
)

// A Misuse is the rule that an operation's arguments broke. It quotes none of them, since they may come from a document.
type Misuse string

func (m Misuse) Error() string { return string(m) }

// The misuses.
const (
	ErrShape   Misuse = "a tensor's shape does not suit the operation, or passes a limit"
	ErrPlace   Misuse = "a tensor lies outside the memory, or is not aligned"
	ErrOverlap Misuse = "a tensor that is written overlaps another"
	ErrData    Misuse = "weights lie outside the data, or are not aligned"
	ErrOption  Misuse = "a tensor operation has an option that is not allowed"
	ErrID      Misuse = "an ID is not in its table"
	ErrCache   Misuse = "a cache does not exist, or does not hold those positions"
	ErrReserve Misuse = "a workspace must be reserved once, as a reactor starts, and before it is used"
)

// Require panics unless a rule holds.
func Require(holds bool, otherwise Misuse) {
	if !holds {
		panic(otherwise)
	}
}

// Caught returns the Misuse with which check panics, if it does.
func Caught(check func()) (err error) {
	defer func() {
		switch reason := recover().(type) {
		case nil:
		case Misuse:
			err = reason
		default:
			panic(reason)
		}
	}()
	check()
	return nil
}

// A Span is where rows lie, in a workspace or in a module's memory. From At on there is Room for so many numbers.
type Span struct {
	At                        uint64
	Count, Width, Pitch, Room int
}

// Extent counts all from the first number of the rows to the last, once it has checked their shape.
func (s Span) Extent() int {
	Require(s.Count > 0 && s.Width > 0 && s.Pitch >= s.Width && s.Pitch <= tensor.MaxPitch, ErrShape)
	Require(s.Width <= s.Room && s.Count-1 <= (s.Room-s.Width)/s.Pitch, ErrPlace)
	return (s.Count-1)*s.Pitch + s.Width
}

// apart also checks the shapes of all. An output that overlapped an input would show the order of the work.
func apart(written Span, others ...Span) {
	end := written.At + uint64(written.Extent())
	for _, other := range others {
		otherEnd := other.At + uint64(other.Extent())
		Require(written.At >= otherEnd || other.At >= end, ErrOverlap)
	}
}

func sameShape(a, b Span) bool { return a.Count == b.Count && a.Width == b.Width }

// RequireData checks that data of a size has so many bytes at an offset.
func RequireData(dataSize, offset, bytes uint64) {
	Require(offset <= dataSize && bytes <= dataSize-offset, ErrData)
}

// Operands are an operation's rows, in either set.
type Operands struct{ To, From, Second, Third Span }

// Require checks one of the operations that both sets have.
func (o Operands) Require(s workspace.Step, dataSize uint64) {
	to, from, head := o.To, o.From, int(s.HeadSize)
	weights := func(offset, bytes uint64) {
		Require(offset%4 == 0, ErrData)
		RequireData(dataSize, offset, bytes)
	}
	switch s.Kind {
	case workspace.Lookup:
		apart(to, from)
		Require(from.Count == to.Count && from.Width == 1 && s.TableRows > 0 && s.TableRows <= math.MaxInt32, ErrShape)
		Require(s.Bits == 16 || s.Bits == 32, ErrOption)
		weights(s.Offset, uint64(s.TableRows)*uint64(to.Width)*uint64(s.Bits/8))
	case workspace.Add:
		apart(to, from)
		Require(to.Width == from.Width && (to.Count == from.Count || to.Count == 1), ErrShape)
	case workspace.Linear, workspace.Gated:
		o.requireProduct(s)
		size := s.Matrix().Bytes(from.Width, to.Width)
		weights(s.Offset, size)
		if s.Kind == workspace.Gated {
			weights(s.Up, size)
		}
	case workspace.Normalize:
		weights(s.Offset, 8*uint64(o.requireNorm(head)))
	case workspace.Rotate:
		apart(to)
		Require(head > 0 && head%2 == 0 && to.Width%head == 0, ErrShape)
		weights(s.Offset, 4*uint64(to.Count)*uint64(head))
	case workspace.Attend:
		keys := o.Second
		apart(to, from, keys, o.Third)
		Require(sameShape(to, from) && sameShape(keys, o.Third) && keys.Count <= tensor.MaxTokens, ErrShape)
		Require(head > 0 && head <= tensor.MaxHeadSize && keys.Width%head == 0 && from.Width%keys.Width == 0, ErrShape)
		Require(!s.Has(workspace.Causal) || from.Count <= keys.Count, ErrShape)
	default:
		panic(ErrOption)
	}
}

func (o Operands) requireProduct(s workspace.Step) {
	apart(o.To, o.From)
	Require(o.To.Count == o.From.Count, ErrShape)
	Require(s.Bits == 8 || s.Bits == 16, ErrOption)
	Require(s.Group > 0 && s.Group <= tensor.MaxWidth && s.Group%tensor.Panel == 0, ErrOption)
	Require(s.Rotation == 0 || s.Rotation >= tensor.Panel && bits.OnesCount32(s.Rotation) == 1 && s.Group%s.Rotation == 0, ErrOption)
	Require(s.Then <= tensor.Tanh, ErrOption)
	group := int(s.Group)
	Require((o.From.Width+group-1)/group*group <= tensor.MaxWidth, ErrShape)
}

// requireNorm returns the width of what is normalized together.
func (o Operands) requireNorm(head int) int {
	to, state, change := o.To, o.From, o.Second
	apart(state)
	apart(to)
	Require(sameShape(to, state), ErrShape)
	if inPlace := to.At == state.At && to.Pitch == state.Pitch; !inPlace {
		apart(to, state)
	}
	if change.Count != 0 {
		Require(sameShape(change, state), ErrShape)
		apart(change, to, state)
	}
	if head == 0 {
		return state.Width
	}
	Require(head > 0 && state.Width%head == 0, ErrShape)
	return head
}
