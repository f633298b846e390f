package vector

import (
	"math"

	"capline/internal/worker/tensorhost/vector/curve"
)

// mul rounds its product. Go may otherwise fuse one with the sum that follows, and does on arm64.
func mul(a, b float32) float32 { return float32(a * b) }

// fma rounds a*b + c once. The product is exact in 64 bits. The sum is rounded to odd, since rounding it to the
// nearest in 64 bits and again in 32 is sometimes wrong.
func fma(a, b, c float32) float32 {
	p, q := float64(float64(a)*float64(b)), float64(c)
	sum := p + q
	part := sum - p
	lost, bits := (p-(sum-part))+(q-part), math.Float64bits(sum)
	switch {
	case bits&1 == 1 || lost == 0 || math.IsNaN(lost):
	case lost > 0 == (sum > 0):
		bits++
	default:
		bits--
	}
	return float32(math.Float64frombits(bits))
}

// greater and lesser return b if either is a NaN, as amd64's instructions do.
func greater(a, b float32) float32 {
	if a > b {
		return a
	}
	return b
}

func lesser(a, b float32) float32 {
	if a < b {
		return a
	}
	return b
}

func clean(x float32) float32 { return greater(x, float32(math.Inf(-1))) }

func magnitude(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

func polynomial(x float32, terms []float32) float32 {
	sum := terms[0]
	for _, term := range terms[1:] {
		sum = fma(sum, x, term)
	}
	return sum
}

// splitPower takes 2^(x + more) apart, into 2^fraction times a whole power of two. more is an integer.
func splitPower(x, more float32) (fraction, whole float32) {
	x = greater(x, curve.LowestPower)
	exponent := x + (curve.ToExponent + more)
	return x - (exponent - (curve.ToExponent + more)), math.Float32frombits(math.Float32bits(exponent) << 23)
}

// powerPlus is 2^x + c, for x up to curve.HighestPower.
func powerPlus(x, c float32) float32 {
	fraction, whole := splitPower(x, 0)
	return fma(polynomial(fraction, curve.Power), whole, c)
}

// pair takes two numbers to which curve.ToInteger was added, and whose lowest bits are therefore integers.
func pair(a, b float32) uint32 { return math.Float32bits(a)&math.MaxUint16 | math.Float32bits(b)<<16 }

// logistic is top / (1 + 2^x).
func logistic(top, x float32) float32 { return top / powerPlus(lesser(curve.HighestPower, x), 1) }

func gelu(x float32) float32 {
	t := polynomial(magnitude(x), curve.Tail)
	for range 4 {
		t = mul(t, t)
	}
	return fma(magnitude(x)/t, -0.5, greater(x, 0))
}

func geluTanh(x float32) float32 { return logistic(x, mul(x, polynomial(mul(x, x), curve.Cubic))) }

func silu(x float32) float32 { return logistic(x, mul(x, -math.Log2E)) }

func relu(x float32) float32 { return greater(x, 0) }

func tanh(x float32) float32 { return logistic(2, mul(x, -2*math.Log2E)) - 1 }

// FMA is for the tests' definitions, which state the operations one number at a time.
func FMA(a, b, c float32) float32 { return fma(a, b, c) }
