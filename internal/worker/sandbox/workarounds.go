package sandbox

import (
	"encoding/binary"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sys/cpu"
)

// A workaround keeps one bug of wazero 1.12's compiler from a module, by giving it other code with the same meaning.
// Two owners with like processors share such a bug, so their check cannot catch it.
// journal/miscompilations.md says how each was found, and what to do with a new release of wazero.
type workaround struct {
	name string
	// on is set if this machine's processor has the bug.
	on bool
	// start is put before each function's code.
	start []byte
	// replace writes what stands for an instruction with one of the opcodes. That must itself need no workaround.
	opcodes []opcode
	replace func(w *codeWriter, op opcode, instruction []byte)
}

const amd64, arm64 = runtime.GOARCH == "amd64", runtime.GOARCH == "arm64"

var workarounds = []workaround{
	{name: "bit test", on: amd64 || arm64, opcodes: slices.Concat(opcodes(0x48, 0x4f), opcodes(0x53, 0x5a)), replace: orderWithoutTest},
	{name: "high address", on: amd64, opcodes: []opcode{opI32Const}, replace: hideHighAddress},
	{name: "popcnt", on: arm64, opcodes: []opcode{opI32Popcnt}, replace: countOnlyLowBits},
	// A comparison that comes before a function's first store or branch can be made again at any later branch, and
	// then reads a global that has changed since. An empty block is such a branch, and takes no machine code.
	{name: "moved comparison", on: amd64 || arm64, start: []byte{opBlock, noResult, opEnd}},

	// The rest have one cause. The compiler turns these instructions into several, which change a register in place.
	// If its allocator takes that register away between two of them, it later brings back the value from before the change.
	{name: "select", on: amd64, opcodes: []opcode{opSelect, opTypedSelect}, replace: selectOnlyIntegers},
	{name: "copysign", on: amd64 || arm64, opcodes: []opcode{opF32Copysign, opF64Copysign}, replace: copySignByBits},
	{name: "br_table", on: amd64, opcodes: []opcode{opBrTable}, replace: boundIndexFirst},
	{name: "remainder", on: arm64, opcodes: []opcode{opI32RemS, opI32RemS + 1, opI64RemS, opI64RemS + 1}, replace: subtractQuotient},
	{name: "comparison of lanes", on: amd64, opcodes: slices.Collect(maps.Keys(opposites)), replace: negateOpposite},
	{name: "bitselect", on: amd64, opcodes: []opcode{opBitselect}, replace: selectByXor},
	{name: "shuffle", on: amd64, opcodes: []opcode{opShuffle}, replace: shuffleBySwizzles},
	{name: "splat", on: amd64, opcodes: []opcode{opI8x16Splat, opLoad8Splat}, replace: splatWiderLanes},
	{name: "replace_lane", on: amd64 || arm64, opcodes: []opcode{opF32x4ReplaceLane, opF64x2ReplaceLane}, replace: replaceIntegerLane},
	{name: "dot", on: arm64, opcodes: []opcode{opI32x4Dot}, replace: dotByShifts},
	{name: "clz and ctz", on: amd64 && !cpu.X86.HasBMI1, opcodes: []opcode{0x67, 0x68, 0x79, 0x7a}, replace: callApart},
	{name: "long sequence", on: amd64, replace: callApart, opcodes: slices.Concat(
		[]opcode{0xb5, 0xba},                                    // convert_i64_u
		[]opcode{vector + 98},                                   // i8x16.popcnt
		opcodes(vector+107, vector+109),                         // Shifts of bytes.
		[]opcode{vector + 213}, opcodes(vector+220, vector+223), // Products of 64 bits.
		[]opcode{vector + 232, vector + 233, vector + 244, vector + 245}, // min and max of floats
		[]opcode{vector + 248, vector + 249, vector + 252, vector + 253}, // trunc_sat
		[]opcode{vector + 251, vector + 255},                             // convert_i32x4_u
	)},
	{name: "long sequence", on: arm64, replace: callApart, opcodes: slices.Concat(
		[]opcode{vector + 100, vector + 196},                             // bitmask
		[]opcode{vector + 101, vector + 102, vector + 133, vector + 134}, // narrow
		[]opcode{vector + 213}, opcodes(vector+220, vector+223),          // Products of 64 bits.
	)},
}

func opcodes(first, last opcode) (run []opcode) {
	for op := first; op <= last; op++ {
		run = append(run, op)
	}
	return run
}

