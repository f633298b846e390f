package main

import (
	"fmt"
	"slices"
)

// amx writes the product of bytes for Intel's matrix unit, whose eight tiles each have 16 rows of 64 bytes. Go's
// assembler has no names for its instructions. Tiles 0 to 3 have sums, 4 and 5 the left, and 6 and 7 the right.
// Of the other registers,
//
//	DI has the Tile, R9 the offset of the columns in a line, and R10 the sums in memory;
//	AX and R8 have the halves of the left, BX their pitch, SI the right, DX the size of a line, and CX the steps that are left;
//	R11 has the next sums that are to be scaled, R14 their output, and R15 their rounding;
//	R12 has what is fetched ahead, and R13 is spare.
//
// Z8 to Z11 have scales, and Z12 to Z15 biases.
type amx struct{ *output }

var amxRegisters = []string{"AX", "CX", "DX", "BX", "SP", "BP", "SI", "DI", "R8", "R9", "R10", "R11", "R12", "R13", "R14", "R15"}

// These stand for the prefixes 66, F3 and F2.
const prefix66, prefixF3, prefixF2 = 1, 2, 3

// encode writes VEX.128.0F38.W0, with the highest bits of an index and a base, a third register, and what follows the opcode.
func (x amx) encode(comment string, prefix, opcode, index, base, third int, rest ...int) {
	code := fmt.Sprintf("LONG $0x%08x", 0xc4|(0xe2^index>>3<<6^base>>3<<5)<<8|((15^third)<<3|prefix)<<16|opcode<<24)
	for _, b := range rest {
		code += fmt.Sprintf("; BYTE $0x%02x", b&0xff)
	}
	x.emit("%s // %s", code, comment)
}

func (x amx) move(name string, prefix, tile int, base, pitch string, offset int) {
	b, i := slices.Index(amxRegisters, base), slices.Index(amxRegisters, pitch)
	comment := fmt.Sprintf("%s T%d, %d(%s)(%s)", name, tile, offset, base, pitch)
	x.encode(comment, prefix, 0x4b, i, b, 0, 0x84|tile<<3, i&7<<3|b&7, offset, offset>>8, offset>>16, offset>>24)
}

func (x amx) load(tile int, base, pitch string, offset int) {
	x.move("TILELOADD", prefixF2, tile, base, pitch, offset)
}

// stream is load for what should not push the right out of the first cache.
func (x amx) stream(tile int, base, pitch string) {
	x.move("TILELOADDT1", prefix66, tile, base, pitch, 0)
}

func (x amx) store(tile, offset int) { x.move("TILESTORED", prefixF3, tile, "R13", "DX", offset) }

func (x amx) multiply(sum, left, right int) {
	x.encode(fmt.Sprintf("TDPBSUD T%d, T%d, T%d", right, left, sum), prefixF3, 0x5e, 0, 0, right, 0xc0|sum<<3|left)
}

// configure sets the tiles' shapes, unless this thread has done so. Nothing else in the program uses the unit.
func (x amx) configure() {
	const full, rows = 64<<16 | 64, 0x10101010
	x.emit("MOVQ R10, AX")
	x.encode("STTILECFG (AX)", prefix66, 0x49, 0, 0, 0, 0)
	x.emit("CMPB (AX), $0")
	x.emit("JNE configured")
	x.emit("LEAQ constants<>+%d(SB), AX", x.constant(1, 0, 0, 0, full, full, full, full, 0, 0, 0, 0, rows, rows, 0, 0))
	x.encode("LDTILECFG (AX)", 0, 0x49, 0, 0, 0, 0)
	x.label("configured")
}

func (x amx) enter(name string) {
	x.function(name, tileSignature, 8)
	x.emit("MOVQ t+0(FP), DI")
	x.emit("LEAQ Tile_sums+63(DI), R10")
	x.emit("ANDQ $-64, R10")
	x.configure()
	x.emit("MOVQ Tile_LeftPitch(DI), BX")
	x.emit("MOVQ Tile_AheadLine(DI), R12")
	x.emit("MOVQ $%d, DX", 4*lanes)
	x.emit("XORQ R9, R9")
	x.emit("VBROADCASTSS constants<>+%d(SB), Z16", x.constant(negativeInfinity))
}

// writeFew takes up to 16 rows, and all the columns at once.
func (x amx) writeFew() {
	x.enter("fewBytesAMX")
	x.emit("MOVQ Tile_Left(DI), AX")
	x.pass(func() {
		x.load(4, "AX", "BX", 0)
		for j := range 4 {
			x.load(6+j%2, "SI", "DX", 64*j)
			x.multiply(j, 4, 6+j%2)
		}
	})
	for j := range 4 {
		x.store(j, 64*j)
	}
	x.emit("MOVQ Tile_To(DI), R14")
	x.emit("MOVQ Tile_Roundings(DI), R15")
	x.emit("MOVQ Tile_Rows(DI), CX")
	x.beginScaling(4)
	x.scale("last", 4, "CX")
	x.emit("VZEROUPPER")
	x.emit("RET")
}

