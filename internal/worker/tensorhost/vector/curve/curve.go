// Package curve has the constants that the portable loops share with the generator of the others. Polynomials have
// their highest power first.
package curve

import "math"

const (
	// ToInteger, added to a float and taken away again, rounds it to even.
	ToInteger = 3 << 22
	// ToExponent does so too, and leaves in the sum's lowest bits the exponent of that power of two.
	ToExponent = ToInteger + 127

	// LowestPower of two is Least, which keeps attention away from subnormal numbers: some processors are slow on those.
	LowestPower = -60
	Least       = 0x1p-60
	// HighestPower of two is infinity.
	HighestPower = 128
	// PairedBits is the power of two that 1 becomes when powers are rounded.
	PairedBits = 13

	// MostWeight is what the highest score becomes in attention in integers. A weight has 8 more bits after the point.
	MostWeight = 127

	// tanhSlope is -2 log2(e) √(2/π).
	tanhSlope = -2 * math.Log2E * math.Sqrt2 / math.SqrtPi
)

var (
	// Power is 2^x between -1/2 and 1/2, within 6 parts in a million, and exactly 1 at 0.
	Power = []float32{0.00966636852, 0.0559219758, 0.240223490, 0.693121034, 1}
	// RoughPower is Power within about a part in 10,000.
	RoughPower = []float32{0.05500893, 0.24221097, 0.69328293, 1}
	// Weight is MostWeight times RoughPower.
	Weight = []float32{6.986134, 30.760793, 88.04693, MostWeight}
	// Logarithm is log2(1 + x) between 0 and 1, within 2 parts in 10,000.
	Logarithm = []float32{-0.0803073, 0.3170006, -0.6747667, 1.4380676, 0}
	// Tail to the power of -16 is erfc(x/√2): Abramowitz and Stegun, 7.1.28.
	Tail = []float32{
		0.0000430638 / 8, 0.0002765672 / 4 / math.Sqrt2, 0.0001520143 / 4, 0.0092705272 / 2 / math.Sqrt2,
		0.0422820123 / 2, 0.0705230784 / math.Sqrt2, 1,
	}
	// Cubic of x², times x, is the power of two in GELU's approximation by tanh.
	Cubic = []float32{0.044715 * tanhSlope, tanhSlope}
)
