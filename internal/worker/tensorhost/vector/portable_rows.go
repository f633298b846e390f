package vector

import "capline/internal/worker/tensorhost/vector/curve"

var rowsGo = Rows{
	Sum: sumGo, Squares: squaresGo, Peak: peakGo, Weigh: weighGo, Spread: spreadGo, Butterfly: butterflyGo,
	RoundBytes: roundGo[int8], RoundWords: roundGo[int16],
	Highest: highestGo, Powers: powersGo, Scale: scaleGo, Divide: divideGo,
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

func peakGo(x []float32) (peak float32) {
	for _, v := range x {
		peak = greater(magnitude(v), peak)
	}
	return peak
}

func weighGo(to, from, gains []float32) float32 {
	for i := range to {
		to[i] = from[i] * gains[i]
	}
	return peakGo(to)
}

func spreadGo(to, from, gains []float32) float32 {
	weighGo(to, from, gains)
	for half := 1; half < Lanes; half *= 2 {
		for i := 0; i < len(to); i += 2 * half {
			butterflyGo(to[i:i+half], to[i+half:])
		}
	}
	return peakGo(to)
}

func butterflyGo(a, b []float32) {
	for i := range a {
		a[i], b[i] = a[i]+b[i], a[i]-b[i]
	}
}

func roundGo[T int8 | int16](to []T, from []float32, factor, limit float32) float32 {
	var totals Line
	for i, v := range from {
		whole := (lesser(greater(mul(v, factor), -limit), limit) + curve.ToInteger) - curve.ToInteger
		to[i] = T(whole)
		totals[i%Lanes] += whole
	}
	return fold(&totals)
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
		to[i/Lanes*pitch+i%Lanes] = clean(a[i] * b[i])
	}
}

func activationGo(f func(float32) float32) Activation {
	return func(to []float32, pitch int, from []float32) {
		for i, v := range from {
			to[i/Lanes*pitch+i%Lanes] = clean(f(v))
		}
	}
}
