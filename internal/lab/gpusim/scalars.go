package gpusim

import "math"

// A scalar is an instruction in one lane. It ignores the operands that it lacks.
type scalar func(a, b, c uint64) uint64

var scalars = map[string]scalar{
	"mov.s32": same, "mov.u32": same, "mov.b32": same, "mov.f32": same, "mov.s64": same,
	"ld.param.s32": same, "ld.param.f32": same, "ld.param.s64": same,
	"selp.s32": choose, "selp.f32": choose, "selp.s64": choose,

	"add.s64":      func(a, b, _ uint64) uint64 { return a + b },
	"mad.wide.s32": func(a, b, c uint64) uint64 { return uint64(int64(int32(a))*int64(int32(b))) + c },
	"add.s32":      func(a, b, _ uint64) uint64 { return word(int32(a) + int32(b)) },
	"sub.s32":      func(a, b, _ uint64) uint64 { return word(int32(a) - int32(b)) },
	"mul.lo.s32":   func(a, b, _ uint64) uint64 { return word(int32(a) * int32(b)) },
	"div.s32":      func(a, b, _ uint64) uint64 { return word(int32(a) / int32(b)) },
	"rem.s32":      func(a, b, _ uint64) uint64 { return word(int32(a) % int32(b)) },
	"min.s32":      func(a, b, _ uint64) uint64 { return word(min(int32(a), int32(b))) },
	"max.s32":      func(a, b, _ uint64) uint64 { return word(max(int32(a), int32(b))) },
	"and.b32":      func(a, b, _ uint64) uint64 { return word(int32(a & b)) },
	"and.pred":     func(a, b, _ uint64) uint64 { return a & b },
	"xor.b32":      func(a, b, _ uint64) uint64 { return word(int32(a ^ b)) },
	"shl.b32":      func(a, b, _ uint64) uint64 { return word(int32(a) << uint32(b)) },
	"shr.u32":      func(a, b, _ uint64) uint64 { return uint64(uint32(a) >> uint32(b)) },
	"prmt.b32":     pickBytes,

	"cvt.rn.f32.s32": func(a, _, _ uint64) uint64 { return result(float32(int32(a))) },
	"abs.f32":        func(a, _, _ uint64) uint64 { return a & math.MaxInt32 },
	"add.rn.f32":     func(a, b, _ uint64) uint64 { return result(float(a) + float(b)) },
	"sub.rn.f32":     func(a, b, _ uint64) uint64 { return result(float(a) - float(b)) },
	"mul.rn.f32":     func(a, b, _ uint64) uint64 { return result(float(a) * float(b)) },
	"div.rn.f32":     func(a, b, _ uint64) uint64 { return result(float(a) / float(b)) },
	"sqrt.rn.f32":    func(a, _, _ uint64) uint64 { return result(float32(math.Sqrt(float64(float(a))))) },
	"fma.rn.f32":     func(a, b, c uint64) uint64 { return result(fused(float(a), float(b), float(c))) },
	"min.f32":        func(a, b, _ uint64) uint64 { return result(min(number(a, b), number(b, a))) },
	"max.f32":        func(a, b, _ uint64) uint64 { return result(max(number(a, b), number(b, a))) },

	"setp.lt.s32": func(a, b, _ uint64) uint64 { return flag(int32(a) < int32(b)) },
	"setp.gt.s32": func(a, b, _ uint64) uint64 { return flag(int32(a) > int32(b)) },
	"setp.eq.s32": func(a, b, _ uint64) uint64 { return flag(int32(a) == int32(b)) },
	"setp.lt.f32": func(a, b, _ uint64) uint64 { return flag(float(a) < float(b)) },
	"setp.gt.f32": func(a, b, _ uint64) uint64 { return flag(float(a) > float(b)) },
}

func same(a, _, _ uint64) uint64 { return a }

func choose(a, b, flag uint64) uint64 {
	if flag != 0 {
		return a
	}
	return b
}

func pickBytes(a, b, which uint64) (picked uint64) {
	both := b<<32 | a&math.MaxUint32
	for i := range 4 {
		picked |= both >> (which >> (4 * i) & 7 * 8) & 255 << (8 * i)
	}
	return picked
}

func word(x int32) uint64 { return uint64(uint32(x)) }

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func float(x uint64) float32 { return math.Float32frombits(uint32(x)) }

// result gives a NaN the bits that a GPU does, which no processor's have.
func result(x float32) uint64 {
	if math.IsNaN(float64(x)) {
		return math.MaxInt32
	}
	return uint64(math.Float32bits(x))
}

// number is x, or the other if x is a NaN.
func number(x, other uint64) float32 {
	if math.IsNaN(float64(float(x))) {
		return float(other)
	}
	return float(x)
}

// fused nudges an inexact sum to its odd neighbour, so that rounding it again does no harm.
// It is written apart from the processor's, which it is there to check.
func fused(a, b, c float32) float32 {
	p, q := float64(float64(a)*float64(b)), float64(c)
	if math.Abs(p) < math.Abs(q) {
		p, q = q, p
	}
	sum := p + q
	if rest := q - (sum - p); (rest > 0 || rest < 0) && math.Float64bits(sum)%2 == 0 {
		sum = math.Nextafter(sum, math.Copysign(math.Inf(1), rest))
	}
	return float32(sum)
}
