// Package tensor lets a module in Go have its host do a neural network's arithmetic, at the speed of the hardware.
//
// Activations are float32 in the module's memory. Weights stay in the job's data, and are named by their offsets in
// it, which are multiples of 4, and best of 64. Every operation gives the same bits on every machine, with any number
// of cores. None makes a NaN, whose bits differ between processors: negative infinity stands in its place.
//
// An argument that breaks a rule stops the module. What an operation writes may overlap nothing else that it is
// given, unless its comment says so. imports_wasip1.go has the imports, for modules in other languages.
package tensor

// Set names these operations, as a module's import and as a machine's ability. Their results never change: other
// results, or more operations, make another set.
const Set = "capline_tensor_1"

// The limits on sizes.
const (
	// MaxWidth bounds the inputs of a Matrix.
	MaxWidth = 1 << 16
	// MaxPitch bounds the Pitch of Rows, and so their Width.
	MaxPitch = 1 << 24
	// MaxTokens bounds the keys that Attend is given, and MaxHeadSize the width of one head.
	MaxTokens   = 1 << 17
	MaxHeadSize = 1 << 10
	// MaxRoundedTokens is the most keys for which Attention.Rounded has an effect.
	MaxRoundedTokens = 1 << 10
)

// A Host has the operations. In a module, Open returns it.
type Host interface {
	// DataSize is the length of the job's data.
	DataSize() uint64
	// Read copies data from any offset.
	Read(to []byte, offset uint64)
	// Lookup sets each row of to to the table's row of that ID.
	Lookup(to Rows, ids []uint32, table Table)
	// Add adds from to to. If to has one row, each row of from is added to it in turn.
	Add(to, from Rows)
	// Linear sets each row of to to then(from × m + bias).
	Linear(to, from Rows, m Matrix, then Activation)
	// Gated sets it to then(from × gate + bias) * (from × up + bias). The two matrices differ only in their offsets,
	// and the gains of gate serve for both.
	Gated(to, from Rows, gate, up Matrix, then Activation)
	// Normalize adds change, unless it has no rows, to state, and then writes each row of state to to, normalized.
	// to may be state itself.
	Normalize(to, state, change Rows, n Norm)
	// Rotate applies rotary position embeddings in place, to each head of headSize numbers, whose first half pairs
	// with its second. At turns the data has, for each row of x, headSize/2 cosines and then as many sines, as float32.
	Rotate(x Rows, headSize int, turns uint64)
	// Attend sets each head of to to softmax(scale × queries × keysᵀ) × values. Keys and values may have fewer heads
	// than queries, and then each serves as many neighbouring heads.
	Attend(to, queries, keys, values Rows, a Attention)
}

// Rows are Count rows of Width numbers. The first begins Data, and each begins Pitch numbers after the last.
type Rows struct {
	Data                []float32
	Count, Width, Pitch int
}

// Dense returns the first count rows of data, which has no gaps between them.
func Dense(data []float32, count, width int) Rows {
	return Rows{data[:count*width], count, width, width}
}

// Row returns one row.
func (r Rows) Row(i int) []float32 { return r.Data[i*r.Pitch:][:r.Width] }

// Slice returns the rows from start up to end.
func (r Rows) Slice(start, end int) Rows {
	return Rows{r.Data[start*r.Pitch:], end - start, r.Width, r.Pitch}
}

// Columns returns that part of each row. It counts as overlapping the other columns, since they lie between its rows.
func (r Rows) Columns(start, end int) Rows {
	return Rows{r.Data[start:], r.Count, end - start, r.Pitch}
}

// A Table is Rows rows in the data, with no gaps. Bits is 32 for float32, or 16 for bfloat16.
type Table struct {
	Offset     uint64
	Rows, Bits int
}

// Panel is how many outputs of a Matrix lie together.
const Panel = 64

// A Matrix is a layer's weights in the data. It has as many inputs and outputs as the rows that it is used with are
// wide, padded with zeros to multiples of Group and of Panel. It lies there as follows, in little-endian order:
//
//	gains    [inputs]float32
//	for each Panel outputs:
//	  biases   [Panel]float32
//	  scales   [inputs/Group][Panel]float32
//	  weights  [inputs/4][Panel][4]uint8, each plus 128; or with 16 bits, [inputs/2][Panel][2]int16
//
// A row of inputs is multiplied by the gains, rotated, and rounded. With 8 bits the largest of each group becomes
// ±127. With 16 the group's Euclidean length becomes 32,760, and if that of its weights is no more, no sum overflows.
type Matrix struct {
	Offset uint64
	// Bits is 8 or 16.
	Bits int
	// Group is how many inputs share a scale. It is a multiple of 64. One group for all is fastest.
	Group int
	// Rotation is 0, or a power of two from 64 on that divides Group. Each run of so many inputs is multiplied by
	// Sylvester's Hadamard matrix H, of ones and minus ones, which spreads an outlier over the run.
	// The weights must be those of (W / gains) × H / Rotation.
	Rotation int
}

// Bytes is the size of the matrix in the data.
func (m Matrix) Bytes(inputs, outputs int) uint64 {
	groups, panels := uint64((inputs+m.Group-1)/m.Group), uint64((outputs+Panel-1)/Panel)
	padded := groups * uint64(m.Group)
	return 4*padded + panels*Panel*(4+4*groups+padded*uint64(m.Bits/8))
}

// An Activation is a function that is applied to each output.
type Activation uint32

// The activations.
const (
	Identity Activation = iota
	GELU
	// GELUTanh is GELU's approximation by tanh, which Hugging Face calls gelu_new.
	GELUTanh
	SiLU
	ReLU
	Tanh
)

// A Norm divides a row by its root mean square, and applies a gain and a bias.
type Norm struct {
	// Offset is where the data has a row of gains and then a row of biases, as float32.
	Offset  uint64
	Epsilon float32
	// Centred subtracts the mean first, which makes it LayerNorm and not RMSNorm.
	Centred bool
}

// Attention describes a call of Attend.
type Attention struct {
	HeadSize int
	Scale    float32
	// Causal says that the queries are those of the last keys, and that each sees no key after its own.
	Causal bool
	// Rounded multiplies integers of about 13 bits in place of floats, which is faster. Each 64 columns have one scale
	// for all rows, so a row's result then depends a little on the others. It has an effect only on an encoder's
	// shapes: not Causal, keys as wide as queries, a width that 64 divides, and an even HeadSize that divides 64.
	Rounded bool
}
