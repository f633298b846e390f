package main

import "fmt"

func writeAMD64(o *output) {
	wide, narrow := avx{o, 16}, avx{o, 8}
	o.writeRows("AVX512", wide)
	o.writeRows("AVX2", narrow)
	for _, t := range []avxTile{
		{avx: wide, name: "bytesAVX512", vectors: 4, product: wide.instruction("VPDPBUSD"), offsets: true},
		{avx: wide, name: "halfBytesAVX512", vectors: 2, product: wide.instruction("VPDPBUSD"), offsets: true},
		{avx: wide, name: "wordsAVX512", vectors: 4, product: wide.instruction("VPDPWSSD")},
		{avx: wide, name: "floatsAVX512", vectors: 4, product: wide.instruction("VFMADD231PS"), floats: true},
		{avx: wide, name: "fewFloatsAVX512", vectors: 1, product: wide.instruction("VFMADD231PS"), floats: true},
		{avx: narrow, name: "bytesAVXVNNI", vectors: 2, product: narrow.vex("VPDPBUSD", 0x50), offsets: true},
		{avx: narrow, name: "wordsAVXVNNI", vectors: 2, product: narrow.vex("VPDPWSSD", 0x52)},
		{avx: narrow, name: "bytesAVX2", vectors: 2, product: narrow.multiplyWords, offsets: true, widens: true},
		{avx: narrow, name: "wordsAVX2", vectors: 2, product: narrow.multiplyWords},
		{avx: narrow, name: "floatsAVX2", vectors: 2, product: narrow.instruction("VFMADD231PS"), floats: true},
		{avx: wide, name: "pairsAVX512", vectors: 4, product: wide.instruction("VPDPWSSD"), floats: true, pairs: true},
		{avx: narrow, name: "pairsAVXVNNI", vectors: 2, product: narrow.vex("VPDPWSSD", 0x52), floats: true, pairs: true},
		{avx: narrow, name: "pairsAVX2", vectors: 2, product: narrow.multiplyWords, floats: true, pairs: true},
	} {
		t.write()
	}
	amx{o}.writeFew()
	amx{o}.writeMany()
	narrow.writeTranspose()
}

func (x avx) instruction(name string) func(sum, right, left int) {
	return func(sum, right, left int) {
		x.emit("%s %s, %s, %s", name, x.register(left), x.register(right), x.register(sum))
	}
}

// vex encodes VEX.256.66.0F38.W0. Go's assembler would choose the EVEX form, which needs AVX-512.
func (x avx) vex(name string, opcode int) func(sum, right, left int) {
	return func(sum, right, left int) {
		code := 0xc4 | (0xe2^sum>>3<<7^left>>3<<5)<<8 | (0x7d^right<<3)<<16 | opcode<<24
		x.emit("LONG $0x%08x; BYTE $0x%02x // %s Y%d, Y%d, Y%d", code, 0xc0|sum&7<<3|left&7, name, left, right, sum)
	}
}

func (x avx) multiplyWords(sum, right, left int) {
	x.emit("VPMADDWD Y%d, Y%d, Y15", left, right)
	x.emit("VPADDD Y15, Y%d, Y%[1]d", sum)
}

// An avxTile works through a Tile's columns, some vectors at a time. The sums of its rows come first in the vector
// registers, then the right's vectors, the left's and a spare. Of the other registers,
//
//	DI has the tile, and R9 the offset of the columns in a line;
//	AX and R8 have the first and fourth rows of the left, BX their pitch, and SI the right;
//	R10 has the roundings, R11 the scales, R15 the groups that are left, and CX the steps;
//	DX has the output, R13 what is added to it, and R14 the pitch of that;
//	R12 has what is fetched ahead.
type avxTile struct {
	avx
	name    string
	vectors int
	product func(sum, right, left int)
	// widens takes each byte to 16 bits, since VPMADDUBSW saturates. A column then has two sums, side by side.
	floats, offsets, widens bool
	// pairs are laid out as floats are, and their sums become floats.
	pairs bool
}

var avxLeftRows = [tileRows]string{"(AX)", "(AX)(BX*1)", "(AX)(BX*2)", "(R8)", "(R8)(BX*1)", "(R8)(BX*2)"}

func (t avxTile) sum(row, vector int) string { return t.register(row*t.vectors + vector) }
func (t avxTile) right() int                 { return tileRows * t.vectors }
func (t avxTile) left() int                  { return t.right() + t.vectors }