const (
	opI32Load8U   = 0x2d
	opI32Popcnt   = 0x69
	opI32RemS     = 0x6f
	opI64RemS     = 0x81
	opF32Copysign = 0x98
	opF64Copysign = 0xa6

	opLoad8Splat       = vector + 7
	opV128Const        = vector + 12
	opShuffle          = vector + 13
	opSwizzle          = vector + 14
	opI8x16Splat       = vector + 15
	opI32x4Splat       = vector + 17
	opF32x4ReplaceLane = vector + 32
	opF64x2ReplaceLane = vector + 34
	opV128Not          = vector + 77
	opV128And          = vector + 78
	opV128Or           = vector + 80
	opV128Xor          = vector + 81
	opBitselect        = vector + 82
	opI32x4Shl         = vector + 171
	opI32x4ShrS        = vector + 172
	opI32x4Add         = vector + 174
	opI32x4Mul         = vector + 181
	opI32x4Dot         = vector + 186
)

// A width has the opcodes for numbers of 32 or of 64 bits.
type width struct{ constant, equal, sub, mul, and, or, shl, shrS, shrU, fromFloat, toFloat, floatAbs, topBit byte }

var (
	narrow = width{opI32Const, opI32Eq, 0x6b, 0x6c, 0x71, 0x72, 0x74, 0x75, 0x76, 0xbc, 0xbe, 0x8b, 31}
	wide   = width{opI64Const, 0x51, 0x7d, 0x7e, 0x83, 0x84, 0x86, 0x87, 0x88, 0xbd, 0xbf, 0x99, 63}
)

func widthOf(kind byte) width {
	if kind == i32 || kind == f32 {
		return narrow
	}
	return wide
}

// hide leaves the top integer as it is. The compiler simplifies nothing, so it no longer sees where that came from.
func (w *codeWriter) hide(n width) { w.write(n.constant, 0, n.or) }

// orderWithoutTest: the compiler turns a comparison of a&b with zero into one test of bits. That gives the wrong order
// if the zero comes first, and on arm64 also if the order is unsigned. With one side hidden it finds no such pair.
func orderWithoutTest(w *codeWriter, op opcode, instruction []byte) {
	if n := widthOf(signatures[op].takes[0]); n.mayBeTested(w.peek(1)) && n.mayBeTested(w.peek(0)) {
		w.hide(n)
	}
	w.write(instruction...)
}

// mayBeTested is false if the compiler can take an operand for neither zero nor a&b. It sees through variables, blocks and shifts by zero.
func (n width) mayBeTested(o operand) bool {
	if o.source == nil {
		return true
	}
	d := decoder{rest: o.source}
	op := d.byte()
	return op == n.constant && d.signed() == 0 || op == n.and || op == n.shl || op == n.shrS || op == n.shrU
}

// hideHighAddress: the compiler can take a constant address from 2 GiB up for a negative one, and then reads or
// writes before the module's memory. No memory has the last page, so small negative numbers are never addresses.
func hideHighAddress(w *codeWriter, _ opcode, instruction []byte) {
	w.write(instruction...)
	if d := (decoder{rest: instruction[1:]}); int32(d.signed()) < -wasmPage {
		w.hide(narrow)
	}
}

// countOnlyLowBits: the compiler counts all 64 bits of a register, which a signed load has filled. An or clears the upper half.
func countOnlyLowBits(w *codeWriter, _ opcode, instruction []byte) {
	w.hide(narrow)
	w.write(instruction...)
}

// longFunction is the size of code from which no branches are added, since compiling thousands of them takes minutes.
const longFunction = 8 << 10

func selectOnlyIntegers(w *codeWriter, _ opcode, instruction []byte) {
	switch kind := w.peek(1).kind; {
	case kind != f32 && kind != f64 && kind != v128:
		w.write(instruction...)
	case len(w.code) < longFunction:
		selectByBranch(w, kind)
	case kind == v128:
		w.write(opI32Eqz, narrow.constant, 1, narrow.sub) // All ones, if the condition holds.
		w.writeVector(opI32x4Splat)
		selectByXor(w, opBitselect, nil)
	default:
		n, condition, second := widthOf(kind), w.save(i32), w.save(kind)
		w.write(n.fromFloat)
		w.load(second)
		w.write(n.fromFloat)
		w.load(condition)
		w.write(opSelect, n.toFloat)
	}
}

// selectByBranch is as quick as the compiler's own select of floats or vectors, which is a branch too.
func selectByBranch(w *codeWriter, kind byte) {
	condition, second, first := w.save(i32), w.save(kind), w.save(kind)
	w.load(condition)
	w.write(opIf, kind)
	w.load(first)
	w.write(opElse)
	w.load(second)
	w.write(opEnd)
}

func copySignByBits(w *codeWriter, op opcode, _ []byte) {
	kind := signatures[op].gives[0]
	n, sign := widthOf(kind), w.save(kind)
	w.write(n.floatAbs, n.fromFloat)
	w.load(sign)
	w.write(n.fromFloat, n.constant, n.topBit, n.shrU, n.constant, n.topBit, n.shl, n.or, n.toFloat)
}

