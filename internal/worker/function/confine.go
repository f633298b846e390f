package function

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// The parts of the WebAssembly binary format that confine touches. Its unsigned
// numbers are Go's varints.
const (
	wasmHeader   = "\x00asm\x01\x00\x00\x00"
	tableSection = 4
	codeSection  = 10
	hasMaximum   = 1
	// emptyLoop is "loop end": it does nothing, but has a loop's deadline check.
	emptyLoop = "\x03\x40\x0b"
	// callOpcodes are call and call_indirect.
	callOpcodes = "\x10\x11"
)

const (
	maxTables       = 4
	maxTableEntries = 1 << 20
	// maxLocals is for all functions together; the compiler spends memory on each.
	maxLocals = 1 << 22
)

var errMalformedModule = errors.New("it is not a whole WebAssembly module")

// confine rewrites a module to close two gaps in wazero's limits. Tables live
// outside linear memory, so each gets a maximum size. And the deadline is checked
// only at the top of a loop, so recursion alone could run for ever, stalling the
// whole process at its next garbage collection; each caller gets an empty loop.
// wazero validates the result, so this need only find its way through.
func confine(wasm []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(wasm, []byte(wasmHeader))
	if !ok {
		return nil, errMalformedModule
	}
	confined := append(make([]byte, 0, len(wasm)+len(wasm)/16), wasmHeader...)
	for len(rest) > 0 {
		id := rest[0]
		var section []byte
		if section, rest, ok = cutField(rest[1:]); !ok {
			return nil, errMalformedModule
		}
		var err error
		switch id {
		case tableSection:
			section, err = boundTables(section)
		case codeSection:
			section, err = checkDeadlineOnEntry(section)
		}
		if err != nil {
			return nil, err
		}
		confined = appendField(append(confined, id), section)
	}
	return confined, nil
}

func boundTables(section []byte) ([]byte, error) {
	count, rest, ok := cutNumber(section)
	if count > maxTables {
		return nil, fmt.Errorf("it has more than %d tables", maxTables)
	}
	bounded := []byte{byte(count)}
	for range count {
		const funcref, externref = 0x70, 0x6f
		if len(rest) < 2 || rest[0] != funcref && rest[0] != externref || rest[1] > hasMaximum {
			return nil, errMalformedModule
		}
		kind, flags := rest[0], rest[1]
		least, most := uint64(0), uint64(maxTableEntries)
		if least, rest, ok = cutNumber(rest[2:]); ok && flags == hasMaximum {
			most, rest, ok = cutNumber(rest)
		}
		if least > maxTableEntries {
			return nil, fmt.Errorf("a table has more than %d entries", maxTableEntries)
		}
		bounded = binary.AppendUvarint(append(bounded, kind, hasMaximum), least)
		bounded = binary.AppendUvarint(bounded, min(most, maxTableEntries))
	}
	if !ok || len(rest) > 0 {
		return nil, errMalformedModule
	}
	return bounded, nil
}

func checkDeadlineOnEntry(section []byte) ([]byte, error) {
	count, rest, ok := cutNumber(section)
	checked := binary.AppendUvarint(nil, count)
	var allLocals uint64
	for ; ok && count > 0; count-- {
		var body []byte
		body, rest, _ = cutField(rest)
		locals, code, valid := cutLocals(body)
		if !valid {
			return nil, errMalformedModule
		}
		if allLocals += locals; allLocals > maxLocals {
			return nil, fmt.Errorf("it has more than %d local variables", maxLocals)
		}
		// An operand may look like a call, which costs only a needless check.
		if !bytes.ContainsAny(code, callOpcodes) {
			checked = appendField(checked, body)
			continue
		}
		checked = binary.AppendUvarint(checked, uint64(len(body)+len(emptyLoop)))
		checked = append(append(append(checked, body[:len(body)-len(code)]...), emptyLoop...), code...)
	}
	if !ok || len(rest) > 0 {
		return nil, errMalformedModule
	}
	return checked, nil
}

// cutLocals counts a function's local variables, and returns the code after them.
func cutLocals(body []byte) (locals uint64, code []byte, ok bool) {
	kinds, rest, ok := cutNumber(body)
	for ; ok && kinds > 0; kinds-- {
		// Types below this are longer than a byte, and not of WebAssembly 2.
		const lowestType = 0x6f
		var count uint64
		if count, rest, _ = cutNumber(rest); len(rest) == 0 || rest[0] < lowestType {
			return 0, nil, false
		}
		locals, rest = locals+min(count, maxLocals+1), rest[1:]
	}
	return locals, rest, ok
}
