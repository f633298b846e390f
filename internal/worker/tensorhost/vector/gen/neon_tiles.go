package main

// A tile in NEON works through its columns 16 at a time. V0 to V23 have the sums, four for each row, V24 to V27 the
// right and V28 and V29 the left. Of the other registers,
//
//	R0 has the tile, and R12 the offset of the columns in a line;
//	R1 to R6 have the rows of the left, R7 their step, and R8 the right;
//	R10 has the roundings, R11 the scales, R15 the groups that are left, and R9 the steps;
//	R19 has the output, R20 its pitch, R13 what is added to it, and R14 the pitch of that.
const (
	neonRight = 24
	neonLeft  = 28
)

func writeARM64(o *output) {
	x := neon{o}
	o.writeRows("NEON", x)
	x.writeTile("bytesNEON", func(rows int) { x.passOfIntegers(rows, x.stepOfBytes) })
	x.writeTile("wordsNEON", func(rows int) { x.passOfIntegers(rows, x.stepOfWords) })
	x.writeTile("floatsNEON", func(rows int) { x.passOfFloats(rows, x.sumFloats) })
	x.writeTile("pairsNEON", func(rows int) { x.passOfFloats(rows, x.sumPairs) })
	x.writeTranspose()
}

// writeTile repeats a pass, which leaves in R9 how many columns are wanted.
func (x neon) writeTile(name string, pass func(rows int)) {
	x.function(name, tileSignature, 8)
	x.emit("MOVD t+0(FP), R0")
	x.emit("MOVD Tile_ToPitch(R0), R20")
	x.emit("LSL $2, R20")
	x.emit("MOVD Tile_Rows(R0), R9")
	x.emit("MOVD ZR, R12")
	for rows := tileRows; rows > 0; rows-- {
		x.emit("CMP $%d, R9", rows)
		x.emit("BNE not%d", rows)
		x.label("columns%d", rows)
		x.emit("MOVD Tile_Left(R0), R1")
		x.emit("MOVD Tile_LeftPitch(R0), R7")
		for i := 1; i < rows; i++ {
			x.emit("ADD R7, R%d, R%d", i, i+1)
		}
		x.atColumns("Right", 8)
		pass(rows)
		x.emit("ADD $64, R12")
		x.emit("CMP R9<<2, R12")
		x.emit("BLT columns%d", rows)
		x.emit("RET")
		x.label("not%d", rows)
	}
	x.emit("RET")
}

func (x neon) atColumns(field string, register int) {
	x.emit("MOVD Tile_%s(R0), R%d", field, register)
	x.emit("ADD R12, R%d", register)
}

func (x neon) loadRight(register int) {
	x.emit("VLD1 (R%d), [V24.B16, V25.B16, V26.B16, V27.B16]", register)
}

func (x neon) steps(rows int, step func(rows int)) {
	for i := range 4 * rows {
		x.emit("VMOVI $0, V%d.B16", i)
	}
	x.emit("MOVD Tile_Steps(R0), R9")
	x.label("step%d", rows)
	step(rows)
	x.emit("ADD $%d, R8", 4*lanes)
	x.emit("SUBS $1, R9")
	x.emit("BNE step%d", rows)
	x.atColumns("To", 19)
}

func (x neon) products(rows int, op string) {
	for i := range rows {
		x.emit("VLD1R.P (R%d)(R7), [V%d.S4]", 1+i, neonLeft+i%2)
		for j := range 4 {
			x.encode(op, 4*i+j, neonRight+j, neonLeft+i%2)
		}
	}
}

// stepOfBytes takes the 128 off each weight, since a product of bytes with and without a sign needs a later processor.
func (x neon) stepOfBytes(rows int) {
	x.loadRight(8)
	for j := range 4 {
		x.emit("VEOR V31.B16, V%d.B16, V%[1]d.B16", neonRight+j)
	}
	x.products(rows, "sdot")
}

// stepOfWords loads the first and the second words of eight columns into a register each.
func (x neon) stepOfWords(rows int) {
	x.emit("ADD $32, R8, R19")
	x.emit("VLD2 (R8), [V24.H8, V25.H8]")
	x.emit("VLD2 (R19), [V26.H8, V27.H8]")
	for i := range rows {
		x.emit("VLD2R.P (R%d)(R7), [V28.H8, V29.H8]", 1+i)
		for word := range 2 {
			for j := range 4 {
				x.encode([]string{"smlal", "smlal2"}[j%2], 4*i+j, neonRight+j/2*2+word, neonLeft+word)
			}
		}
	}
}

