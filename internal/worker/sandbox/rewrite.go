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
	importSection    = 2
	functionSection  = 3
	tableSection     = 4
	globalSection    = 6
	exportSection    = 7
	codeSection      = 10
	dataSection      = 11
	dataCountSection = 12

	functionType   = 0x60
	functionImport = 0
	hasMaximum     = 1
	globalExport   = 3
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

	declarations
	// imported counts the functions that come before the module's own.
	imported int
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

// A function is one of a module's own.
type function struct {
	// locals has the type of each variable, with the parameters first.
	locals []byte
	code   []byte
}

// A pass returns a function that does exactly what the given one does. It may add variables.
type pass func(module *declarations, f function) function

// forCompiler is what is done to code that will be compiled. The workarounds come last, to cover the shortcuts too.
var forCompiler = []pass{withShortcut, avoiding(workarounds)}

// rewrite takes a module's data out, exports a reactor's globals, puts each function through the passes, and gives each table a
// maximum size, since tables live outside the memory limit. wazero validates the result, so this need only find its way through.
func rewrite(wasm []byte, passes ...pass) (rewritten, error) {
	rest, ok := bytes.CutPrefix(wasm, []byte(wasmHeader))
	if !ok {
		return rewritten{}, errMalformedModule
	}
	r, file := rewritten{wasm: []byte(wasmHeader)}, decoder{rest: rest}
	var sections []wholeSection
	for file.more() {
		id, section := file.byte(), file.field()
		d := &decoder{rest: section}
		var err error
		switch id {
		case customSection:
			continue
		case typeSection:
			r.readTypes(d)
		case importSection:
			err = r.readImports(d)
		case functionSection:
			d.each(func() { r.readFunction(d) })
		case tableSection:
			section, err = boundTables(d)
		case globalSection:
			r.readGlobals(d)
		case exportSection:
			section = r.exportGlobals(d)
		case codeSection:
			section, err = r.rewriteCode(d, passes)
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
		sections = append(sections, wholeSection{id, section})
	}
	switch {
	case file.failed:
		return rewritten{}, errMalformedModule
	case r.reactor && r.lasting:
		return rewritten{}, errLastingState
	}
	for _, s := range sections {
		r.wasm = appendField(append(r.wasm, s.id), extend(s.content, r.addedTo(s.id)))
	}
	return r, nil
}

type wholeSection struct {
	id      byte
	content []byte
}

// addedTo returns what a section needs for the functions that have one instruction.
func (r *rewritten) addedTo(section byte) (entries [][]byte) {
	for i, instruction := range r.apart {
		d := decoder{rest: []byte(instruction)}
		switch s := signatures[d.opcode()]; section {
		case typeSection:
			entries = append(entries, appendField(appendField([]byte{functionType}, []byte(s.takes)), []byte(s.gives)))
		case functionSection:
			entries = append(entries, binary.AppendUvarint(nil, uint64(len(r.types)+i)))
		case codeSection:
			body := declareLocals(nil)
			for parameter := range len(s.takes) {
				body = append(body, opLocalGet, byte(parameter))
			}
			entries = append(entries, appendField(nil, append(append(body, instruction...), opEnd)))
		}
	}
	return entries
}

// extend adds entries to a section that is a vector.
func extend(section []byte, entries [][]byte) []byte {
	if len(entries) == 0 {
		return section
	}
	d := decoder{rest: section}
	count := binary.AppendUvarint(nil, d.number()+uint64(len(entries)))
	return slices.Concat(count, d.rest, bytes.Join(entries, nil))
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

// readGlobals numbers them from zero, since a module imports none.
func (r *rewritten) readGlobals(d *decoder) {
	d.each(func() {
		kind := d.valueType()
		if d.byte() != 0 {
			r.mutable, r.lasting = append(r.mutable, len(r.globalTypes)), r.lasting || kind < f64
		}
		d.expression()
		r.globalTypes = append(r.globalTypes, kind)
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
	r.reactor = slices.Contains(names, Run.name()) && !slices.Contains(names, "_start")
	if !r.reactor {
		return whole.rest
	}
	var exports [][]byte
	for _, index := range r.mutable {
		name := fmt.Sprint("capline global ", index)
		r.globals = append(r.globals, name)
		exports = append(exports, binary.AppendUvarint(append(appendField(nil, []byte(name)), globalExport), uint64(index)))
	}
	return extend(whole.rest, exports)
}

func (r *rewritten) readTypes(d *decoder) {
	list := func() string {
		var kinds []byte
		d.each(func() { kinds = append(kinds, d.valueType()) })
		return string(kinds)
	}
	d.each(func() {
		if d.byte() != functionType {
			d.fail()
		}
		r.types = append(r.types, signature{list(), list()})
	})
}

func (r *rewritten) readImports(d *decoder) error {
	for count := d.number(); count > 0 && !d.failed; count-- {
		d.field()
		d.field()
		if d.byte() != functionImport {
			return errors.New("it imports something other than a function")
		}
		r.readFunction(d)
		r.imported++
	}
	return nil
}

func (r *rewritten) readFunction(d *decoder) {
	r.functions = append(r.functions, at(r.types, d.number()))
}

// rewriteCode relies on the order of sections, in which declarations and exports come first. wazero refuses any other.
func (r *rewritten) rewriteCode(d *decoder, passes []pass) ([]byte, error) {
	count, own := d.number(), r.functions[r.imported:]
	if count != uint64(len(own)) {
		return nil, errMalformedModule
	}
	section, localsLeft := binary.AppendUvarint(nil, count), maxLocals
	for _, declared := range own {
		f, err := r.readBody(&decoder{rest: d.field()}, declared.takes, localsLeft)
		if err != nil {
			return nil, err
		}
		localsLeft -= len(f.locals)
		for _, pass := range passes {
			f = pass(&r.declarations, f)
		}
		section = appendField(section, append(declareLocals(f.locals[len(declared.takes):]), f.code...))
	}
	return section, nil
}

// readBody returns a function only if every instruction of it is whole and known, which passes rely on.
func (r *rewritten) readBody(body *decoder, parameters string, mostLocals int) (function, error) {
	f := function{locals: []byte(parameters)}
	for runs := body.number(); runs > 0 && !body.failed && len(f.locals) <= mostLocals; runs-- {
		count := int(min(body.number(), maxLocals+1))
		f.locals = append(f.locals, bytes.Repeat([]byte{body.valueType()}, count)...)
	}
	if len(f.locals) > mostLocals {
		return f, fmt.Errorf("it has more than %d local variables", maxLocals)
	}
	for f.code = body.rest; body.more(); {
		_, lasting := body.instruction()
		r.lasting = r.lasting || lasting
	}
	if body.failed {
		return f, errMalformedModule
	}
	return f, nil
}

// declareLocals writes each run of variables of one type as its length and that type.
func declareLocals(kinds []byte) []byte {
	var runs []byte
	var count uint64
	for start, end := 0, 1; start < len(kinds); end++ {
		if end == len(kinds) || kinds[end] != kinds[start] {
			runs = append(binary.AppendUvarint(runs, uint64(end-start)), kinds[start])
			start, count = end, count+1
		}
	}
	return append(binary.AppendUvarint(nil, count), runs...)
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
		r.data = append(r.data, segment{uint64(offset), d.field()})
		if r.counted {
			kept, count = append(kept, active, opI32Const, 0, opEnd, 0), count+1
		}
	})
	return append(binary.AppendUvarint(nil, count), kept...)
}
