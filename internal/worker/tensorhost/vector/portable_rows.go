package vector

import "capline/internal/worker/tensorhost/vector/curve"

var rowsGo = Rows{
	Sum: sumGo, Squares: squaresGo, Peak: peakGo, Weigh: weighGo, Spread: spreadGo, Butterfly: butterflyGo,
	RoundBytes: roundGo[int8], RoundWords: roundGo[int16], RoundPairs: roundPairsGo,
	Highest: highestGo, Powers: powersGo, PowerPairs: powerPairsGo, Scale: scaleGo, Divide: divideGo,
	Add: addGo, Normalize: normalizeGo, Turn: turnGo, Multiply: multiplyGo,
	GELU: activationGo(gelu), GELUTanh: activationGo(geluTanh), SiLU: activationGo(silu), ReLU: activationGo(relu), Tanh: activationGo(tanh),
}

// fold adds the second half of the totals to the first, until one is left.
func fold(totals *Line) float32 {
	for half := Lanes / 2; half > 0; half /= 2 {
		for i := range half {
			totals[i] += totals[i+half]
		}
	}
	return totals[0]
}

func sumGo(x []float32) float32 {
	var totals Line
	for i, v := range x {
		totals[i%Lanes] += v
	}
	return fold(&totals)
}

func squaresGo(x []float32, mean float32) float32 {
	var totals Line
	for i, v := range x {
		totals[i%Lanes] = fma(v-mean, v-mean, totals[i%Lanes])
	}
	return fold(&totals)
}

// pitched is the place of the ith number of lines that begin pitch apart.
func pitched(i, pitch int) int { return i/Lanes*pitch + i%Lanes }

func peakGo(x []float32, pitch int) (peak float32) {
	for i := 0; pitched(i, pitch) < len(x); i++ {
		peak = greater(magnitude(x[pitched(i, pitch)]), peak)
	}
	return peak
}

func weighGo(to, from, gains []float32) float32 {
	for i := range to {
		to[i] = from[i] * gains[i]
	}
	return peakGo(to, Lanes)
}

func spreadGo(to, from, gains []float32) float32 {
	weighGo(to, from, gains)
	for half := 1; half < Lanes; half *= 2 {
		for i := 0; i < len(to); i += 2 * half {
			butterflyGo(to[i:i+half], to[i+half:])
		}
	}
	return peakGo(to, Lanes)
}

func butterflyGo(a, b []float32) {
	for i := range a {
		a[i], b[i] = a[i]+b[i], a[i]-b[i]
	}
}

// toInteger rounds x * factor within ±limit, and leaves curve.ToInteger added.
func toInteger(x, factor, limit float32) float32 {
	return lesser(greater(mul(x, factor), -limit), limit) + curve.ToInteger
}

func roundGo[T int8 | int16](to []T, from []float32, pitch int, factor, limit float32) float32 {
	var totals Line
	for i := 0; pitched(i, pitch) < len(from); i++ {
		whole := toInteger(from[pitched(i, pitch)], factor, limit) - curve.ToInteger
		to[i] = T(whole)
		totals[i%Lanes] += whole
	}
	return fold(&totals)
}

func roundPairsGo(to, a, b []float32, pitch int, factor, limit float32) {
	for i := range to {
		at := pitched(i, pitch)
		View[uint32](to)[i] = pair(toInteger(a[at], factor, limit), toInteger(b[at], factor, limit))
	}
}

func highestGo(x []float32, highest *Line) {
	for i, v := range x {
		highest[i%Lanes] = greater(v, highest[i%Lanes])
	}
}

func powersGo(x []float32, highest, totals *Line) {
	for i, v := range x {
		x[i] = powerPlus(v-highest[i%Lanes], -curve.Least)
		totals[i%Lanes] += x[i]
	}
}

func powerPairsGo(a, b []float32, highest, totals *Line) {
	for i := range a {
		power := func(x float32) float32 {
			fraction, whole := splitPower(x-highest[i%Lanes], curve.PairedBits)
			part := polynomial(fraction, curve.RoughPower)
			totals[i%Lanes] = fma(part, whole, totals[i%Lanes])
			return fma(part, whole, curve.ToInteger)
		}
		View[uint32](a)[i] = pair(power(a[i]), power(b[i]))
	}
}

func scaleGo(x []float32, factors *Line) {
	for i, v := range x {
		x[i] = clean(v * factors[i%Lanes])
	}
}

func divideGo(x []float32, divisors *Line) {
	for i, v := range x {
		x[i] = clean(v * (1 / divisors[i%Lanes]))
	}
}

func addGo(to, from []float32) {
	for i := range to {
		to[i] = clean(to[i] + from[i])
	}
}

func normalizeGo(to, from, gains, biases []float32, mean, factor float32) {
	for i := range to {
		to[i] = clean(fma(mul(from[i]-mean, factor), gains[i], biases[i]))
	}
}

func turnGo(a, b, cosines, sines []float32) {
	for i := range a {
		a[i], b[i] = clean(mul(a[i], cosines[i])-mul(b[i], sines[i])), clean(mul(b[i], cosines[i])+mul(a[i], sines[i]))
	}
}

func multiplyGo(to []float32, pitch int, a, b []float32) {
	for i := range a {
		to[pitched(i, pitch)] = clean(a[i] * b[i])
	}
}

func activationGo(f func(float32) float32) Activation {
	return func(to []float32, pitch int, from []float32) {
		for i, v := range from {
			to[pitched(i, pitch)] = clean(f(v))
		}
	}
}
