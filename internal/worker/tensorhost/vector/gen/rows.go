package main

import (
	"math"

	"capline/internal/worker/tensorhost/vector/curve"
)

// rows describes the fields of vector.Rows. Each must do, operation for operation, what its portable twin does.
var rows = []struct {
	name     string
	describe func(*loop)
}{
	{"Sum", sum}, {"Squares", squares}, {"Peak", peak}, {"Weigh", weigh}, {"Spread", spread}, {"Butterfly", butterfly},
	{"RoundBytes", round("int8", 1)}, {"RoundWords", round("int16", 2)}, {"RoundPairs", roundPairs},
	{"Highest", highest}, {"Powers", powers}, {"PowerPairs", powerPairs}, {"Scale", scale(false)}, {"Divide", scale(true)},
	{"Greatest", greatest}, {"WeightBytes", weightBytes}, {"WeightWords", weightWords}, {"WholeWeights", wholeWeights}, {"Join", join}, {"Insert", insert},
	{"Add", add}, {"Normalize", normalize}, {"Turn", turn}, {"Multiply", multiply},
	{"GELU", activation(gelu)}, {"GELUTanh", activation(geluTanh)}, {"SiLU", activation(silu)},
	{"ReLU", activation(relu)}, {"Tanh", activation(tanh)},
}

func sum(l *loop) {
	x, totals := l.floats("x"), l.zeros()
	l.each(func(i int) { l.accumulate("add", l.load(x, i), totals[i]) })
	l.fold("add", totals)
}

func squares(l *loop) {
	x, mean, totals := l.floats("x"), l.scalar("mean"), l.zeros()
	l.each(func(i int) {
		v := l.do("sub", l.load(x, i), mean)
		l.add(l.current, step{op: "fma", d: totals[i], a: v, b: v, c: totals[i]})
	})
	l.fold("add", totals)
}

func peak(l *loop) {
	x, peaks := l.pitched("x"), l.zeros()
	l.each(func(i int) { l.accumulate("max", l.magnitude(l.load(x, i)), peaks[i]) })
	l.fold("max", peaks)
}

func weigh(l *loop) {
	to, from, gains, peaks := l.floats("to"), l.floats("from"), l.floats("gains"), l.zeros()
	l.each(func(i int) {
		v := l.do("mul", l.load(from, i), l.load(gains, i))
		l.store(to, i, v)
		l.accumulate("max", l.magnitude(v), peaks[i])
	})
	l.fold("max", peaks)
}

// spread holds a whole line in registers, so it has few left for peaks, whose order does not matter.
func spread(l *loop) {
	to, from, gains, peaks := l.floats("to"), l.floats("from"), l.floats("gains"), l.zeros()[:2]
	signs := map[int]value{}
	for half := 1; half < l.width; half *= 2 {
		s := step{op: "constant"}
		for lane := range l.width {
			s.bits = append(s.bits, math.Float32bits(float32(1-2*(lane/half%2))))
		}
		signs[half] = l.add(l.current, s)
	}
	l.repeat(func() {
		line := l.parts(func(i int) value {
			v := l.do("mul", l.stream(from, i), l.load(gains, i))
			for half := 1; half < l.width; half *= 2 {
				v = l.fma(v, signs[half], l.swap(v, half))
			}
			return v
		})
		for half := 1; half < len(line); half *= 2 {
			for i := range line {
				if i&half == 0 {
					line[i], line[i+half] = l.do("add", line[i], line[i+half]), l.do("sub", line[i], line[i+half])
				}
			}
		}
		for i, v := range line {
			l.store(to, i, v)
			l.accumulate("max", l.magnitude(v), peaks[i%len(peaks)])
		}
	})
	l.fold("max", peaks)
}

func butterfly(l *loop) {
	a, b := l.floats("a"), l.floats("b")
	l.each(func(i int) {
		x, y := l.load(a, i), l.load(b, i)
		l.store(a, i, l.do("add", x, y))
		l.store(b, i, l.do("sub", x, y))
	})
}