// outputs is how many vectors of a row one pass finishes.
func (t avxTile) outputs() int {
	if t.widens {
		return t.vectors / 2
	}
	return t.vectors
}

func (t avxTile) write() {
	t.function(t.name, tileSignature, 8)
	t.emit("MOVQ t+0(FP), DI")
	t.emit("MOVQ Tile_LeftPitch(DI), BX")
	t.emit("MOVQ Tile_Ahead(DI), R12")
	t.emit("XORQ R9, R9")
	for rows := tileRows; rows > 0; rows-- {
		t.emit("CMPQ Tile_Rows(DI), $%d", rows)
		t.emit("JNE not%d", rows)
		t.label("columns%d", rows)
		t.emit("MOVQ Tile_Left(DI), AX")
		t.emit("LEAQ (AX)(BX*2), R8")
		t.emit("ADDQ BX, R8")
		t.atColumns("Right", "SI")
		if t.floats {
			t.passOfFloats(rows)
		} else {
			t.passOfIntegers(rows)
		}
		t.emit("ADDQ $%d, R9", 4*t.width*t.outputs())
		t.emit("IMUL3Q $4, Tile_Columns(DI), CX")
		t.emit("CMPQ R9, CX")
		t.emit("JLT columns%d", rows)
		t.leave()
		t.label("not%d", rows)
	}
	t.emit("RET")
}

func (t avxTile) atColumns(field, register string) {
	t.emit("MOVQ Tile_%s(DI), %s", field, register)
	t.emit("ADDQ R9, %s", register)
}

// steps sums one group. leftStep is an operand.
func (t avxTile) steps(rows int, leftStep string) {
	for i := range rows * t.vectors {
		t.emit("VXORPS %s, %[1]s, %[1]s", t.register(i))
	}
	load, size, broadcast := "VMOVUPS", 4*t.width, "VBROADCASTSS"
	if t.widens {
		load, size, broadcast = "VPMOVZXBW", 2*t.width, "VPBROADCASTQ"
	}
	t.emit("MOVQ Tile_Steps(DI), CX")
	t.emit("MOVQ Tile_AheadStep(DI), DX")
	t.emit("PCALIGN $64")
	t.label("step%d", rows)
	for j := range t.vectors {
		t.emit("%s %d(SI), %s", load, size*j, t.register(t.right()+j))
	}
	for i := range rows {
		t.emit("%s %s, %s", broadcast, avxLeftRows[i], t.register(t.left()))
		for j := range t.vectors {
			t.product(i*t.vectors+j, t.right()+j, t.left())
		}
	}
	if !t.floats {
		t.emit("PREFETCHT1 (R12)")
		t.emit("ADDQ DX, R12")
	}
	t.emit("ADDQ %s, AX", leftStep)
	t.emit("ADDQ %s, R8", leftStep)
	t.emit("ADDQ $%d, SI", 4*lanes)
	t.emit("DECQ CX")
	t.emit("JNZ step%d", rows)
	t.atColumns("To", "DX")
}

func (t avxTile) passOfFloats(rows int) {
	t.emit("MOVQ Tile_LeftStep(DI), R10")
	t.steps(rows, "R10")
	if t.pairs {
		t.emit("VBROADCASTSS Tile_Factor(DI), %s", t.register(t.left()))
		for i := range rows * t.vectors {
			t.emit("VCVTDQ2PS %s, %[1]s", t.register(i))
			t.emit("VMULPS %s, %s, %[2]s", t.register(t.left()), t.register(i))
		}
	}
	t.emit("CMPQ Tile_Keep(DI), $0")
	t.emit("JEQ store%d", rows)
	t.atColumns("Keep", "R11")
	t.emit("MOVQ DX, R13")
	for j := range t.vectors {
		t.emit("VMOVUPS %d(R11), %s", 4*t.width*j, t.register(t.right()+j))
	}
	t.eachOutput(rows, "R13", "To", func(i, j int, at string) { t.emit("VFMADD231PS %s, %s, %s", at, t.register(t.right()+j), t.sum(i, j)) })
	t.label("store%d", rows)
	t.eachOutput(rows, "DX", "To", func(i, j int, at string) { t.emit("VMOVUPS %s, %s", t.sum(i, j), at) })
}

// eachOutput walks a register down the rows of the output.
func (t avxTile) eachOutput(rows int, register, field string, do func(row, vector int, address string)) {
	t.emit("MOVQ Tile_%sPitch(DI), CX", field)
	for i := range rows {
		for j := range t.outputs() {
			do(i, j, fmt.Sprintf("%d(%s)", 4*t.width*j, register))
		}
		t.emit("LEAQ (%s)(CX*4), %[1]s", register)
	}
}