// boundIndexFirst leaves nothing for the compiler's own bound to change, without which it would jump anywhere.
func boundIndexFirst(w *codeWriter, _ opcode, instruction []byte) {
	const opI32LtU = 0x49
	d, index := decoder{rest: instruction[1:]}, w.save(i32)
	last := appendConstant(nil, int(d.number()))
	for range 2 {
		w.load(index)
		w.write(last...)
	}
	w.write(opI32LtU, opSelect)
	w.write(instruction...)
}

// subtractQuotient writes a - a/b*b. Dividing by -1 can trap where a remainder may not, and 1 leaves the same remainder.
func subtractQuotient(w *codeWriter, op opcode, _ []byte) {
	const minusOne, fromDivision = 0x7f, 2
	kind := signatures[op].gives[0]
	n, b, a := widthOf(kind), w.save(kind), w.save(kind)
	if op == opI32RemS || op == opI64RemS {
		w.write(n.constant, 1)
		w.load(b, b)
		w.write(n.constant, minusOne, n.equal, opSelect)
		b = w.save(kind)
	}
	w.load(a, a, b)
	w.write(byte(op) - fromDivision)
	w.load(b)
	w.write(n.mul, n.sub)
}

// opposites has, for ne, lt_u and gt_u of each size of lane, eq, ge_u and le_u. Lanes of 64 bits have ne, le_s and ge_s.
var opposites = map[opcode]opcode{
	vector + 36: vector + 35, vector + 38: vector + 44, vector + 40: vector + 42,
	vector + 46: vector + 45, vector + 48: vector + 54, vector + 50: vector + 52,
	vector + 56: vector + 55, vector + 58: vector + 64, vector + 60: vector + 62,
	vector + 215: vector + 214, vector + 218: vector + 217, vector + 219: vector + 216,
}

func negateOpposite(w *codeWriter, op opcode, _ []byte) { w.writeVector(opposites[op], opV128Not) }

// selectByXor writes (a^b)&mask ^ b.
func selectByXor(w *codeWriter, _ opcode, _ []byte) {
	mask, b := w.save(v128), w.save(v128)
	w.load(b)
	w.writeVector(opV128Xor)
	w.load(mask)
	w.writeVector(opV128And)
	w.load(b)
	w.writeVector(opV128Xor)
}

// shuffleBySwizzles takes each vector's lanes by themselves. A swizzle gives zero for an index past its 16.
func shuffleBySwizzles(w *codeWriter, _ opcode, instruction []byte) {
	const lanes = 16
	indexes, second := instruction[len(instruction)-lanes:], w.save(v128)
	take := func(first byte) {
		w.writeVector(opV128Const)
		for _, index := range indexes {
			w.write(index - first)
		}
		w.writeVector(opSwizzle)
	}
	take(0)
	if slices.Max(indexes) >= lanes {
		w.load(second)
		take(lanes)
		w.writeVector(opV128Or)
	}
}

// splatWiderLanes copies the first byte of a wider splat to all lanes.
func splatWiderLanes(w *codeWriter, op opcode, instruction []byte) {
	if op == opLoad8Splat {
		w.write(opI32Load8U)
		w.write(instruction[2:]...)
	}
	w.writeVector(opI32x4Splat, opV128Const)
	w.write(make([]byte, 16)...)
	w.writeVector(opSwizzle)
}

func replaceIntegerLane(w *codeWriter, op opcode, instruction []byte) {
	const fromIntegers = 4
	w.write(widthOf(signatures[op].takes[1]).fromFloat)
	w.writeVector(op - fromIntegers)
	w.write(instruction[2:]...)
}

// dotByShifts multiplies the even lanes and the odd lanes, and adds the two.
func dotByShifts(w *codeWriter, _ opcode, _ []byte) {
	both := []uint64{w.save(v128), w.save(v128)}
	for _, shifts := range [][]opcode{{opI32x4Shl, opI32x4ShrS}, {opI32x4ShrS}} {
		for _, variable := range both {
			w.load(variable)
			for _, shift := range shifts {
				w.write(narrow.constant, 16)
				w.writeVector(shift)
			}
		}
		w.writeVector(opI32x4Mul)
	}
	w.writeVector(opI32x4Add)
}

// callApart moves an instruction that has no short equal to a function of its own, where no register is ever taken away.
func callApart(w *codeWriter, _ opcode, instruction []byte) {
	index := slices.Index(w.apart, string(instruction))
	if index < 0 {
		index, w.apart = len(w.apart), append(w.apart, string(instruction))
	}
	w.code = binary.AppendUvarint(append(w.code, opCall), uint64(len(w.functions)+index))
}