// writeMany takes 32 rows and 32 columns in a pass. The vector unit scales one pass's sums during the next, a few rows at each step.
func (x amx) writeMany() {
	x.enter("bytesAMX")
	x.emit("MOVQ $0, Tile_top(DI)")
	x.emit("MOVQ $0, Tile_unscaled(DI)")
	x.label("pass")
	x.emit("MOVQ Tile_top(DI), AX")
	x.emit("IMULQ BX, AX")
	x.emit("ADDQ Tile_Left(DI), AX")
	x.emit("IMUL3Q $16, BX, R8")
	x.emit("ADDQ AX, R8")
	x.pass(func() {
		x.load(6, "SI", "DX", 0)
		x.stream(4, "AX", "BX")
		x.multiply(0, 4, 6)
		x.load(7, "SI", "DX", 64)
		x.multiply(1, 4, 7)
		x.stream(5, "R8", "BX")
		x.multiply(2, 5, 6)
		x.multiply(3, 5, 7)
		x.emit("ADDQ $64, R8")
		x.emit("MOVQ Tile_unscaled(DI), R13")
		x.emit("CMPQ R13, Tile_scaleRun(DI)")
		x.emit("CMOVQGT Tile_scaleRun(DI), R13")
		x.emit("SUBQ R13, Tile_unscaled(DI)")
		x.scale("some", 2, "R13")
	})
	for j := range 4 {
		x.store(j, 64*(j%2)+16*4*lanes*(j/2))
	}
	x.beginScaling(2)
	x.emit("MOVQ Tile_top(DI), AX")
	x.emit("MOVQ Tile_Roundings(DI), R15")
	x.emit("LEAQ (R15)(AX*8), R15")
	x.emit("MOVQ Tile_ToPitch(DI), R14")
	x.emit("IMULQ AX, R14")
	x.emit("LEAQ (R9)(R14*4), R14")
	x.emit("ADDQ Tile_To(DI), R14")
	x.emit("MOVQ Tile_Rows(DI), CX")
	x.emit("SUBQ AX, CX")
	x.emit("MOVQ $32, R13")
	x.emit("CMPQ CX, R13")
	x.emit("CMOVQGT R13, CX")
	x.emit("MOVQ CX, Tile_unscaled(DI)")

	x.emit("ADDQ $%d, R9", 2*lanes)
	x.emit("IMUL3Q $4, Tile_Columns(DI), R13")
	x.emit("CMPQ R9, R13")
	x.emit("JLT pass")
	x.emit("XORQ R9, R9")
	x.emit("ADDQ $32, AX")
	x.emit("MOVQ AX, Tile_top(DI)")
	x.emit("CMPQ AX, Tile_Rows(DI)")
	x.emit("JLT pass")
	x.scale("last", 2, "CX")
	x.emit("VZEROUPPER")
	x.emit("RET")
}

// pass sums all the steps for some columns, and leaves in R13 where the sums belong.
func (x amx) pass(step func()) {
	for sum := range 4 {
		x.encode(fmt.Sprint("TILEZERO T", sum), prefixF2, 0x49, 0, 0, 0, 0xc0|sum<<3)
	}
	x.emit("MOVQ Tile_Right(DI), SI")
	x.emit("ADDQ R9, SI")
	x.emit("MOVQ Tile_Steps(DI), CX")
	x.label("step")
	step()
	x.emit("MOVQ Tile_aheadRun(DI), R13")
	x.emit("ADDQ R12, R13")
	x.emit("JMP fetched")
	x.label("fetch")
	x.emit("PREFETCHT1 (R12)")
	x.emit("ADDQ $64, R12")
	x.label("fetched")
	x.emit("CMPQ R12, R13")
	x.emit("JCS fetch")
	x.emit("ADDQ $64, AX")
	x.emit("ADDQ $%d, SI", 16*4*lanes)
	x.emit("SUBQ $16, CX")
	x.emit("JNZ step")
	x.emit("LEAQ (R10)(R9*1), R13")
}

// beginScaling follows the storing of so many vectors of each row's sums.
func (x amx) beginScaling(vectors int) {
	x.emit("MOVQ R13, R11")
	x.emit("MOVQ Tile_Scales(DI), AX")
	x.emit("MOVQ Tile_Biases(DI), R13")
	for j := range vectors {
		x.emit("VMOVUPS %d(AX)(R9*1), Z%d", 64*j, 8+j)
		x.emit("VMOVUPS %d(R13)(R9*1), Z%d", 64*j, 12+j)
	}
}

// scale writes as many rows as a register says, as the other tiles of integers do.
func (x amx) scale(name string, vectors int, rows string) {
	x.emit("TESTQ %s, %[1]s", rows)
	x.emit("JEQ %sScaled", name)
	x.label("%sRow", name)
	x.emit("VBROADCASTSS (R15), Z17")
	x.emit("VPBROADCASTD 4(R15), Z18")
	for j := range vectors {
		x.emit("VPADDD %d(R11), Z18, Z%d", 64*j, j)
		x.emit("VCVTDQ2PS Z%d, Z%[1]d", j)
		x.emit("VMULPS Z%d, Z17, Z%d", 8+j, 4+j)
		x.emit("VFMADD213PS Z%d, Z%d, Z%d", 12+j, 4+j, j)
		x.emit("VMAXPS Z16, Z%d, Z%[1]d", j)
		x.emit("VMOVUPS Z%d, %d(R14)", j, 64*j)
	}
	x.emit("ADDQ $8, R15")
	x.emit("ADDQ DX, R11")
	x.emit("ADDQ Tile_toBytes(DI), R14")
	x.emit("DECQ %s", rows)
	x.emit("JNZ %sRow", name)
	x.label("%sScaled", name)
}
