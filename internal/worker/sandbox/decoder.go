package sandbox

import "encoding/binary"

// A decoder reads the WebAssembly binary format, whose unsigned numbers are Go's varints. Once it has failed, it is
// at its end and returns zeros.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) more() bool { return len(d.rest) > 0 }

// isDone reports whether everything was read, and was there.
func (d *decoder) isDone() bool { return !d.failed && !d.more() }

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) byte() byte {
	if b := d.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *decoder) number() uint64 {
	number, width := binary.Uvarint(d.rest)
	if width <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[width:]
	return number
}

// signed reads a number in two's complement.
func (d *decoder) signed() (number int64) {
	for shift := 0; shift < 70; shift += 7 {
		b := d.byte()
		number |= int64(b&0x7f) << shift
		if b < 0x80 {
			if b >= 0x40 {
				number |= -1 << (shift + 7)
			}
			return number
		}
	}
	d.fail()
	return 0
}

func (d *decoder) field() []byte { return d.take(d.number()) }

// each reads a vector.
func (d *decoder) each(read func()) {
	for count := d.number(); count > 0 && !d.failed; count-- {
		read()
	}
}

// valueType reads a type. Those below externref are longer than a byte, and not of WebAssembly 2.
func (d *decoder) valueType() byte {
	kind := d.byte()
	if kind < externref {
		d.fail()
	}
	return kind
}

const (
	externref = 0x6f
	funcref   = 0x70
	v128      = 0x7b
	// Types from f64 up are the four kinds of number.
	f64 = 0x7c
	f32 = 0x7d
	i64 = 0x7e
	i32 = 0x7f

	opEnd      = 0x0b
	opI32Const = 0x41
	opI64Const = 0x42
)

// instruction reads one instruction of WebAssembly 2. It reports whether that changes a table or drops a segment.
func (d *decoder) instruction() (opcode byte, lasting bool) {
	switch op := d.byte(); op {
	case opBlock, opLoop, opIf, opI32Const, opI64Const:
		d.signed()
		return op, false
	case 0x26: // table.set
		d.number()
		return op, true
	case bulkPrefix:
		return op, d.bulkInstruction()
	default:
		d.operands(op)
		return op, false
	}
}

func (d *decoder) operands(op byte) {
	switch {
	case op <= 0x01, op == 0x05, op == opEnd, op == 0x0f, op == 0x1a, op == 0x1b, op >= 0x45 && op <= 0xc4, op == 0xd1:
	case op == 0x0c, op == 0x0d, op == 0x10, op >= 0x20 && op <= 0x25, op == 0x3f, op == 0x40, op == 0xd2: // An index.
		d.number()
	case op == 0x11, op >= 0x28 && op <= 0x3e: // call_indirect, loads and stores.
		d.number()
		d.number()
	case op == 0x0e: // br_table
		d.each(func() { d.number() })
		d.number()
	case op == 0x1c: // select with types
		d.each(func() { d.valueType() })
	case op == 0x43:
		d.take(4)
	case op == 0x44:
		d.take(8)
	case op == 0xd0: // ref.null
		d.valueType()
	case op == vectorPrefix:
		d.vectorOperands()
	default:
		d.fail()
	}
}

func (d *decoder) bulkInstruction() (lasting bool) {
	const memoryInit, memoryCopy, memoryFill, tableInit, tableCopy, tableSize, tableFill = 8, 10, 11, 12, 14, 16, 17
	op := d.number()
	switch {
	case op > tableFill:
		d.fail()
	case op == memoryInit, op == memoryCopy, op == tableInit, op == tableCopy:
		d.number()
		d.number()
	case op > memoryInit:
		d.number()
	}
	return op > memoryInit && op != memoryCopy && op != memoryFill && op != tableSize
}

func (d *decoder) vectorOperands() {
	// wazero takes one byte for the opcode, and the second byte of a long one for a nop. Only these read alike.
	op := d.byte()
	if op >= 0x80 && d.byte() != 1 {
		d.fail()
	}
	if op <= 11 || op >= 84 && op <= 93 { // Loads and stores.
		d.number()
		d.number()
	}
	switch {
	case op == 12 || op == 13: // A constant, or a shuffle's lanes.
		d.take(16)
	case op >= 21 && op <= 34, op >= 84 && op <= 91: // A lane.
		d.take(1)
	}
}

// expression reads a constant expression.
func (d *decoder) expression() {
	for op := byte(0); op != opEnd && !d.failed; {
		op, _ = d.instruction()
	}
}
