package sandbox

import (
	"encoding/binary"
	"slices"
)

// A codeWriter writes one function's code anew.
type codeWriter struct {
	operandStack
	code []byte
	// spares has the types of the variables that it adds, and inUse a bit for each that the present instruction has taken.
	spares []byte
	inUse  uint64
}

func (w *codeWriter) write(code ...byte) { w.code = append(w.code, code...) }

// save moves the top operand to a spare variable, which costs nothing once compiled.
func (w *codeWriter) save(kind byte) (variable uint64) {
	i := 0
	for i < len(w.spares) && (w.spares[i] != kind || w.inUse&(1<<i) != 0) {
		i++
	}
	if i == len(w.spares) {
		w.spares = append(w.spares, kind)
	}
	w.inUse |= 1 << i
	variable = uint64(len(w.locals) + i)
	w.code = binary.AppendUvarint(append(w.code, opLocalSet), variable)
	return variable
}

func (w *codeWriter) load(variables ...uint64) {
	for _, variable := range variables {
		w.code = binary.AppendUvarint(append(w.code, opLocalGet), variable)
	}
}

func (w *codeWriter) writeVector(ops ...opcode) {
	for _, op := range ops {
		w.code = binary.AppendUvarint(append(w.code, vectorPrefix), uint64(op-vector))
	}
}

// avoiding returns the pass that applies those of the workarounds that are on. No two of those share an opcode.
func avoiding(list []workaround) pass {
	var start []byte
	var replacements [len(signatures)]func(*codeWriter, opcode, []byte)
	for _, one := range list {
		if !one.on {
			continue
		}
		start = append(start, one.start...)
		for _, op := range one.opcodes {
			replacements[op] = one.replace
		}
	}
	return func(module *declarations, f function) function {
		w := codeWriter{operandStack: operandStack{declarations: module, locals: f.locals}, code: slices.Clone(start)}
		for d := (decoder{rest: f.code}); d.more(); {
			ahead := d
			d.instruction()
			instruction := ahead.rest[:len(ahead.rest)-len(d.rest)]
			if op := ahead.opcode(); replacements[op] != nil {
				w.inUse = 0
				replacements[op](&w, op, instruction)
			} else {
				w.write(instruction...)
			}
			w.follow(instruction)
		}
		return function{slices.Concat(f.locals, w.spares), w.code}
	}
}
