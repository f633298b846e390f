package tensortrial

import (
	"math"
	"slices"

	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorhost/vector/curve"
)

// This file states Store and Recall one number at a time, with no regard for speed. Every operation on floats is
// rounded to 32 bits, and only vector.FMA is fused.

// above returns b if either is a NaN.
func above(a, b float32) float32 {
	if a > b {
		return a
	}
	return b
}

func clean(x float32) float32 { return above(x, float32(math.Inf(-1))) }

func peak(band []float32, least float32) float32 {
	for _, x := range band {
		least = above(float32(math.Abs(float64(x))), least)
	}
	return least
}

func toBytes(band []float32, factor float32) (bytes []int32) {
	for _, x := range band {
		bytes = append(bytes, int32(math.RoundToEven(float64(min(above(float32(x*factor), -127), 127)))))
	}
	return bytes
}

// roundKey rounds a band of a key or a query. Only heads that fill a band are rotated.
func roundKey(band []float32, headSize int) (bytes []int32, scale float32) {
	x := slices.Clone(band)
	for half := 1; half < 64 && headSize >= 64; half *= 2 {
		for i := range x {
			if i&half == 0 {
				x[i], x[i+half] = x[i]+x[i+half], x[i]-x[i+half]
			}
		}
	}
	size := peak(x, 1e-18)
	return toBytes(x, 127/size), size / 127
}

// roundValue rounds a band of a value. Its size's logarithm, lift, is added to each score, so that the weights need no
// further scale. A band that is too large makes whatever sees it negative infinity.
func roundValue(band []float32) (bytes []int32, lift, inverse float32) {
	size := min(peak(band, 0x1p-20), 0x1p30)
	bits := math.Float32bits(size)
	fraction := math.Float32frombits(bits&(1<<23-1)|127<<23) - 1
	for _, term := range curve.Logarithm {
		lift = float32(lift*fraction) + term
	}
	lift, inverse = lift+float32(int32(bits>>23)-127), 1/size
	if size == 0x1p30 {
		lift = float32(math.Inf(1))
	}
	return toBytes(band, 127*inverse), lift, inverse
}

// weigh is about 127 × 2^x, and exactly 0 from -60 down and for a NaN.
func weigh(x float32) float32 {
	x = above(x, -60)
	whole := float32(x+curve.ToInteger) - curve.ToInteger
	part := curve.Weight[0]
	for _, term := range curve.Weight[1:] {
		part = vector.FMA(part, x-whole, term)
	}
	return vector.FMA(part, float32(math.Ldexp(1, int(whole))), -127*0x1p-60)
}

// Recall returns the result for one row of queries, which sees all the keys and values given.
func Recall(queries []float32, keys, values [][]float32, headSize int, scale float32) (result []float32) {
	band, sharers := max(headSize, workspace.Band), len(queries)/len(keys[0])
	toScore := float32(scale * math.Log2E)
	if headSize >= 64 {
		toScore = float32(toScore * (1.0 / 64))
	}
	for column := 0; column < len(queries); column += headSize {
		q, queryScale := roundKey(queries[column/band*band:][:band], headSize)
		q, queryScale = q[column%band:][:headSize], float32(queryScale*toScore)

		own := column / headSize / sharers * headSize
		scores, inverses, vs := make([]float32, len(keys)), make([]float32, len(keys)), make([][]int32, len(keys))
		highest := float32(math.Inf(-1))
		for j := range keys {
			k, keyScale := roundKey(keys[j][own/band*band:][:band], headSize)
			v, lift, inverse := roundValue(values[j][own/band*band:][:band])
			var sum int32
			for i := range q {
				sum += q[i] * k[own%band+i]
			}
			scores[j] = clean(vector.FMA(float32(sum), float32(queryScale*keyScale), lift))
			highest, inverses[j], vs[j] = above(scores[j], highest), inverse, v[own%band:]
		}

		var totals [16]float32
		high, low := make([]int32, headSize), make([]int32, headSize)
		for j, score := range scores {
			y := weigh(score - highest)
			totals[j%16] = vector.FMA(y, inverses[j], totals[j%16])
			w := int32(math.RoundToEven(float64(y) * 256))
			for i := range high {
				high[i] += (w + 128) >> 8 * vs[j][i]
				low[i] += int32(int8(w)) * vs[j][i]
			}
		}
		for half := 8; half > 0; half /= 2 {
			for i := range half {
				totals[i] += totals[i+half]
			}
		}
		share := (1.0 / (127 * 256)) / totals[0]
		for i := range high {
			result = append(result, clean(float32(vector.FMA(float32(high[i]), 256, float32(low[i]))*share)))
		}
	}
	return result
}
