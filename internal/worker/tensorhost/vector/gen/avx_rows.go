package main

import (
	"fmt"
	"strings"
)

// avx is AVX2, with registers of 8 floats, or AVX-512, with 16.
type avx struct {
	*output
	width int
}

// An address is in one of these registers, and what is left of its slice in R8 and on. CX has the pitch.
var avxAddresses = []string{"AX", "BX", "SI", "DI", "DX"}

func (x avx) register(n int) string {
	if x.width == 16 {
		return fmt.Sprint("Z", n)
	}
	return fmt.Sprint("Y", n)
}

// shape keeps the last register for a store's conversion.
func (x avx) shape() (width, registers int) { return x.width, 2*x.width - 1 }

func (x avx) enter(l *loop) {
	for _, p := range l.parameters[:l.addresses] {
		if !p.walked {
			x.emit("MOVQ %s+%d(FP), %s", p.name, p.offset, avxAddresses[p.index])
			continue
		}
		x.emit("MOVQ %s_base+%d(FP), %s", p.name, p.offset, avxAddresses[p.index])
		x.emit("MOVQ %s_len+%d(FP), R%d", p.name, p.offset+8, 8+p.index)
		if p.hasPitch { // As 32 bits without a sign, no pitch leads backwards.
			x.emit("MOVQ pitch+%d(FP), CX", p.offset+sliceBytes)
			x.emit("MOVL CX, CX")
		}
	}
}

func (x avx) test(l *loop) {
	for _, p := range l.parameters {
		if p.walked {
			x.emit("CMPQ R%d, $%d", 8+p.index, l.lanes)
			x.emit("JLT done")
		}
	}
}

func (x avx) advance(l *loop) {
	for _, p := range l.parameters {
		if p.pitched {
			x.emit("LEAQ (%s)(CX*4), %[1]s", avxAddresses[p.index])
			x.emit("SUBQ CX, R%d", 8+p.index)
		} else if p.walked {
			x.emit("ADDQ $%d, %s", l.lanes*p.size, avxAddresses[p.index])
			x.emit("SUBQ $%d, R%d", l.lanes, 8+p.index)
		}
	}
	x.emit("JMP loop")
}

func (x avx) leave() {
	x.emit("VZEROUPPER")
	x.emit("RET")
}

func (x avx) step(s step, resultOffset int) {
	d, a, b := x.register(int(s.d)), x.register(int(s.a)), x.register(int(s.b))
	switch s.op {
	case "scalar":
		x.emit("VBROADCASTSS %s+%d(FP), %s", s.parameter.name, s.parameter.offset, d)
	case "constant":
		if len(s.bits) == 1 {
			x.emit("VBROADCASTSS constants<>+%d(SB), %s", x.constant(s.bits...), d)
		} else {
			x.emit("VMOVUPS constants<>+%d(SB), %s", x.constant(s.bits...), d)
		}
	case "load":
		x.emit("VMOVUPS %d(%s), %s", 4*s.lane, avxAddresses[s.parameter.index], d)
	case "fetch":
		if s.lane%16 == 0 {
			x.emit("PREFETCHT0 %d(%s)", 4096+4*s.lane, avxAddresses[s.parameter.index])
		}
	case "store":
		x.store(a, fmt.Sprintf("%d(%s)", s.parameter.size*s.lane, avxAddresses[s.parameter.index]), s.parameter.size)
	case "return":
		x.emit("VMOVSS X%d, ret+%d(FP)", s.a, resultOffset)
	case "shift":
		x.emit("%s $%d, %s, %s", map[bool]string{true: "VPSLLD", false: "VPSRLD"}[s.lane > 0], max(s.lane, -s.lane), a, d)
	case "addWords":
		x.emit("VPADDD %s, %s, %s", b, a, d)
	case "swap":
		x.swap(d, a, s.lane)
	case "fma":
		if s.d != s.c {
			x.emit("VMOVAPS %s, %s", x.register(int(s.c)), d)
		}
		x.emit("VFMADD231PS %s, %s, %s", b, a, d)
	default:
		x.emit("V%sPS %s, %s, %s", strings.ToUpper(s.op), b, a, d)
	}
}

func (x avx) store(from, to string, size int) {
	switch {
	case size == 4:
		x.emit("VMOVUPS %s, %s", from, to)
	case x.width == 16:
		x.emit("VCVTPS2DQ %s, Z31", from)
		x.emit("%s Z31, %s", map[int]string{1: "VPMOVDB", 2: "VPMOVDW"}[size], to)
	default:
		x.emit("VCVTPS2DQ %s, Y15", from)
		x.emit("VPACKSSDW Y15, Y15, Y15")
		x.emit("VPERMQ $8, Y15, Y15")
		if size == 2 {
			x.emit("VMOVDQU X15, %s", to)
		} else {
			x.emit("VPACKSSWB X15, X15, X15")
			x.emit("VMOVQ X15, %s", to)
		}
	}
}

func (x avx) swap(d, a string, distance int) {
	switch {
	case distance == 1:
		x.emit("VPERMILPS $0xb1, %s, %s", a, d)
	case distance == 2:
		x.emit("VPERMILPS $0x4e, %s, %s", a, d)
	case x.width == 8:
		x.emit("VPERM2F128 $1, %s, %[1]s, %s", a, d)
	case distance == 4:
		x.emit("VSHUFF32X4 $0xb1, %s, %[1]s, %s", a, d)
	default:
		x.emit("VSHUFF32X4 $0x4e, %s, %[1]s, %s", a, d)
	}
}