func round(element string, size int) func(*loop) {
	return func(l *loop) {
		to, from, factor, limit := l.slice("to", element, size), l.pitched("from"), l.scalar("factor"), l.scalar("limit")
		floor, totals := l.do("mul", limit, l.number(-1)), l.zeros()
		l.each(func(i int) {
			v := l.do("sub", l.toInteger(l.load(from, i), factor, floor, limit), l.number(curve.ToInteger))
			l.store(to, i, v)
			l.accumulate("add", v, totals[i])
		})
		l.fold("add", totals)
	}
}

func roundPairs(l *loop) {
	to, a, b, factor, limit := l.floats("to"), l.pitchedAlike("a"), l.pitched("b"), l.scalar("factor"), l.scalar("limit")
	floor := l.do("mul", limit, l.number(-1))
	l.each(func(i int) {
		l.store(to, i, l.pair(l.toInteger(l.load(a, i), factor, floor, limit), l.toInteger(l.load(b, i), factor, floor, limit)))
	})
}

func (l *loop) toInteger(x, factor, floor, limit value) value {
	return l.do("add", l.do("min", l.do("max", l.do("mul", x, factor), floor), limit), l.number(curve.ToInteger))
}

func (l *loop) pair(a, b value) value {
	return l.do("or", l.do("and", a, l.word(math.MaxUint16)), l.shift(b, 16))
}

// update runs a loop whose parts change a line, which is in registers meanwhile.
func (l *loop) update(line *parameter, body func(part int, held value)) {
	held := l.parts(func(i int) value { return l.load(line, i) })
	l.each(func(i int) { body(i, held[i]) })
	for i, v := range held {
		l.store(line, i, v)
	}
}

func highest(l *loop) {
	x := l.floats("x")
	l.update(l.line("highest"), func(i int, top value) { l.accumulate("max", l.load(x, i), top) })
}

func powers(l *loop) {
	x, top := l.floats("x"), l.line("highest")
	l.update(l.line("totals"), func(i int, total value) {
		v := l.powerPlus(l.do("sub", l.load(x, i), l.load(top, i)), -curve.Least)
		l.store(x, i, v)
		l.accumulate("add", v, total)
	})
}

func powerPairs(l *loop) {
	a, b, top := l.floats("a"), l.floats("b"), l.line("highest")
	l.update(l.line("totals"), func(i int, total value) {
		highest := l.load(top, i)
		power := func(from *parameter) value {
			fraction, whole := l.splitPower(l.do("sub", l.load(from, i), highest), curve.PairedBits)
			part := l.polynomial(fraction, curve.RoughPower)
			l.add(l.current, step{op: "fma", d: total, a: part, b: whole, c: total})
			return l.fma(part, whole, l.number(curve.ToInteger))
		}
		l.store(a, i, l.pair(power(a), power(b)))
	})
}

func greatest(l *loop) {
	x := l.floats("x")
	tops := l.parts(func(int) value { return l.add(l.current, step{op: "constant", bits: []uint32{negativeInfinity}}) })
	l.each(func(i int) { l.accumulate("max", l.load(x, i), tops[i]) })
	l.fold("max", tops)
}

// A softmax is what the loops that make weights share.
type softmax struct {
	*loop
	scores, inverses, sums *parameter
	highest                value
	totals                 []value
}

func (l *loop) softmax() *softmax {
	s := &softmax{loop: l, scores: l.floats("scores"), inverses: l.floats("inverses"), sums: l.line("sums")}
	s.highest, s.totals = l.scalar("highest"), l.zeros()[:totalLanes/l.width]
	return s
}

// weight counts a part in the totals, and returns its weights, rounded by adding magic.
func (s *softmax) weight(part int, magic float32) value {
	fraction, whole := s.splitPower(s.do("sub", s.load(s.scores, part), s.highest), 0)
	y, total := s.fma(s.polynomial(fraction, curve.Weight), whole, s.number(-curve.MostWeight*curve.Least)), s.totals[part%len(s.totals)]
	s.add(s.current, step{op: "fma", d: total, a: y, b: s.load(s.inverses, part), c: total})
	return s.fma(y, s.number(256), s.number(magic))
}

