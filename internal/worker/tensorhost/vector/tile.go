package vector

import "unsafe"

// TileRows is how many rows of a Tile are multiplied at once. With six, every set keeps all its sums in registers.
const TileRows = 6

// LineBytes is the size of one step of a tile's right.
const LineBytes = 4 * Lanes

// A Tile is the product of rows with Lanes columns. A step takes four bytes of each row and of each column:
// four integers of 8 bits, two of 16, or one float. Multiplying uses it up: its rows and hints move on.
type Tile struct {
	// To has Rows rows of Lanes numbers, ToPitch numbers apart.
	To            []float32
	Rows, ToPitch int
	// Left has the rows LeftPitch bytes apart. Right has a line for each step.
	Left, Right      []byte
	LeftPitch, Steps int

	// Integers come in Groups of Steps each. Scales has a line for each group. Roundings has TileRows entries for each
	// group of the first TileRows rows, and so on.
	Groups    int
	Roundings []Rounding
	Scales    []float32
	Biases    *Line
	// Ahead is what will be needed next. Each step has the cache fetch from there, and moves on by AheadStep bytes.
	// That is a hint, which can neither fault nor change a result.
	Ahead     uintptr
	AheadStep int
	// Home is where the outputs will end up, in rows HomePitch numbers apart. It is such a hint too.
	Home      uintptr
	HomePitch int

	// A row's floats are LeftStep bytes apart. Only the first Columns are wanted, and the others may be left alone.
	LeftStep, Columns int
	// Keep, if set, has the factors by which what To held is added to a product of floats.
	Keep *Line
	// Factor scales a product of pairs.
	Factor float32
}

// A Rounding is what a group of integers needs beside them.
type Rounding struct {
	Scale float32
	// Offset undoes the 128 that is added to each weight of 8 bits: it is -128 times the sum of the group.
	Offset int32
}

// MultiplyBytes sets To to the biases plus the scaled product of 8-bit integers. It is clean.
func (s *Set) MultiplyBytes(t *Tile) {
	if s.Widens {
		t.checkIntegers(8)
	} else {
		t.checkIntegers(4)
	}
	s.multiplyIntegers(t, s.bytes)
}

// MultiplyWords is MultiplyBytes for 16 bits. A group's sum wraps around at 32.
func (s *Set) MultiplyWords(t *Tile) {
	t.checkIntegers(4)
	s.multiplyIntegers(t, s.words)
}

func (s *Set) multiplyIntegers(t *Tile, some func(*Tile)) {
	rest := t.Rows
	for t.Rows = TileRows; rest > TileRows; rest -= TileRows {
		some(t)
		t.moveOn()
		t.Roundings = t.Roundings[t.Groups*TileRows:]
		t.Ahead, t.Home = t.Ahead+uintptr(t.Groups*t.Steps*s.Passes*t.AheadStep), t.Home+uintptr(4*TileRows*t.HomePitch)
	}
	t.Rows = rest
	some(t)
}

// moveOn passes the rows that have been multiplied.
func (t *Tile) moveOn() {
	t.To = t.To[t.Rows*t.ToPitch:]
	t.Left = t.Left[t.Rows*t.LeftPitch:]
}

// MultiplyFloats sets To to the product of floats.
func (s *Set) MultiplyFloats(t *Tile) {
	if t.Columns <= Lanes*3/4 {
		t.multiply(s.fewFloats)
	} else {
		t.multiply(s.floats)
	}
}

// MultiplyPairs is MultiplyFloats with two 16-bit integers in the place of each float of Left and Right. A sum wraps around at 32.
func (s *Set) MultiplyPairs(t *Tile) { t.multiply(s.pairs) }

func (t *Tile) multiply(some func(*Tile)) {
	t.check(t.Steps, t.LeftStep, 4)
	need(Lanes, t.Columns, 1, 1)
	rest := t.Rows
	for ; rest > TileRows; rest -= t.Rows {
		t.Rows = min(TileRows, rest/2) // A last part of one or two rows would leave the processor waiting.
		some(t)
		t.moveOn()
	}
	t.Rows = rest
	some(t)
}

func (t *Tile) checkIntegers(stepBytes int) {
	need(len(t.Right), t.Steps, t.Groups, 0) // So their product is a true one.
	t.check(t.Groups*t.Steps, stepBytes, stepBytes)
	need(len(t.Roundings), (t.Rows+TileRows-1)/TileRows, t.Groups*TileRows, t.Groups*TileRows)
	need(len(t.Scales), t.Groups, Lanes, Lanes)
	_ = *t.Biases
}

func (t *Tile) check(steps, leftStep, stepBytes int) {
	need(len(t.To), t.Rows, t.ToPitch, Lanes)
	need(len(t.Right), steps, LineBytes, LineBytes)
	need(len(t.Left), steps, leftStep, stepBytes)
	need(len(t.Left)-(steps-1)*leftStep, t.Rows, t.LeftPitch, stepBytes)
}

// A number is what View can see memory as.
type number interface {
	byte | int8 | int16 | uint16 | uint32 | float32
}

// View returns the same memory as numbers of another type. The caller sees to their alignment.
func View[To, From number](from []From) []To {
	size := uintptr(len(from)) * unsafe.Sizeof(From(0)) / unsafe.Sizeof(To(0))
	if size == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(&from[0])), size)
}
