package main

// neon has addresses in R0 and on, what is left of their slices in R10 and on, the pitch in R8 and the constants in R9.
type neon struct{ *output }

// neonSpare is the vector register that steps may not have.
const neonSpare = 31

// neonCodes has the instructions for which Go's assembler has no name, with their registers zero.
var neonCodes = map[string]uint32{
	"add": 0x4e20d400, "sub": 0x4ea0d400, "mul": 0x6e20dc00, "div": 0x6e20fc00, "fmla": 0x4e20cc00, "fcmgt": 0x6ea0e400,
	"and": 0x4e201c00, "or": 0x4ea01c00, "xor": 0x6e201c00, "addWords": 0x4ea08400, "sdot": 0x4e809400, "smlal": 0x0e608000, "smlal2": 0x4e608000,
	"scvtf": 0x4e21d800, "fcvtns": 0x4e21a800, "xtn.h": 0x0e612800, "xtn.b": 0x0e212800,
}

func (x neon) encode(op string, d, n, m int) {
	code, known := neonCodes[op]
	if !known {
		panic("no code for " + op)
	}
	x.emit("WORD $0x%08x // %s V%d, V%d, V%d", code|uint32(m<<16|n<<5|d), op, d, n, m)
}

func (x neon) shape() (width, registers int) { return 4, neonSpare }

func (x neon) enter(l *loop) {
	x.emit("MOVD $constants<>(SB), R9")
	for _, p := range l.parameters[:l.addresses] {
		if !p.walked {
			x.emit("MOVD %s+%d(FP), R%d", p.name, p.offset, p.index)
			continue
		}
		x.emit("MOVD %s_base+%d(FP), R%d", p.name, p.offset, p.index)
		x.emit("MOVD %s_len+%d(FP), R%d", p.name, p.offset+8, 10+p.index)
		if p.hasPitch { // As 32 bits without a sign, no pitch leads backwards.
			x.emit("MOVD pitch+%d(FP), R8", p.offset+sliceBytes)
			x.emit("MOVWU R8, R8")
		}
	}
}

func (x neon) test(l *loop) {
	for _, p := range l.parameters {
		if p.walked {
			x.emit("CMP $%d, R%d", l.lanes, 10+p.index)
			x.emit("BLT done")
		}
	}
}

func (x neon) advance(l *loop) {
	for _, p := range l.parameters {
		if p.pitched {
			x.emit("ADD R8<<2, R%d", p.index)
			x.emit("SUB R8, R%d", 10+p.index)
		} else if p.walked {
			x.emit("ADD $%d, R%d", l.lanes*p.size, p.index)
			x.emit("SUB $%d, R%d", l.lanes, 10+p.index)
		}
	}
	x.emit("B loop")
}

func (x neon) leave() { x.emit("RET") }

func (x neon) step(s step, resultOffset int) {
	d, a, b := int(s.d), int(s.a), int(s.b)
	switch s.op {
	case "scalar":
		x.emit("FMOVS %s+%d(FP), F%d", s.parameter.name, s.parameter.offset, d)
		x.emit("VDUP V%d.S[0], V%[1]d.S4", d)
	case "constant":
		if len(s.bits) == 1 {
			s.bits = []uint32{s.bits[0], s.bits[0], s.bits[0], s.bits[0]}
		}
		x.emit("FMOVQ %d(R9), F%d", x.constant(s.bits...), d)
	case "load":
		x.emit("FMOVQ %d(R%d), F%d", 4*s.lane, s.parameter.index, d)
	case "fetch": // Its worth has not been measured here.
	case "store":
		x.store(a, s.lane, s.parameter)
	case "return":
		x.emit("FMOVS F%d, ret+%d(FP)", a, resultOffset)
	case "shift":
		x.emit("%s $%d, V%d.S4, V%d.S4", map[bool]string{true: "VSHL", false: "VUSHR"}[s.lane > 0], max(s.lane, -s.lane), a, d)
	case "swap":
		if s.lane == 1 {
			x.emit("VREV64 V%d.S4, V%d.S4", a, d)
		} else {
			x.emit("VEXT $8, V%d.B16, V%[1]d.B16, V%d.B16", a, d)
		}
	case "fma":
		x.move(d, int(s.c))
		x.encode("fmla", d, a, b)
	case "max":
		x.choose(d, a, b, a, b)
	case "min":
		x.choose(d, a, b, b, a)
	default:
		x.encode(s.op, d, a, b)
	}
}

func (x neon) move(to, from int) {
	if to != from {
		x.emit("VMOV V%d.B16, V%d.B16", from, to)
	}
}

// choose sets d, which is not a, to a where high > low, and else to b. FMAX and FMIN treat NaN and zeros unlike amd64.
func (x neon) choose(d, a, b, high, low int) {
	if d == b {
		x.encode("fcmgt", neonSpare, high, low)
		x.emit("VBIT V%d.B16, V%d.B16, V%d.B16", neonSpare, a, d)
		return
	}
	x.encode("fcmgt", d, high, low)
	x.emit("VBSL V%d.B16, V%d.B16, V%d.B16", b, a, d)
}

func (x neon) store(from, lane int, to *parameter) {
	if to.size == 4 {
		x.emit("FMOVQ F%d, %d(R%d)", from, 4*lane, to.index)
		return
	}
	x.encode("fcvtns", neonSpare, from, 0)
	x.encode("xtn.h", neonSpare, neonSpare, 0)
	if to.size == 2 {
		x.emit("FMOVD F%d, %d(R%d)", neonSpare, 2*lane, to.index)
		return
	}
	x.encode("xtn.b", neonSpare, neonSpare, 0)
	x.emit("FMOVS F%d, %d(R%d)", neonSpare, lane, to.index)
}