func (s *softmax) end(op string, sums ...value) {
	for i, sum := range sums {
		s.store(s.sums, i*len(s.totals), s.across(op, sum))
	}
	s.fold("add", s.totals)
}

// weightBytes takes the bytes from the lowest bits of floats, and moves none between lanes.
func weightBytes(l *loop) {
	high, low := l.slice("high", "int8", 1), l.slice("low", "int8", 1)
	s, highs, all := l.softmax(), l.zeros()[0], l.zeros()[0]
	even, odd := func(x value) value { return l.do("and", x, l.word(0x00ff00ff)) }, func(x value) value { return l.do("and", x, l.word(0xff00ff00)) }
	halves := func(x value) value { return l.do("addWords", l.do("and", x, l.word(math.MaxUint16)), l.shift(x, -16)) }
	l.repeat(func() {
		for group := range s.totals {
			var w [4]value
			l.interleave(len(w), func(i int) { w[i] = s.weight(group+i*len(s.totals), 1<<23+128) })
			p, q := l.pair(w[0], w[2]), l.pair(w[1], w[3])
			l.accumulate("addWords", halves(l.do("addWords", p, q)), all)
			evenHigh, oddHigh := even(l.shift(p, -8)), odd(q)
			l.accumulate("addWords", halves(l.do("addWords", evenHigh, l.shift(oddHigh, -8))), highs)
			l.storeWords(high, group, l.do("or", evenHigh, oddHigh))
			l.storeWords(low, group, l.do("xor", l.do("or", even(p), odd(l.shift(q, 8))), l.word(0x80808080)))
		}
	})
	s.end("addWords", highs, all)
}

func weightWords(l *loop) {
	high, low := l.slice("high", "int16", 2), l.slice("low", "int16", 2)
	s, highs, lows := l.softmax(), l.zeros()[0], l.zeros()[0]
	l.each(func(i int) {
		w := l.do("sub", s.weight(i, curve.ToInteger), l.number(curve.ToInteger))
		// A factor just over 1/256 rounds halves up.
		upper := l.do("sub", l.fma(w, l.number(0x1.000002p-8), l.number(curve.ToInteger)), l.number(curve.ToInteger))
		lower := l.fma(upper, l.number(-256), w)
		l.store(high, i, upper)
		l.store(low, i, lower)
		l.accumulate("add", upper, highs)
		l.accumulate("add", lower, lows)
	})
	s.end("add", highs, lows)
}

func wholeWeights(l *loop) {
	to := l.slice("to", "int16", 2)
	s, sum := l.softmax(), l.zeros()[0]
	l.each(func(i int) {
		w := l.do("sub", s.weight(i, curve.ToInteger), l.number(curve.ToInteger))
		l.store(to, i, w)
		l.accumulate("add", w, sum)
	})
	s.end("add", sum)
}

func join(l *loop) {
	l.lanes = 16
	to, high, low, factor := l.floats("to"), l.floats("high"), l.floats("low"), l.scalar("factor")
	l.each(func(i int) {
		l.store(to, i, l.clean(l.do("mul", l.fma(l.load(high, i), l.number(256), l.load(low, i)), factor)))
	})
}

func insert(l *loop) {
	to, from, factor, own, others := l.floats("to"), l.floats("from"), l.scalar("factor"), l.scalar("own"), l.scalar("others")
	l.each(func(i int) {
		v := l.do("add", l.toInteger(l.load(from, i), factor, l.number(-127), l.number(127)), l.number(128))
		v = l.do("and", v, l.word(math.MaxUint8))
		v = l.do("or", v, l.shift(v, 8))
		v = l.do("or", v, l.shift(v, 16))
		l.store(to, i, l.do("or", l.do("and", v, own), l.do("and", l.load(to, i), others)))
	})
}

