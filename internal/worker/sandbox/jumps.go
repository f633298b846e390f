package sandbox

import (
	"encoding/binary"
	"slices"
)

// WebAssembly has no goto, so Go's compiler cuts each function into pieces, and makes every jump between them set a
// variable and go back to a switch:
//
//	loop  block … block  local.get pc  br_table …  end  PIECE  end  PIECE … end  unreachable
//
// That costs an indirect branch for each jump, and moves every live value to where the switch expects it. A function
// is nearly always entered at its first piece; other entries resume a goroutine. So addShortcut puts a copy of the
// function before the switch, for that entry alone, in which jumps go straight to their targets. It does exactly
// what the original does. A function of any other shape is left as it is.

const (
	opUnreachable = 0x00
	opBlock       = 0x02
	opLoop        = 0x03
	opIf          = 0x04
	opBr          = 0x0c
	opBrIf        = 0x0d
	opBrTable     = 0x0e
	opLocalGet    = 0x20
	opLocalSet    = 0x21
	opI32Eqz      = 0x45
	opI32Eq       = 0x46
	noResult      = 0x40
)

// A piece is code that is entered only at its start.
type piece struct {
	steps []step
	// loopEnd is the last piece of the loop that starts with this one, or -1.
	loopEnd int
	// within is the first piece of the innermost loop that holds this one and starts before it, or -1.
	within int
	// jumpedTo is set if the piece, or the loop that starts with it, needs a block to jump out of.
	jumpedTo bool
	// sideEntries are the pieces inside this one's loop to which code before the loop jumps. Such a jump goes to the
	// loop's start, with its target in a new variable. enteredSideways is set for those targets.
	sideEntries     []sideEntry
	enteredSideways bool
}

// A sideEntry is passed on to via, which is its target or the start of an inner loop that holds it.
type sideEntry struct{ target, via int }

// A step is some code that is copied as it is, and then a branch that leaves the piece, if op is set.
type step struct {
	code []byte
	op   byte
	// depth counts the piece's own blocks around the branch.
	depth int
	// target is a piece, or if outer is set a label around the switch's loop.
	target int
	outer  bool
}

func withShortcut(_ *declarations, f function) function {
	if code, ok := addShortcut(f.code, uint64(len(f.locals))); ok {
		return function{append(f.locals, i32), code}
	}
	return f
}

// addShortcut returns a function's code with the copy, which needs an i32 variable of the given index.
func addShortcut(code []byte, variable uint64) ([]byte, bool) {
	d := &decoder{rest: code}
	for d.more() && d.rest[0] != opLoop {
		d.instruction()
	}
	at := len(code) - len(d.rest)
	pc, pieces := readSwitch(d)
	if d.byte() != opUnreachable || d.failed || !findLoops(pieces) {
		return nil, false
	}
	w := shortcutWriter{pieces: pieces, variable: variable, blockAt: make([]int, len(pieces)), loopAt: make([]int, len(pieces))}
	w.code = append(append(w.code, code[:at]...), opLocalGet)
	w.code = append(binary.AppendUvarint(w.code, pc), opI32Eqz)
	w.open(opIf)
	w.writeRun(0, len(pieces)-1, false)
	return append(append(w.code, opUnreachable, opEnd), code[at:]...), true
}

// readSwitch reads the loop and all that is in it. It fails the decoder if that has another shape.
func readSwitch(d *decoder) (pc uint64, pieces []piece) {
	count := 0
	for opener := byte(opLoop); len(d.rest) > 1 && d.rest[0] == opener && d.rest[1] == noResult; opener = opBlock {
		d.take(2)
		count++
	}
	// The innermost block holds the switch, and a piece follows the end of each block.
	count--
	if d.byte() != opLocalGet {
		d.fail()
	}
	if pc = d.number(); d.byte() != opBrTable {
		d.fail()
	}
	var table []uint64
	d.each(func() { table = append(table, d.number()) })
	if table = append(table, d.number()); d.byte() != opEnd || count < 1 || table[0] != 0 || slices.Max(table) >= uint64(count) {
		d.fail()
	}
	for i := 0; i < count && !d.failed; i++ {
		pieces = append(pieces, piece{steps: readPiece(d, pc, table, uint64(count-1-i)), loopEnd: -1, within: -1})
	}
	return pc, pieces
}

// readPiece reads up to the piece's end. So many blocks lie between the piece and the loop.
func readPiece(d *decoder, pc uint64, table []uint64, blocks uint64) (steps []step) {
	// constant is what the last instruction pushed, and chosen what it put in pc. Each is -1 otherwise.
	depth, start, constant, chosen := 0, d.rest, int64(-1), int64(-1)
	for !d.failed {
		before := d.rest
		op, _ := d.instruction()
		if d.failed {
			break
		}
		operands, pushed, set := decoder{rest: before[1:]}, int64(-1), int64(-1)
		next := step{code: start[:len(start)-len(before)], op: op, depth: depth}
		switch op {
		case opBlock, opLoop, opIf:
			depth++
		case opEnd:
			depth--
			if depth < 0 {
				return append(steps, step{code: next.code})
			}
		case opI32Const:
			pushed = int64(uint32(operands.signed()))
		case opLocalSet:
			if operands.number() == pc {
				set = constant
			}
		case opBrTable:
			d.fail()
		case opBr, opBrIf:
			label, loop := operands.number(), uint64(depth)+blocks
			switch {
			case label < uint64(depth):
				constant, chosen = -1, -1
				continue
			case label > loop && label < maxLocals:
				next.target, next.outer = int(label-loop-1), true
			case label == loop && op == opBr && chosen >= 0:
				next.target = int(table[min(chosen, int64(len(table)-1))])
			default:
				d.fail()
			}
			steps, start = append(steps, next), d.rest
		}
		constant, chosen = pushed, set
	}
	return nil
}

