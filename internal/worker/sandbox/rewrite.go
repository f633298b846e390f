package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The parts of the WebAssembly binary format that rewrite touches.
const (
	wasmHeader = "\x00asm\x01\x00\x00\x00"

	customSection    = 0
	typeSection      = 1
	functionSection  = 3
	tableSection     = 4
	globalSection    = 6
	exportSection    = 7
	codeSection      = 10
	dataSection      = 11
	dataCountSection = 12

	functionType = 0x60
	hasMaximum   = 1
	globalExport = 3
)

const (
	maxTables       = 4
	maxTableEntries = 1 << 20
	// maxLocals is for all functions together; the compiler spends memory on each.
	maxLocals = 1 << 22
)

var (
	errMalformedModule = errors.New("it is not a whole WebAssembly module")
	errLastingState    = errors.New("it changes a table, drops a segment, or has a mutable global that is not a number, " +
		"none of which can be undone after a call: build it as a command")
)

// rewritten is a module as a machine runs it.
type rewritten struct {
	wasm []byte
	// data is what the module would copy into its memory at every start. It goes into the image instead.
	data []segment
	// reactor is set if the module has a reactor's exports. Its mutable globals are then exported, as globals.
	reactor bool
	globals []string

	// parameters counts those of each type, and types has the type of each of the module's own functions.
	parameters, types []uint64
	// mutable lists the mutable globals by index.
	mutable []int
	// lasting is set if the module may change what a machine cannot rewind.
	lasting bool
	// counted is set if instructions may name data segments.
	counted bool
}

type segment struct {
	offset uint64
	bytes  []byte
}

// rewrite takes a module's data out, exports a reactor's globals, shortens jumps, and gives each table a maximum size,
// since tables live outside the memory limit. wazero validates the result, so this need only find its way through.
func rewrite(wasm []byte) (rewritten, error) {
	rest, ok := bytes.CutPrefix(wasm, []byte(wasmHeader))
	if !ok {
		return rewritten{}, errMalformedModule
	}
	r, file := rewritten{wasm: []byte(wasmHeader)}, decoder{rest: rest}
	for file.more() {
		id, section := file.byte(), file.field()
		d := &decoder{rest: section}
		var err error
		switch id {
		case customSection:
			continue
		case typeSection:
			r.readTypes(d)
		case functionSection:
			d.each(func() { r.types = append(r.types, d.number()) })
		case tableSection:
			section, err = boundTables(d)
		case globalSection:
			r.readGlobals(d)
		case exportSection:
			section = r.exportGlobals(d)
		case codeSection:
			section, err = r.rewriteCode(d)
		case dataSection:
			section = r.takeData(d)
		default:
			r.counted, d.rest = r.counted || id == dataCountSection, nil
		}
		if err != nil {
			return rewritten{}, err
		} else if !d.isDone() {
			return rewritten{}, errMalformedModule
		}
		r.wasm = appendField(append(r.wasm, id), section)
	}
	switch {
	case file.failed:
		return rewritten{}, errMalformedModule
	case r.reactor && r.lasting:
		return rewritten{}, errLastingState
	}
	return r, nil
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func boundTables(d *decoder) ([]byte, error) {
	count := d.number()
	if count > maxTables {
		return nil, fmt.Errorf("it has more than %d tables", maxTables)
	}
	bounded := []byte{byte(count)}
	for range count {
		kind, flags, least, most := d.byte(), d.byte(), d.number(), uint64(maxTableEntries)
		if flags == hasMaximum {
			most = d.number()
		}
		if kind != funcref && kind != externref || flags > hasMaximum {
			return nil, errMalformedModule
		}
		if least > maxTableEntries {
			return nil, fmt.Errorf("a table has more than %d entries", maxTableEntries)
		}
		bounded = binary.AppendUvarint(append(bounded, kind, hasMaximum), least)
		bounded = binary.AppendUvarint(bounded, min(most, maxTableEntries))
	}
	return bounded, nil
}

// readGlobals numbers them from zero, since a module that imports one never starts.
func (r *rewritten) readGlobals(d *decoder) {
	index := 0
	d.each(func() {
		if kind := d.valueType(); d.byte() != 0 {
			r.mutable, r.lasting = append(r.mutable, index), r.lasting || kind < f64
		}
		d.expression()
		index++
	})
}

func (r *rewritten) exportGlobals(d *decoder) []byte {
	whole := *d
	var names []string
	d.each(func() {
		names = append(names, string(d.field()))
		d.byte()
		d.number()
	})
	if r.reactor = slices.Contains(names, operationNames[Run]) && !slices.Contains(names, "_start"); !r.reactor {
		return whole.rest
	}
	count := whole.number()
	section := append(binary.AppendUvarint(nil, count+uint64(len(r.mutable))), whole.rest...)
	for _, index := range r.mutable {
		name := fmt.Sprint("capline global ", index)
		r.globals = append(r.globals, name)
		section = binary.AppendUvarint(append(appendField(section, []byte(name)), globalExport), uint64(index))
	}
	return section
}

func (r *rewritten) readTypes(d *decoder) {
	d.each(func() {
		if d.byte() != functionType {
			d.fail()
		}
		var count uint64
		d.each(func() { d.valueType(); count++ })
		d.each(func() { d.valueType() })
		r.parameters = append(r.parameters, count)
	})
}

// rewriteCode relies on the order of sections, in which types and exports come first. wazero refuses any other.
func (r *rewritten) rewriteCode(d *decoder) ([]byte, error) {
	count := d.number()
	if count != uint64(len(r.types)) || slices.ContainsFunc(r.types, func(t uint64) bool { return t >= uint64(len(r.parameters)) }) {
		return nil, errMalformedModule
	}
	section := binary.AppendUvarint(nil, count)
	var allLocals uint64
	for _, kind := range r.types {
		whole := d.field()
		body := decoder{rest: whole}
		runs, locals := body.number(), uint64(0)
		declared := body.rest
		for i := uint64(0); i < runs && !body.failed; i++ {
			locals += min(body.number(), maxLocals+1)
			body.valueType()
		}
		declared, code := declared[:len(declared)-len(body.rest)], body.rest
		for r.reactor && body.more() {
			_, lasting := body.instruction()
			r.lasting = r.lasting || lasting
		}
		if allLocals += locals; allLocals > maxLocals {
			return nil, fmt.Errorf("it has more than %d local variables", maxLocals)
		} else if body.failed {
			return nil, errMalformedModule
		}
		if code, ok := addShortcut(code, r.parameters[kind]+locals); ok {
			whole = slices.Concat(binary.AppendUvarint(nil, runs+1), declared, []byte{1, i32}, code)
		}
		section = appendField(section, whole)
	}
	return section, nil
}

// takeData returns the section without its active segments. If instructions may name segments, each leaves an empty one.
func (r *rewritten) takeData(d *decoder) []byte {
	const active, passive, activeInMemory = 0, 1, 2
	var kept []byte
	var count uint64
	d.each(func() {
		mode := d.number()
		if mode == passive {
			kept, count = appendField(append(kept, passive), d.field()), count+1
			return
		}
		if mode != active && (mode != activeInMemory || d.number() != 0) || d.byte() != opI32Const {
			d.fail()
		}
		offset := uint32(d.signed())
		if d.byte() != opEnd {
			d.fail()
		}
		if r.data = append(r.data, segment{uint64(offset), d.field()}); r.counted {
			kept, count = append(kept, active, opI32Const, 0, opEnd, 0), count+1
		}
	})
	return append(binary.AppendUvarint(nil, count), kept...)
}
