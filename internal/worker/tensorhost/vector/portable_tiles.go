package vector

func bytesGo(t *Tile) {
	integersGo(t, func(sums *[Lanes]int32, left *[4]byte, right *[LineBytes]byte) {
		for n, a := range left {
			for j := range sums {
				sums[j] += int32(int8(a)) * (int32(right[4*j+n]) - 128)
			}
		}
	})
}

func wordsGo(t *Tile) {
	integersGo(t, func(sums *[Lanes]int32, left *[4]byte, right *[LineBytes]byte) {
		a, w := View[int16](left[:]), View[int16](right[:])
		for j := range sums {
			sums[j] += int32(a[0])*int32(w[2*j]) + int32(a[1])*int32(w[2*j+1])
		}
	})
}

func integersGo(t *Tile, step func(sums *[Lanes]int32, left *[4]byte, right *[LineBytes]byte)) {
	for i := range t.Rows {
		out := *t.Biases
		for g := range t.Groups {
			var sums [Lanes]int32
			for k := g * t.Steps; k < (g+1)*t.Steps; k++ {
				step(&sums, (*[4]byte)(t.Left[i*t.LeftPitch+4*k:]), (*[LineBytes]byte)(t.Right[k*LineBytes:]))
			}
			for j, sum := range sums {
				out[j] = clean(fma(float32(sum), mul(t.Roundings[g*TileRows+i].Scale, t.Scales[g*Lanes+j]), out[j]))
			}
		}
		copy(t.To[i*t.ToPitch:], out[:])
	}
}

func floatsGo(t *Tile) {
	left, right := View[float32](t.Left), View[float32](t.Right)
	storeGo(t, func(i, j int) (sum float32) {
		for k := range t.Steps {
			sum = fma(left[(i*t.LeftPitch+k*t.LeftStep)/4], right[k*Lanes+j], sum)
		}
		return sum
	})
}

func pairsGo(t *Tile) {
	left, right := View[int16](t.Left), View[int16](t.Right)
	storeGo(t, func(i, j int) float32 {
		var sum int32
		for k := range t.Steps {
			a, b := left[(i*t.LeftPitch+k*t.LeftStep)/2:], right[2*(k*Lanes+j):]
			sum += int32(a[0])*int32(b[0]) + int32(a[1])*int32(b[1])
		}
		return mul(float32(sum), t.Factor)
	})
}

func storeGo(t *Tile, product func(row, column int) float32) {
	for i := range t.Rows {
		for j := range t.Columns {
			sum := product(i, j)
			if t.Keep != nil {
				sum = fma(t.To[i*t.ToPitch+j], t.Keep[j], sum)
			}
			t.To[i*t.ToPitch+j] = sum
		}
	}
}

func transposeGo(to, from *[Side][]float32, toStep, fromStep, squares int) {
	for n := range squares {
		for i := range Side {
			for j := range Side {
				to[i][n*toStep+j] = from[j][n*fromStep+i]
			}
		}
	}
}