// findLoops lays the pieces out as nested loops, and reports whether there is any jump to shorten.
func findLoops(pieces []piece) (jumps bool) {
	eachJump := func(visit func(from, to int)) {
		for from, p := range pieces {
			for _, s := range p.steps {
				if s.op != 0 && !s.outer {
					visit(from, s.target)
				}
			}
		}
	}
	eachJump(func(from, to int) {
		if jumps = true; to <= from {
			pieces[to].loopEnd = from
		}
	})
	// A loop takes in the whole of any loop that starts inside it.
	for first := len(pieces) - 1; first >= 0; first-- {
		for i := first + 1; i <= pieces[first].loopEnd; i = max(i, pieces[i].loopEnd) + 1 {
			pieces[i].within, pieces[first].loopEnd = first, max(pieces[first].loopEnd, pieces[i].loopEnd)
		}
	}
	eachJump(func(from, to int) {
		if to <= from {
			return
		}
		via := to
		for ; pieces[via].within > from; via = pieces[via].within {
			if loop := &pieces[pieces[via].within]; !slices.Contains(loop.sideEntries, sideEntry{to, via}) {
				loop.sideEntries = append(loop.sideEntries, sideEntry{to, via})
			}
			pieces[via].jumpedTo, pieces[to].enteredSideways = true, true
		}
		pieces[via].jumpedTo = true
	})
	return jumps
}

type shortcutWriter struct {
	code     []byte
	pieces   []piece
	variable uint64
	// depth counts the open blocks of the copy. blockAt has the depth of the block that ends before each piece, and
	// loopAt that of the loop that starts with it.
	depth           int
	blockAt, loopAt []int
}

func (w *shortcutWriter) open(op byte) int {
	w.code = append(w.code, op, noResult)
	w.depth++
	return w.depth
}

func (w *shortcutWriter) close() {
	w.code = append(w.code, opEnd)
	w.depth--
}

func (w *shortcutWriter) write(op byte, operand uint64) {
	w.code = binary.AppendUvarint(append(w.code, op), operand)
}

func (w *shortcutWriter) writeConstant(value int) { w.code = appendConstant(w.code, value) }

// appendConstant appends an i32.const, whose value is not negative.
func appendConstant(code []byte, value int) []byte {
	code = append(code, opI32Const)
	for ; value >= 0x40; value >>= 7 {
		code = append(code, byte(value)|0x80)
	}
	return append(code, byte(value))
}

// branch goes to the block at a depth of the copy, from inside so many blocks of a piece's own.
func (w *shortcutWriter) branch(op byte, depth, inside int) {
	w.write(op, uint64(w.depth+inside-depth))
}

// writeRun writes the pieces from first to last, which are the whole copy or the body of a loop.
func (w *shortcutWriter) writeRun(first, last int, inLoop bool) {
	var starts []int
	for i := first; i <= last; i++ {
		if starts = append(starts, i); i > first || !inLoop {
			i = max(i, w.pieces[i].loopEnd)
		}
	}
	for _, i := range slices.Backward(starts[1:]) {
		if w.pieces[i].jumpedTo {
			w.blockAt[i] = w.open(opBlock)
		}
	}
	if inLoop {
		w.writeSideEntries(w.pieces[first].sideEntries)
	}
	for _, i := range starts {
		if i > first && w.pieces[i].jumpedTo {
			w.close()
		}
		if end := w.pieces[i].loopEnd; end >= 0 && (i > first || !inLoop) {
			w.loopAt[i] = w.open(opLoop)
			w.writeRun(i, end, true)
			w.close()
		} else {
			w.writePiece(i)
		}
	}
}

func (w *shortcutWriter) writeSideEntries(entries []sideEntry) {
	if len(entries) == 0 {
		return
	}
	w.write(opLocalGet, w.variable)
	w.open(opIf)
	for _, entry := range entries {
		w.write(opLocalGet, w.variable)
		w.writeConstant(entry.target)
		w.code = append(w.code, opI32Eq)
		w.branch(opBrIf, w.blockAt[entry.via], 0)
	}
	w.close()
}

func (w *shortcutWriter) setVariable(value int) {
	w.writeConstant(value)
	w.write(opLocalSet, w.variable)
}

func (w *shortcutWriter) writePiece(from int) {
	if w.pieces[from].enteredSideways {
		w.setVariable(0)
	}
	for _, s := range w.pieces[from].steps {
		w.code = append(w.code, s.code...)
		switch {
		case s.op == 0:
		case s.outer:
			w.branch(s.op, -s.target, s.depth)
		case s.target <= from:
			w.branch(opBr, w.loopAt[s.target], s.depth)
		default:
			via := s.target
			for w.pieces[via].within > from {
				via = w.pieces[via].within
			}
			if via != s.target {
				w.setVariable(s.target)
			}
			w.branch(opBr, w.blockAt[via], s.depth)
		}
	}
}
