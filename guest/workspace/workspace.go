// Package workspace lets a module in Go have its host do a neural network's arithmetic, on activations that the host
// keeps. The host may then do the work of several documents together, or on a GPU. Neither changes a bit.
//
// Each operation is checked at once, and one that breaks a rule stops the module. Only Fetch waits for results.
// What an operation writes may overlap nothing else that it is given, unless its comment says so. Weights are laid out
// as package tensor says, and an operation that it has too gives the same bits as there.
//
// Every call of the module finds the workspace as the module's start left it. docs/functions.md has the imports, for
// modules in other languages.
package workspace

import (
	"math"
	"unsafe"

	"capline/guest/tensor"
)

// Set names these operations, as a module's import and as a machine's ability. Their results never change.
const Set = "capline_tensor_2"

// The limits on a Shape, beside the function's memory.
const (
	MaxCaches = 1 << 10
	// MaxCachedHead bounds Shape.HeadSize.
	MaxCachedHead = 256
)

// Chunk is how many keys of a cache lie together, and Band how many columns at least share a scale there.
const Chunk, Band = 64, 64

// A Shape is the size of a workspace, which has Floats numbers, at first zeros, and Caches empty caches.
// A cache holds the rounded keys and values of up to Tokens tokens. Each is Width wide, in heads of HeadSize.
type Shape struct{ Floats, Caches, Tokens, Width, HeadSize uint32 }

// Cacheable reports whether a cache can hold keys of this width, in heads of this size.
func Cacheable(width, headSize int) bool {
	fits := headSize == Band/2 || headSize > 0 && headSize%Band == 0 && headSize <= MaxCachedHead
	return fits && width > 0 && width <= tensor.MaxWidth && width%max(headSize, Band) == 0
}

// Bytes is what the workspace counts against the function's memory.
func (s Shape) Bytes() uint64 { return (4*uint64(s.Floats)+63)/64*64 + uint64(s.Caches)*s.CacheBytes() }

// CacheBytes is the size of one cache. A token takes two bytes a column, and three floats a band.
func (s Shape) CacheBytes() uint64 {
	chunks, bands := (uint64(s.Tokens)+Chunk-1)/Chunk, uint64(s.Width/max(s.HeadSize, Band))
	return chunks * Chunk * (2*uint64(s.Width) + 12*bands)
}

// Rows are Count rows of Width numbers. The first begins at the workspace's number At, and each Pitch numbers after the last.
type Rows struct{ At, Count, Width, Pitch uint32 }

// Dense returns rows with no gaps between them.
func Dense(at, count, width int) Rows { return Rows{word(at), word(count), word(width), word(width)} }

// Len is Count.
func (r Rows) Len() int { return int(r.Count) }

// Slice returns the rows from start up to end.
func (r Rows) Slice(start, end int) Rows {
	return Rows{word(int(r.At) + start*int(r.Pitch)), word(end - start), r.Width, r.Pitch}
}

// Columns returns that part of each row. It counts as overlapping the other columns, since they lie between its rows.
func (r Rows) Columns(start, end int) Rows {
	return Rows{word(int(r.At) + start), r.Count, word(end - start), r.Pitch}
}

// Imports are the set's functions. In a module, Open returns them.
type Imports interface {
	// DataSize is the length of the job's data, and Read copies it from any offset.
	DataSize() uint64
	Read(to []byte, offset uint64)
	// Reserve makes the workspace. A reactor calls it once, as it starts.
	Reserve(s Shape)
	// Write copies numbers, which have no gaps, to rows. Fetch copies rows out so.
	Write(to Rows, numbers []float32)
	Fetch(numbers []float32, from Rows)
	Do(op *Op)
}

// A Host spells out the operations.
type Host struct {
	Imports
	// op is here so that no operation allocates.
	op Op
}

func (h *Host) do(op Op) {
	h.op = op
	h.Do(&h.op)
}

// WriteIDs and FetchIDs are Write and Fetch for the integers of Lookup and Highest.
func (h *Host) WriteIDs(to Rows, ids []uint32) { h.Write(to, asFloats(ids)) }

