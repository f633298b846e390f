package main

import (
	"fmt"
	"slices"
	"strings"
)

// A target writes row loops for one set of instructions. The values of the steps that it gets are registers.
type target interface {
	// shape returns the floats in a register, and how many registers the steps may have.
	shape() (width, registers int)
	enter(l *loop)
	// test leaves the loop unless every slice has a line left, and advance moves each on and goes back to the test.
	test(l *loop)
	advance(l *loop)
	step(s step, resultOffset int)
	leave()
}

// writeRows writes every row loop, and their table.
func (o *output) writeRows(suffix string, t target) {
	table := "\nvar rows" + suffix + " = Rows{\n"
	for _, row := range rows {
		name := "row" + row.name + suffix
		table += row.name + ": " + name + ",\n"
		l, fits := build(row.describe, t, true, 4)
		for weave := 2; weave > 0 && !fits; weave /= 2 {
			l, fits = build(row.describe, t, true, weave)
		}
		if !fits {
			l, fits = build(row.describe, t, false, 1)
		}
		if !fits {
			panic(name + " needs too many registers")
		}
		o.writeLoop(name, l, t)
	}
	o.declarations.WriteString(table + "}\n")
}

func build(describe func(*loop), t target, hoists bool, weave int) (_ *loop, fits bool) {
	width, registers := t.shape()
	l := &loop{lanes: lanes, width: width, hoists: hoists, weave: weave, constants: map[uint32]value{}}
	l.current = &l.before
	describe(l)
	return l, l.allocate(registers)
}

// allocate replaces values by registers, and reports whether there were enough.
func (l *loop) allocate(registers int) bool {
	steps := slices.Concat(l.before, l.body, l.after)
	start, end := len(l.before), len(l.before)+len(l.body)
	lastUse := map[value]int{}
	for i, s := range steps {
		lastUse[s.a], lastUse[s.b], lastUse[s.c] = i, i, i
	}
	for _, s := range l.before {
		if lastUse[s.d] >= start { // The next round needs it too.
			lastUse[s.d] = max(lastUse[s.d], end)
		}
	}
	holds := make([]value, registers)
	for i := range steps {
		s := &steps[i]
		place := func(v value) value { return value(slices.Index(holds, v)) }
		a, b, c, d := place(s.a), place(s.b), place(s.c), place(s.d)
		switch {
		case s.d == 0 || d >= 0:
		case s.op == "fma" && lastUse[s.c] == i: // The instruction adds in place.
			d = c
		default:
			d = value(slices.IndexFunc(holds, func(v value) bool { return v == 0 || lastUse[v] < i }))
			if d < 0 {
				return false
			}
		}
		if s.d != 0 {
			holds[d] = s.d
		}
		s.a, s.b, s.c, s.d = a, b, c, d
	}
	l.before, l.body, l.after = steps[:start], steps[start:end], steps[end:]
	return true
}

func (o *output) writeLoop(name string, l *loop, t target) {
	var parameters []string
	for _, p := range l.parameters {
		parameters = append(parameters, p.name+" "+p.kind)
	}
	signature, size, resultOffset := fmt.Sprintf("(%s)", strings.Join(parameters, ", ")), l.argumentBytes, (l.argumentBytes+7)&^7
	if l.returns {
		signature, size = signature+" float32", resultOffset+4
	}
	write := func(steps []step) {
		for _, s := range steps {
			t.step(s, resultOffset)
		}
	}
	o.function(name, signature, size)
	t.enter(l)
	write(l.before)
	o.label("loop")
	t.test(l)
	write(l.body)
	t.advance(l)
	o.label("done")
	write(l.after)
	t.leave()
}
