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
	// A matrix unit instead fetches AheadLines lines of the cache in all, from AheadLine on.
	AheadLine  uintptr
	AheadLines int
	// Home is where the outputs will end up, in rows HomePitch numbers apart. It is such a hint too.
	Home      uintptr
	HomePitch int

	// Only the first Columns are wanted, and the others may be left alone.
	Columns int
	// A row's floats are LeftStep bytes apart.
	LeftStep int
	// Keep, if set, has the factors by which what To held is added to a product of floats.
	Keep *Line
	// Factor scales a product of pairs.
	Factor float32

	// Each time that a matrix unit multiplies its tiles, it fetches aheadRun bytes and scales scaleRun rows of the last
	// pass, whose outputs lie toBytes apart.
	aheadRun, scaleRun, toBytes int
	// top is the first row of its pass, and unscaled counts those that the last pass has left.
	top, unscaled int //nolint:unused // Only assembly uses them.
	// sums has room for a matrix unit's results, from where a line of the cache begins.
	sums [(MatrixRows + 1) * Lanes]int32 //nolint:unused // Only assembly uses it.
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
	switch {
	case s.matrixBytes != nil && t.suitsMatrixUnit():
		s.multiplyOnMatrixUnit(t)
	case s.halfBytes != nil && t.Columns <= Lanes/2:
		s.multiplyIntegers(t, s.halfBytes)
	default:
		s.multiplyIntegers(t, s.bytes)
	}
}

// A matrix unit takes MatrixRows rows at once, in two halves, and matrixSteps steps.
const MatrixRows, matrixSteps = 32, 16

// HasMatrixUnit reports whether products of bytes in one group are fastest with MatrixRows rows.
func (s *Set) HasMatrixUnit() bool { return s.matrixBytes != nil }

// suitsMatrixUnit also checks that Left has whole halves, since the unit reads the rows that are not wanted too.
// One row waits on memory, and does so for less time on the vector unit.
func (t *Tile) suitsMatrixUnit() bool {
	lastRead := (t.Rows - 1) | (MatrixRows/2 - 1)
	return t.Rows > 1 && t.Groups == 1 && t.Steps%matrixSteps == 0 && lastRead*t.LeftPitch+4*t.Steps <= len(t.Left)
}

func (s *Set) multiplyOnMatrixUnit(t *Tile) {
	const half = MatrixRows / 2
	runs, few := t.Steps/matrixSteps, t.Rows%MatrixRows
	if few > half {
		few = 0
	}
	t.aheadRun, t.scaleRun, t.toBytes = 0, int(uint32(MatrixRows+runs-1)/uint32(runs)), 4*t.ToPitch
	if t.AheadLines > 0 {
		runs *= (t.Rows + half - 1) / half
		t.aheadRun = 64 * min((t.AheadLines+runs-1)/runs, Lanes+8)
	}
	t.Rows -= few
	if t.Rows > 0 {
		s.matrixBytes(t)
		if few == 0 {
			return
		}
		t.moveOn()
		t.Roundings, t.AheadLine = t.Roundings[t.Rows:], t.AheadLine+uintptr(t.Rows/half*t.Steps/matrixSteps*t.aheadRun)
	}
	t.Rows = few
	s.fewMatrixBytes(t)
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
	need(Lanes, t.Columns, 1, 1)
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
