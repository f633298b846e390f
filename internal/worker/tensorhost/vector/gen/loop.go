package main

import (
	"math"
	"slices"
)

// A value is one register's worth of floats. The zero value is none.
type value int

// A step is one operation. Its result is d.
type step struct {
	op         string
	d, a, b, c value
	// A load or a store is of the parameter's numbers from lane on. A swap is of lanes that far apart, and a shift by so many bits.
	parameter *parameter
	lane      int
	// bits has one word for all lanes of a constant, or one for each.
	bits []uint32
}

// A parameter is a slice that the loop walks, a line that it does not, or a float.
type parameter struct {
	name, kind string
	// size is that of a slice's elements. The lines of all that are pitched lie one distance apart, which follows the one that hasPitch.
	size                      int
	walked, pitched, hasPitch bool
	// offset is its place among the arguments, and index its place among those that are addresses.
	offset, index int
}

// A loop is a row loop for registers of some width, as steps before it, in it and after it.
type loop struct {
	lanes, width int
	// hoists says that constants are loaded once, which takes a register for each.
	hoists    bool
	constants map[uint32]value
	// weave is how many parts of a line take their steps in turn. One part's long chain would fill the processor's queue with steps that wait.
	weave int

	parameters               []*parameter
	argumentBytes, addresses int
	before, body, after      []step
	current                  *[]step
	values                   value
	returns                  bool
}

func (l *loop) declare(p parameter, bytes int) *parameter {
	p.offset, p.index = l.argumentBytes, l.addresses
	l.parameters, l.argumentBytes = append(l.parameters, &p), l.argumentBytes+bytes
	if p.kind != "float32" {
		l.addresses++
	}
	return &p
}

func (l *loop) slice(name, element string, size int) *parameter {
	return l.declare(parameter{name: name, kind: "[]" + element, size: size, walked: true}, sliceBytes)
}

func (l *loop) floats(name string) *parameter { return l.slice(name, "float32", 4) }

func (l *loop) pitched(name string) *parameter {
	return l.declare(parameter{name: name, kind: "[]float32, pitch int", size: 4, walked: true, pitched: true, hasPitch: true}, sliceBytes+8)
}

func (l *loop) pitchedAlike(name string) *parameter {
	return l.declare(parameter{name: name, kind: "[]float32", size: 4, walked: true, pitched: true}, sliceBytes)
}

func (l *loop) line(name string) *parameter {
	return l.declare(parameter{name: name, kind: "*Line", size: 4}, 8)
}

// scalar declares a float, and returns it in every lane. Floats come last, so that no argument needs padding.
func (l *loop) scalar(name string) value {
	return l.add(&l.before, step{op: "scalar", parameter: l.declare(parameter{name: name, kind: "float32"}, 4)})
}

// add appends a step, and gives it a new value unless it has one.
func (l *loop) add(steps *[]step, s step) value {
	if s.d == 0 {
		l.values++
		s.d = l.values
	}
	*steps = append(*steps, s)
	return s.d
}

func (l *loop) do(op string, a, b value) value { return l.add(l.current, step{op: op, a: a, b: b}) }

// fma is a*b + c, rounded once.
func (l *loop) fma(a, b, c value) value { return l.add(l.current, step{op: "fma", a: a, b: b, c: c}) }

// accumulate sets total to op(x, total).
func (l *loop) accumulate(op string, x, total value) {
	l.add(l.current, step{op: op, d: total, a: x, b: total})
}

func (l *loop) load(p *parameter, part int) value {
	return l.add(l.current, step{op: "load", parameter: p, lane: part * l.width})
}

// stream is load for rows that are seldom in the cache. It hints at what lies a page further on, which the processor would not fetch by itself.
func (l *loop) stream(p *parameter, part int) value {
	*l.current = append(*l.current, step{op: "fetch", parameter: p, lane: part * l.width})
	return l.load(p, part)
}

// store converts x, if the slice is of integers.
func (l *loop) store(p *parameter, part int, x value) {
	*l.current = append(*l.current, step{op: "store", a: x, parameter: p, lane: part * l.width})
}

// storeWords writes the bits of x, as four bytes a lane, whatever the slice is of.
func (l *loop) storeWords(p *parameter, part int, x value) {
	words := *p
	words.size = 4
	l.store(&words, part, x)
}

func (l *loop) number(n float32) value { return l.word(math.Float32bits(n)) }

func (l *loop) word(bits uint32) value {
	s := step{op: "constant", bits: []uint32{bits}}
	if !l.hoists {
		return l.add(l.current, s)
	}
	if l.constants[bits] == 0 {
		l.constants[bits] = l.add(&l.before, s)
	}
	return l.constants[bits]
}

// parts returns a value for each of the registers that a line takes.
func (l *loop) parts(of func(part int) value) (all []value) {
	for part := range l.lanes / l.width {
		all = append(all, of(part))
	}
	return all
}

func (l *loop) zeros() []value {
	return l.parts(func(int) value { return l.add(l.current, step{op: "constant", bits: []uint32{0}}) })
}

// repeat records the body of the loop. What is recorded later comes after it.
func (l *loop) repeat(body func()) {
	l.current = &l.body
	body()
	l.current = &l.after
}

// each is repeat for a body in which the parts of a line have nothing to do with each other.
func (l *loop) each(body func(part int)) {
	l.repeat(func() { l.interleave(l.lanes/l.width, body) })
}

// interleave records so many parts of the body, whose steps take turns.
func (l *loop) interleave(count int, body func(part int)) {
	var parts [][]step
	earlier := l.body
	for part := range count {
		l.body = nil
		body(part)
		parts = append(parts, l.body)
	}
	l.body = earlier
	for woven := range slices.Chunk(parts, l.weave) {
		for i := range woven[0] {
			for _, part := range woven {
				l.body = append(l.body, part[i])
			}
		}
	}
}

// fold returns the totals as one number, in the order of the portable fold.
func (l *loop) fold(op string, totals []value) {
	for half := len(totals) / 2; half > 0; half /= 2 {
		for i := range half {
			totals[i] = l.do(op, totals[i], totals[i+half])
		}
	}
	total := l.across(op, totals[0])
	l.after, l.returns = append(l.after, step{op: "return", a: total}), true
}

// across folds one register, into each of its lanes.
func (l *loop) across(op string, total value) value {
	for half := l.width / 2; half > 0; half /= 2 {
		total = l.do(op, total, l.swap(total, half))
	}
	return total
}

// shift goes to the left, or with fewer than no bits to the right.
func (l *loop) shift(x value, bits int) value {
	return l.add(l.current, step{op: "shift", a: x, lane: bits})
}

func (l *loop) swap(x value, distance int) value {
	return l.add(l.current, step{op: "swap", a: x, lane: distance})
}
