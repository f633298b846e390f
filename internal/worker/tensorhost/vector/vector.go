// Package vector has the inner loops of the tensor operations, once for each set of instructions.
//
// The loops in Go define the results. The others give the same bits, except that a NaN may be another NaN. For that,
// every sum of floats has an order that owes nothing to the width of a register: a row is summed in Lanes running
// totals, and a product of matrices by one chain of fused multiply-adds for each output.
//
// No argument makes a loop leave its slices. A row loop stops at the end of the shortest, and a Tile is checked in Go.
package vector

//go:generate go run ./gen

// Lanes is how many numbers a row loop takes at a step. It leaves alone what is left over.
const Lanes = 64

// TurnLanes stands in for Lanes in Turn, since half a head is shorter.
const TurnLanes = 16

// TotalLanes is how many running totals the weights of attention in integers have.
const TotalLanes = 16

// A Line has one number for each lane.
type Line = [Lanes]float32

// An Activation writes a function of each line of from to to, where the lines begin pitch numbers apart.
type Activation func(to []float32, pitch int, from []float32)

// Rows are the loops over rows. Those marked clean write negative infinity in place of a NaN.
type Rows struct {
	// Sum adds x up, and Squares the squares of x - mean.
	Sum     func(x []float32) float32
	Squares func(x []float32, mean float32) float32
	// Peak is the largest magnitude that is no NaN. Here and in rounding, the lines that are read begin pitch numbers apart.
	Peak func(x []float32, pitch int) float32
	// Weigh sets to to from * gains, and Spread multiplies each line of that by Hadamard's matrix. Both return its Peak.
	Weigh, Spread func(to, from, gains []float32) float32
	// Butterfly sets a and b to their sum and their difference.
	Butterfly func(a, b []float32)
	// RoundBytes and RoundWords round from * factor to even, within ±limit. They return the sum of what they wrote.
	RoundBytes func(to []int8, from []float32, pitch int, factor, limit float32) float32
	RoundWords func(to []int16, from []float32, pitch int, factor, limit float32) float32
	// RoundPairs rounds so too, and writes in the place of each float a word of a and then one of b.
	RoundPairs func(to, a, b []float32, pitch int, factor, limit float32)

	// Highest raises each lane of highest to the greatest that any line of x has there.
	Highest func(x []float32, highest *Line)
	// Powers sets x to 2^(x - highest), which is exactly 0 from 2^-60 down, and adds its lines to totals.
	Powers func(x []float32, highest, totals *Line)
	// PowerPairs is a rougher Powers of a and b, times 2^curve.PairedBits. It writes them to a as RoundPairs would.
	PowerPairs func(a, b []float32, highest, totals *Line)
	// Scale multiplies each line by factors, and Divide by their reciprocals. Both are clean.
	Scale, Divide func(x []float32, factors *Line)

	// Greatest is the greatest number that is no NaN, or negative infinity.
	Greatest func(x []float32) float32
	// The next three turn scores into weights of 15 bits. They return the sum of the unrounded weights times the inverses,
	// in TotalLanes running totals, and leave other sums at sums[0] and sums[TotalLanes].
	//
	// WeightBytes writes the two bytes of each weight, both with a sign. A line's keys go in the order 0, 16, 32, 48, 1 and so on.
	// Its sums are the bits of integers: that of high, and that of the whole weights, each plus 128, which may wrap around.
	WeightBytes func(high, low []int8, scores, inverses []float32, sums *Line, highest float32) float32
	// WeightWords writes those bytes as words, in the keys' own order, and sums each. WholeWeights does not divide them.
	WeightWords  func(high, low []int16, scores, inverses []float32, sums *Line, highest float32) float32
	WholeWeights func(to []int16, scores, inverses []float32, sums *Line, highest float32) float32
	// Join sets to to (256 high + low) * factor. It is clean, and takes TurnLanes at a step.
	Join func(to, high, low []float32, factor float32)
	// Insert rounds as RoundBytes does within ±127, adds 128, and puts that in one byte of the place of each float of to.
	// The bits of own are set in that byte, and those of others in the rest.
	Insert func(to, from []float32, factor, own, others float32)

	// Add, Normalize, Turn, Multiply and the activations are clean.
	Add       func(to, from []float32)
	Normalize func(to, from, gains, biases []float32, mean, factor float32)
	Turn      func(a, b, cosines, sines []float32)
	// Multiply writes a * b as an Activation does.
	Multiply                         func(to []float32, pitch int, a, b []float32)
	GELU, GELUTanh, SiLU, ReLU, Tanh Activation
}

// A Set is the loops for one kind of processor.
type Set struct {
	Name string
	Rows
	// Widens says that the left of a product of bytes must be stored as 16-bit words.
	Widens bool
	// Passes is how often a product of bytes goes through a tile's steps, each time for other columns.
	Passes int

	bytes, words, floats, pairs func(*Tile)
	// halfBytes, if set, is bytes for a tile of which half is wanted.
	halfBytes func(*Tile)
	// matrixBytes is bytes on a matrix unit, if there is one, and fewMatrixBytes is that for half of MatrixRows or fewer.
	matrixBytes, fewMatrixBytes func(*Tile)
	// fewFloats is floats for a tile of which a quarter or more is not wanted.
	fewFloats func(*Tile)
	transpose func(to, from *[Side][]float32, toStep, fromStep, squares int)
}

// Portable runs anywhere, and is about a hundred times slower than the others. Its row loops take any length.
var Portable = &Set{
	Name: "go", Rows: rowsGo, Passes: 1,
	bytes: bytesGo, words: wordsGo, floats: floatsGo, pairs: pairsGo, fewFloats: floatsGo, transpose: transposeGo,
}

// Sets returns those that this processor can run, fastest first. The last is Portable.
func Sets() []*Set { return append(native(), Portable) }

// Side is that of the squares that Transpose moves.
const Side = 8

// Transpose sets to[i][n*toStep+j] to from[j][n*fromStep+i], for each n below squares.
func (s *Set) Transpose(to, from *[Side][]float32, toStep, fromStep, squares int) {
	if squares == 0 {
		return
	}
	for i := range Side {
		need(len(to[i]), squares, toStep, Side)
		need(len(from[i]), squares, fromStep, Side)
	}
	s.transpose(to, from, toStep, fromStep, squares)
}

// need panics unless length holds count runs of width, pitch apart. No product of such small numbers overflows.
func need(length, count, pitch, width int) {
	last := uint64(count - 1)
	if (last|uint64(pitch)|uint64(width))>>31 != 0 || last*uint64(pitch)+uint64(width) > uint64(length) {
		panic("vector: an operand is shorter than its shape")
	}
}