// passOfIntegers adds the first group to the biases, and each later one to the output.
func (x neon) passOfIntegers(rows int, step func(rows int)) {
	x.emit("MOVD $4, R7")
	x.emit("MOVD Tile_Roundings(R0), R10")
	x.atColumns("Scales", 11)
	x.atColumns("Biases", 13)
	x.emit("MOVD ZR, R14")
	x.emit("MOVD Tile_Groups(R0), R15")
	x.label("group%d", rows)
	x.emit("VMOVI $128, V31.B16")
	x.steps(rows, step)
	x.loadRight(11)
	x.emit("MOVD $%#x, R9", uint32(negativeInfinity))
	x.emit("VDUP R9, V31.S4")
	for i := range rows {
		x.emit("FMOVS %d(R10), F28", 8*i)
		x.emit("VDUP V28.S[0], V28.S4")
		for j := range 4 {
			sum := 4*i + j
			x.emit("FMOVQ %d(R13), F30", 16*j)
			x.encode("scvtf", sum, sum, 0)
			x.encode("mul", 29, neonRight+j, 28)
			x.encode("fmla", 30, 29, sum)
			x.choose(sum, 30, 31, 30, 31)
			x.emit("FMOVQ F%d, %d(R19)", sum, 16*j)
		}
		x.emit("ADD R14, R13")
		x.emit("ADD R20, R19")
	}
	x.atColumns("To", 13)
	x.emit("MOVD R20, R14")
	x.emit("ADD $%d, R10", 8*tileRows)
	x.emit("ADD $%d, R11", 4*lanes)
	x.emit("SUBS $1, R15")
	x.emit("BNE group%d", rows)
	x.emit("MOVD Tile_Columns(R0), R9")
}

func (x neon) sumFloats(rows int) {
	x.steps(rows, func(rows int) {
		x.loadRight(8)
		x.products(rows, "fmla")
	})
}

func (x neon) sumPairs(rows int) {
	x.steps(rows, x.stepOfWords)
	x.emit("FMOVS Tile_Factor(R0), F%d", neonLeft)
	x.emit("VDUP V%d.S[0], V%[1]d.S4", neonLeft)
	for sum := range 4 * rows {
		x.encode("scvtf", sum, sum, 0)
		x.encode("mul", sum, sum, neonLeft)
	}
}

func (x neon) passOfFloats(rows int, sum func(rows int)) {
	x.emit("MOVD Tile_LeftStep(R0), R7")
	sum(rows)
	x.emit("MOVD Tile_Keep(R0), R11")
	x.emit("CBZ R11, store%d", rows)
	x.emit("ADD R12, R11")
	x.loadRight(11)
	x.emit("MOVD R19, R13")
	for i := range rows {
		x.emit("VLD1.P (R13)(R20), [V28.S4, V29.S4, V30.S4, V31.S4]")
		for j := range 4 {
			x.encode("fmla", 4*i+j, neonRight+j, neonLeft+j)
		}
	}
	x.label("store%d", rows)
	for i := range rows {
		x.emit("VST1.P [V%d.S4, V%d.S4, V%d.S4, V%d.S4], (R19)(R20)", 4*i, 4*i+1, 4*i+2, 4*i+3)
	}
	x.emit("MOVD Tile_Columns(R0), R9")
}

// writeTranspose takes a square as four quarters.
func (x neon) writeTranspose() {
	x.function("transposeNEON", transposeSignature, 40)
	for i, argument := range []string{"to", "from", "toStep", "fromStep", "squares"} {
		x.emit("MOVD %s+%d(FP), R%d", argument, 8*i, i)
	}
	x.emit("MOVD ZR, R5")
	x.emit("MOVD ZR, R6")
	x.label("square")
	for i := range 8 {
		x.emit("MOVD %d(R1), R7", sliceBytes*i)
		x.emit("ADD R6<<2, R7")
		x.emit("VLD1 (R7), [V%d.S4, V%d.S4]", 2*i, 2*i+1)
	}
	for half := range 2 {
		for pair := range 4 {
			x.emit("VZIP1 V%d.S4, V%d.S4, V%d.S4", 4*pair+2+half, 4*pair+half, 16+pair)
			x.emit("VZIP2 V%d.S4, V%d.S4, V%d.S4", 4*pair+2+half, 4*pair+half, 20+pair)
		}
		for i := range 4 {
			for side := range 2 {
				first := 16 + i/2*4 + 2*side
				x.emit("VZIP%d V%d.D2, V%d.D2, V%d.D2", 1+i%2, first+1, first, 24+side)
			}
			x.emit("MOVD %d(R0), R7", sliceBytes*(4*half+i))
			x.emit("ADD R5<<2, R7")
			x.emit("VST1 [V24.S4, V25.S4], (R7)")
		}
	}
	x.emit("ADD R2, R5")
	x.emit("ADD R3, R6")
	x.emit("SUBS $1, R4")
	x.emit("BNE square")
	x.emit("RET")
}
