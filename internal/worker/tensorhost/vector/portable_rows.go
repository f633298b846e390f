package vector

import (
	"math"

	"capline/internal/worker/tensorhost/vector/curve"
)

var rowsGo = Rows{
	Sum: sumGo, Squares: squaresGo, Peak: peakGo, Weigh: weighGo, Spread: spreadGo, Butterfly: butterflyGo,
	RoundBytes: roundGo[int8], RoundWords: roundGo[int16], RoundPairs: roundPairsGo,
	Highest: highestGo, Powers: powersGo, PowerPairs: powerPairsGo, Scale: scaleGo, Divide: divideGo,
	Greatest: greatestGo, WeightBytes: weightBytesGo, WeightWords: weightWordsGo, WholeWeights: wholeWeightsGo, Join: joinGo, Insert: insertGo,
	Add: addGo, Normalize: normalizeGo, Turn: turnGo, Multiply: multiplyGo,
	GELU: activationGo(gelu), GELUTanh: activationGo(geluTanh), SiLU: activationGo(silu), ReLU: activationGo(relu), Tanh: activationGo(tanh),
}

// fold adds the second half of the totals to the first, until one is left.
func fold(totals []float32) float32 {
	for half := len(totals) / 2; half > 0; half /= 2 {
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
	return fold(totals[:])
}

func squaresGo(x []float32, mean float32) float32 {
	var totals Line
	for i, v := range x {
		totals[i%Lanes] = fma(v-mean, v-mean, totals[i%Lanes])
	}
	return fold(totals[:])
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
	return fold(totals[:])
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

func greatestGo(x []float32) float32 {
	top := float32(math.Inf(-1))
	for _, v := range x {
		top = greater(v, top)
	}
	return top
}

// weightsGo visits each weight, with its high byte.
func weightsGo(scores, inverses []float32, highest float32, visit func(i int, w, high int32)) float32 {
	var totals [TotalLanes]float32
	for i, score := range scores {
		fraction, whole := splitPower(score-highest, 0)
		y := fma(polynomial(fraction, curve.Weight), whole, -curve.MostWeight*curve.Least)
		totals[i%TotalLanes] = fma(y, inverses[i], totals[i%TotalLanes])
		w := int32(fma(y, 256, curve.ToInteger) - curve.ToInteger)
		visit(i, w, (w+128)>>8)
	}
	return fold(totals[:])
}

func weightBytesGo(high, low []int8, scores, inverses []float32, sums *Line, highest float32) float32 {
	words := View[uint32](sums[:])
	clear(words)
	return weightsGo(scores, inverses, highest, func(i int, w, upper int32) {
		at := i/Lanes*Lanes + i%TotalLanes*4 + i%Lanes/TotalLanes
		high[at], low[at] = int8(upper), int8(w)
		words[0] += uint32(upper)
		words[TotalLanes] += uint32(w + 128)
	})
}

func weightWordsGo(high, low []int16, scores, inverses []float32, sums *Line, highest float32) float32 {
	clear(sums[:])
	return weightsGo(scores, inverses, highest, func(i int, w, upper int32) {
		high[i], low[i] = int16(upper), int16(int8(w))
		sums[0] += float32(high[i])
		sums[TotalLanes] += float32(low[i])
	})
}

func wholeWeightsGo(to []int16, scores, inverses []float32, sums *Line, highest float32) float32 {
	sums[0] = 0
	return weightsGo(scores, inverses, highest, func(i int, w, _ int32) {
		to[i] = int16(w)
		sums[0] += float32(w)
	})
}

func joinGo(to, high, low []float32, factor float32) {
	for i := range to {
		to[i] = clean(fma(high[i], 256, low[i]) * factor)
	}
}

func insertGo(to, from []float32, factor, own, others float32) {
	for i, word := range View[uint32](to) {
		rounded := uint8(math.Float32bits(toInteger(from[i], factor, 127))) + 128
		View[uint32](to)[i] = word&math.Float32bits(others) | uint32(rounded)*0x01010101&math.Float32bits(own)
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