// passOfIntegers adds the first group to the biases, and each later one to the output.
func (t avxTile) passOfIntegers(rows int) {
	t.atColumns("Home", "DX")
	t.eachOutput(rows, "DX", "Home", func(_, _ int, at string) { t.emit("PREFETCHT0 %s", at) })
	t.emit("MOVQ Tile_Roundings(DI), R10")
	t.atColumns("Scales", "R11")
	t.atColumns("Biases", "R13")
	t.emit("XORQ R14, R14")
	t.emit("MOVQ Tile_Groups(DI), R15")
	t.label("group%d", rows)
	t.steps(rows, fmt.Sprint("$", 4*t.vectors/t.outputs()))
	lowest, offset, scale, spare := t.register(t.right()), t.register(t.right()+1), t.register(t.left()), t.register(t.left()+1)
	t.emit("VBROADCASTSS constants<>+%d(SB), %s", t.constant(negativeInfinity), lowest)
	t.eachOutput(rows, "DX", "To", func(i, j int, at string) {
		sum := t.sum(i, j)
		if j == 0 {
			t.emit("VBROADCASTSS %d(R10), %s", 8*i, scale)
		}
		if t.widens {
			t.emit("VPHADDD %s, %s, %[2]s", t.sum(i, 1), sum)
			t.emit("VPERMQ $0xd8, %s, %[1]s", sum)
		}
		if t.offsets && j == 0 {
			t.emit("VPBROADCASTD %d(R10), %s", 8*i+4, offset)
		}
		if t.offsets {
			t.emit("VPADDD %s, %s, %[2]s", offset, sum)
		}
		t.emit("VCVTDQ2PS %s, %[1]s", sum)
		t.emit("VMULPS %d(R11), %s, %s", 4*t.width*j, scale, spare)
		t.emit("VFMADD213PS %d(R13), %s, %s", 4*t.width*j, spare, sum)
		t.emit("VMAXPS %s, %s, %[2]s", lowest, sum)
		t.emit("VMOVUPS %s, %s", sum, at)
		if j == t.outputs()-1 {
			t.emit("ADDQ R14, R13")
		}
	})
	t.atColumns("To", "R13")
	t.emit("IMUL3Q $4, CX, R14")
	t.emit("ADDQ $%d, R10", 8*tileRows)
	t.emit("ADDQ $%d, R11", 4*lanes)
	t.emit("DECQ R15")
	t.emit("JNZ group%d", rows)
}

// writeTranspose takes a square as two halves, each of four numbers from all eight rows.
func (x avx) writeTranspose() {
	x.function("transposeAVX2", transposeSignature, 40)
	for i, argument := range []string{"to", "from", "toStep", "fromStep", "squares"} {
		x.emit("MOVQ %s+%d(FP), R%d", argument, 8*i, 8+i)
	}
	x.emit("XORQ DI, DI")
	x.emit("XORQ SI, SI")
	x.label("square")
	for i := range 4 {
		x.emit("MOVQ %d(R9), AX", sliceBytes*i)
		x.emit("MOVQ %d(R9), BX", sliceBytes*(i+4))
		for half := range 2 {
			x.emit("VMOVUPS %d(AX)(SI*4), X%d", 16*half, 4*half+i)
			x.emit("VINSERTF128 $1, %d(BX)(SI*4), Y%d, Y%[2]d", 16*half, 4*half+i)
		}
	}
	for half := range 2 {
		for pair := range 2 {
			x.emit("VUNPCKLPS Y%d, Y%d, Y%d", 4*half+2*pair+1, 4*half+2*pair, 8+pair)
			x.emit("VUNPCKHPS Y%d, Y%d, Y%d", 4*half+2*pair+1, 4*half+2*pair, 10+pair)
		}
		for i := range 4 {
			x.emit("VUNPCK%cPD Y%d, Y%d, Y12", "LH"[i%2], 9+i/2*2, 8+i/2*2)
			x.emit("MOVQ %d(R8), AX", sliceBytes*(4*half+i))
			x.emit("VMOVUPS Y12, (AX)(DI*4)")
		}
	}
	x.emit("ADDQ R10, DI")
	x.emit("ADDQ R11, SI")
	x.emit("DECQ R12")
	x.emit("JNZ square")
	x.leave()
}