// FetchIDs is Fetch for integers.
func (h *Host) FetchIDs(ids []uint32, from Rows) { h.Fetch(asFloats(ids), from) }

func asFloats(ids []uint32) []float32 {
	return unsafe.Slice((*float32)(unsafe.Pointer(unsafe.SliceData(ids))), len(ids))
}

// Copy copies the bits of From to To.
func (h *Host) Copy(to, from Rows) { h.do(Op{Step: Step{Kind: Copy}, To: to, From: from}) }

// Lookup sets each row of To to a row of the table. From has its ID, as a row of one uint32.
// An ID that is not in the table gives negative infinities.
func (h *Host) Lookup(to, ids Rows, t tensor.Table) { h.do(Op{Step: LookupStep(t), To: to, From: ids}) }

// Add adds From to To. If that has one row, each row is added to it in turn.
func (h *Host) Add(to, from Rows) { h.do(Op{Step: Step{Kind: Add}, To: to, From: from}) }

// Linear sets each row of To to then(From × m + bias).
func (h *Host) Linear(to, from Rows, m tensor.Matrix, then tensor.Activation) {
	h.do(Op{Step: LinearStep(m, then), To: to, From: from})
}

// Gated sets it to then(From × gate + bias) * (From × up + bias). The gains of gate serve for both.
func (h *Host) Gated(to, from Rows, gate, up tensor.Matrix, then tensor.Activation) {
	s := GatedStep(gate, up.Offset, then)
	if s.UpMatrix() != up {
		panic("workspace: the matrices of Gated may differ only in their offsets")
	}
	h.do(Op{Step: s, To: to, From: from})
}

// Normalize adds the change in Second, unless that has no rows, to the state in From. It then writes each row of the
// state to To, normalized. To may be the state itself.
func (h *Host) Normalize(to, state, change Rows, n tensor.Norm) {
	h.do(Op{Step: NormalizeStep(n, 0), To: to, From: state, Second: change})
}

// NormalizeHeads is Normalize in place, with each head as a row of its own.
func (h *Host) NormalizeHeads(x Rows, headSize int, n tensor.Norm) {
	h.do(Op{Step: NormalizeStep(n, headSize), To: x, From: x})
}

// Rotate applies rotary position embeddings to To. At turns the data has those of position 0, and so on.
func (h *Host) Rotate(x Rows, headSize int, turns uint64, position int) {
	h.do(Op{Step: RotateStep(headSize, turns), To: x, Position: word(position)})
}

// Attend is that of package tensor, with the queries in From, the keys in Second and the values in Third.
// It serves the heads that no cache can hold, and keys that 8 bits are too few for.
func (h *Host) Attend(to, queries, keys, values Rows, a tensor.Attention) {
	h.do(Op{Step: AttendStep(a), To: to, From: queries, Second: keys, Third: values})
}

// Store rounds the keys in Second and the values in Third to 8 bits, and makes them a cache's last, from a position on.
// The cache must hold all earlier positions.
func (h *Host) Store(cache, position int, keys, values Rows) {
	h.do(Op{Step: Step{Kind: Store, Cache: word(cache)}, Second: keys, Third: values, Position: word(position)})
}

// Recalling describes a call of Recall.
type Recalling struct {
	// Keys is how many of the cache's first keys count. It must hold them.
	Cache, Keys int
	Scale       float32
	// Causal says that the queries are those of the last of these keys, and that each sees no key after its own.
	Causal bool
}

// Recall is attention in integers, of the queries in From to a cache. Each head of the cache serves as many
// neighbouring heads of the queries. A query's result owes nothing to other queries, or to keys that it does not see.
func (h *Host) Recall(to, queries Rows, r Recalling) {
	s := Step{Kind: Recall, Flags: Causal.If(r.Causal), Cache: word(r.Cache), NumberBits: math.Float32bits(r.Scale)}
	h.do(Op{Step: s, To: to, From: queries, Position: word(r.Keys)})
}

// Highest sets each row of To, which is one uint32, to the place of the first highest number in that row of From.
// A NaN counts as negative infinity.
func (h *Host) Highest(to, from Rows) { h.do(Op{Step: Step{Kind: Highest}, To: to, From: from}) }
