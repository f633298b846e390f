package kernels

import (
	"math"

	"capline/guest/tensor"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector/curve"
)

// These are part of the operations' definition, as package tensorhost explains them.
const (
	byteLimit, wordLimit = 127, 32760
	leastSize            = 1e-18
)

var minusInfinity, minusZero = math.Inf(-1), math.Copysign(0, -1)

// clean turns a NaN into negative infinity.
func clean(x reg) reg { return x.Max(minusInfinity) }

func polynomial(x reg, terms []float32) reg {
	sum := x.Fma(terms[0], terms[1])
	for _, term := range terms[2:] {
		sum = sum.Fma(x, term)
	}
	return sum
}

// splitPower takes 2^(x + more) apart, into 2^fraction times a whole power of two.
func splitPower(x reg, more int) (fraction, whole reg) {
	x = x.Max(curve.LowestPower)
	exponent := x.Add(curve.ToExponent + more)
	return x.Sub(exponent.Sub(curve.ToExponent + more)), exponent.As(ptx.Int).Shl(23).As(ptx.Float)
}

// powerPlus is 2^x + c.
func powerPlus(x reg, c float64) reg {
	fraction, whole := splitPower(x, 0)
	return polynomial(fraction, curve.Power).Fma(whole, c)
}

// toInteger rounds x × factor within ±limit, and leaves that in the lowest bits.
func toInteger(x, factor reg, limit int) reg {
	return x.Mul(factor).Max(-limit).Min(limit).Add(curve.ToInteger).As(ptx.Int)
}

// logistic is top / (1 + 2^x). It bounds x without Min, since a NaN must pass.
func logistic(k *ptx.Kernel, top, x reg) reg {
	return top.Div(powerPlus(k.Var(ptx.Float, curve.HighestPower).Where(x.Gt(curve.HighestPower), x), 1))
}

func activate(k *ptx.Kernel, then tensor.Activation, x reg) reg {
	switch then {
	case tensor.GELU:
		t := polynomial(x.Abs(), curve.Tail)
		for range 4 {
			t = t.Mul(t)
		}
		return clean(x.Abs().Div(t).Fma(-0.5, x.Max(0)))
	case tensor.GELUTanh:
		return clean(logistic(k, x, x.Mul(polynomial(x.Mul(x), curve.Cubic))))
	case tensor.SiLU:
		return clean(logistic(k, x, x.Mul(-math.Log2E)))
	case tensor.ReLU:
		return x.Max(0)
	case tensor.Tanh:
		return clean(logistic(k, k.Var(ptx.Float, 2), x.Mul(-2*math.Log2E)).Sub(1))
	}
	return x
}