func scale(reciprocal bool) func(*loop) {
	return func(l *loop) {
		x, line := l.floats("x"), l.line("factors")
		factors := l.parts(func(i int) value {
			if reciprocal {
				return l.do("div", l.number(1), l.load(line, i))
			}
			return l.load(line, i)
		})
		l.each(func(i int) { l.store(x, i, l.clean(l.do("mul", l.load(x, i), factors[i]))) })
	}
}

func add(l *loop) {
	to, from := l.floats("to"), l.floats("from")
	l.each(func(i int) { l.store(to, i, l.clean(l.do("add", l.stream(to, i), l.stream(from, i)))) })
}

func normalize(l *loop) {
	to, from, gains, biases := l.floats("to"), l.floats("from"), l.floats("gains"), l.floats("biases")
	mean, factor := l.scalar("mean"), l.scalar("factor")
	l.each(func(i int) {
		v := l.do("mul", l.do("sub", l.load(from, i), mean), factor)
		l.store(to, i, l.clean(l.fma(v, l.load(gains, i), l.load(biases, i))))
	})
}

func turn(l *loop) {
	l.lanes = 16
	a, b, cosines, sines := l.floats("a"), l.floats("b"), l.floats("cosines"), l.floats("sines")
	l.each(func(i int) {
		x, y, c, s := l.load(a, i), l.load(b, i), l.load(cosines, i), l.load(sines, i)
		l.store(a, i, l.clean(l.do("sub", l.do("mul", x, c), l.do("mul", y, s))))
		l.store(b, i, l.clean(l.do("add", l.do("mul", y, c), l.do("mul", x, s))))
	})
}

func multiply(l *loop) {
	to, a, b := l.pitched("to"), l.floats("a"), l.floats("b")
	l.each(func(i int) { l.store(to, i, l.clean(l.do("mul", l.load(a, i), l.load(b, i)))) })
}

func activation(f func(*loop, value) value) func(*loop) {
	return func(l *loop) {
		to, from := l.pitched("to"), l.floats("from")
		l.each(func(i int) { l.store(to, i, l.clean(f(l, l.load(from, i)))) })
	}
}

func (l *loop) clean(x value) value { return l.do("max", x, l.number(float32(math.Inf(-1)))) }

func (l *loop) magnitude(x value) value { return l.do("and", x, l.word(math.MaxInt32)) }

func (l *loop) polynomial(x value, terms []float32) value {
	sum := l.number(terms[0])
	for _, term := range terms[1:] {
		sum = l.fma(sum, x, l.number(term))
	}
	return sum
}

func (l *loop) splitPower(x value, more float32) (fraction, whole value) {
	x = l.do("max", x, l.number(curve.LowestPower))
	exponent := l.do("add", x, l.number(curve.ToExponent+more))
	return l.do("sub", x, l.do("sub", exponent, l.number(curve.ToExponent+more))), l.shift(exponent, 23)
}

func (l *loop) powerPlus(x value, c float32) value {
	fraction, whole := l.splitPower(x, 0)
	return l.fma(l.polynomial(fraction, curve.Power), whole, l.number(c))
}

func (l *loop) logistic(top, x value) value {
	return l.do("div", top, l.powerPlus(l.do("min", l.number(curve.HighestPower), x), 1))
}

func gelu(l *loop, x value) value {
	size := l.magnitude(x)
	t := l.polynomial(size, curve.Tail)
	for range 4 {
		t = l.do("mul", t, t)
	}
	return l.fma(l.do("div", size, t), l.number(-0.5), relu(l, x))
}

func geluTanh(l *loop, x value) value {
	return l.logistic(x, l.do("mul", x, l.polynomial(l.do("mul", x, x), curve.Cubic)))
}

func silu(l *loop, x value) value { return l.logistic(x, l.do("mul", x, l.number(-math.Log2E))) }

func relu(l *loop, x value) value { return l.do("max", x, l.number(0)) }

func tanh(l *loop, x value) value {
	return l.do("sub", l.logistic(l.number(2), l.do("mul", x, l.number(-2*math.Log2E))), l.number(1))
}
