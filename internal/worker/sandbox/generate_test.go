package sandbox

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// A generated module is valid, ends, and has one meaning, unless it says that it saw a NaN. It reads and writes the
// first scratchBytes from its base. Each seed favours a few types and instructions, so that rare pairs of them meet.
type generated struct {
	// base is 0, or past 2 GiB, where an address looks negative.
	base      uint32
	globals   string
	functions []generatedFunction
}

type generatedFunction struct {
	signature
	locals string
	body   *node
}

const (
	inputBytes   = 512
	scratchBytes = 8192
	// sawNaN is the global in which a watchful module notes that the bits of a NaN could be seen. Loops share fuel.
	sawNaN, fuel, ownGlobals = 0, 1, 2
)

// A node is code that leaves one value of its kind, or with no kind none. Its parts are nodes, strings of code, and watches.
type node struct {
	kind  byte
	parts []any
}

// A watch is code that only the watchful copy of a module has.
type watch string

func code(kind byte, parts ...any) *node { return &node{kind, parts} }

func (n *node) appendTo(dst []byte, watchful bool) []byte {
	for _, part := range n.parts {
		switch part := part.(type) {
		case *node:
			dst = part.appendTo(dst, watchful)
		case string:
			dst = append(dst, part...)
		case watch:
			if watchful {
				dst = append(dst, part...)
			}
		}
	}
	return dst
}

// ins encodes an instruction with unsigned immediates.
func ins(op opcode, immediates ...int) string {
	encoded := []byte{byte(op)}
	if op >= bulk {
		encoded = binary.AppendUvarint([]byte{0xfb + byte(op>>8)}, uint64(op&0xff))
	}
	return string(encoded) + numbers(immediates...)
}

func numbers(values ...int) string {
	var encoded []byte
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, uint64(value))
	}
	return string(encoded)
}

func constant(kind byte, low, high uint64) string {
	raw := string(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, low), high))
	encoded, value := []byte{opI64Const}, int64(low)
	switch kind {
	case f32:
		return "\x43" + raw[:4]
	case f64:
		return "\x44" + raw[:8]
	case v128:
		return ins(vector+12) + raw
	case i32:
		encoded, value = []byte{opI32Const}, int64(int32(low))
	}
	for ; value < -64 || value > 63; value >>= 7 {
		encoded = append(encoded, byte(value)|0x80)
	}
	return string(append(encoded, byte(value)&0x7f))
}

func number(value int) string { return constant(i32, uint64(value), 0) }

func (m generated) assemble(watchful bool) []byte {
	field := func(s string) string { return numbers(len(s)) + s }
	var types, indexes, globals, bodies string
	for i, f := range m.functions {
		types += "\x60" + field(f.takes) + field(f.gives)
		indexes += numbers(i)
		bodies += field(string(f.body.appendTo(declareLocals([]byte(f.locals[len(f.takes):])), watchful)) + ins(opEnd))
	}
	for _, kind := range []byte(m.globals) {
		globals += string(kind) + "\x01" + constant(kind, 0, 0) + ins(opEnd)
	}
	count := numbers(len(m.functions))
	return []byte(wasmHeader + "\x01" + field(count+types) + "\x03" + field(count+indexes) + "\x04" + field("\x01\x70\x00"+count) +
		"\x05" + field("\x01\x01"+numbers(m.pages(), m.pages()+2)) + "\x06" + field(numbers(len(m.globals))+globals) +
		"\x07" + field("\x02"+field("main")+"\x00"+numbers(len(m.functions)-1)+field("nan")+"\x03"+numbers(sawNaN)) +
		"\x09" + field("\x01\x00"+number(0)+ins(opEnd)+count+indexes) + "\x0a" + field(count+bodies))
}

func (m generated) pages() int { return int(m.base/wasmPage) + 1 }

type generator struct {
	*rand.Rand
	generated
	// kinds and byResult are the favoured types and instructions, and shapes the weights of the cases in value and statement.
	kinds                        string
	byResult                     map[string][]opcode
	valueShapes, statementShapes []int
	// tamesNaNs is set if the module zeroes a NaN whose bits could be seen. Otherwise its watchful copy reports one.
	tamesNaNs bool
	shown     int

	// The function that is being made has the variables in locals. labels
	// has the kind of each open block, and notATarget for one that no random branch may leave to.
	locals string
	gives  string
	labels []byte
}

const (
	allKinds   = "\x7b\x7c\x7d\x7e\x7f"
	notATarget = 1
	// spares are each function's last variables: one for addresses, and one of each kind.
	spares = "\x7f" + allKinds
)

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func generate(seed uint64) generated {
	g := generator{Rand: seeded(seed), kinds: allKinds, byResult: map[string][]opcode{}}
	g.kinds, g.tamesNaNs = "\x7f"+g.someKinds(1+g.IntN(4)), g.IntN(2) == 0
	if g.IntN(8) == 0 {
		g.base = 1 << 31
	}
	g.globals = "\x7f\x7f" + allKinds
	rarity := pick(g.Rand, 1, 3, 10, 30)
	for op, s := range signatures {
		if isPlain(opcode(op)) && strings.Trim(s.takes+s.gives, g.kinds) == "" && g.IntN(rarity) == 0 {
			g.byResult[s.gives] = append(g.byResult[s.gives], opcode(op))
		}
	}
	for _, kind := range []byte(allKinds) { // One instruction of each kind may be as likely as all others together.
		if ops := g.byResult[string(kind)]; len(ops) > 0 {
			g.byResult[string(kind)] = append(ops, slices.Repeat([]opcode{pick(g.Rand, ops...)}, g.IntN(2)*len(ops))...)
		}
	}
	for shape := range 12 {
		g.valueShapes = append(g.valueShapes, slices.Repeat([]int{shape}, pick(g.Rand, 0, 1, 1, 4))...)
		g.statementShapes = append(g.statementShapes, slices.Repeat([]int{shape}, pick(g.Rand, 0, 1, 1, 4))...)
	}
	g.valueShapes, g.statementShapes = append(g.valueShapes, 11), append(g.statementShapes, 11)
	for range 2 + g.IntN(5) {
		g.addFunction()
	}
	if seed%4 == 0 { // Long functions are rewritten in other ways.
		for _, f := range g.functions {
			f.body.parts = slices.Insert(f.body.parts, 0, any(code(0, strings.Repeat("\x01", longFunction))))
		}
	}
	g.addMain()
	return g.generated
}

// isPlain is true of each instruction that computes, loads or stores.
func isPlain(op opcode) bool {
	s := signatures[op]
	return s.takes != "" && strings.Trim(s.takes+s.gives, allKinds) == "" && !within(op, 0x40, 0x40, bulk+8, vector-1)
}

func (g *generator) kind() byte { return g.kinds[g.IntN(len(g.kinds))] }

func (g *generator) someKinds(count int) (kinds string) {
	for range count {
		kinds += string(g.kind())
	}
	return kinds
}

// interesting returns bits that are often at an edge, as a whole number, as floats or as lanes.
func interesting(r *rand.Rand) uint64 {
	small := float64(r.IntN(41)-20) / pick(r, 1., 2, 3, -1)
	huge := pick(r, 1., -1) * pick(r, math.Inf(1), 0x1p31, 0x1p32, 0x1p63, 0x1p64, 1e-40)
	return pick(r, 0, uint64(r.IntN(4)), uint64(r.IntN(70)), uint64(r.IntN(600)-300), r.Uint64(), uint64(r.Uint32()),
		1<<r.IntN(64)-uint64(r.IntN(2)), ^uint64(0)<<r.IntN(64), 0x8080808080808080>>r.IntN(2)-uint64(r.IntN(2)),
		math.Float64bits(small), math.Float64bits(pick(r, small, huge)),
		uint64(math.Float32bits(float32(small)))*(1<<32+1), uint64(math.Float32bits(float32(pick(r, small, huge))))|math.Float64bits(r.NormFloat64())>>32<<32)
}

func (g *generator) addFunction() {
	s := signature{g.someKinds(g.IntN(pick(g.Rand, 3, 5, 24))), g.someKinds(pick(g.Rand, 0, 1, 1, 1, 1, 1, 2, g.IntN(14)))}
	g.locals, g.gives = s.takes+allKinds+g.someKinds(g.IntN(pick(g.Rand, 1, 6, 60)))+spares, s.gives
	body, filled, liveliness := code(0), g.IntN(5), g.IntN(4)
	for i := len(s.takes); i < len(g.locals)-len(spares); i++ {
		if g.IntN(4) < filled {
			body.parts = append(body.parts, code(0, g.input(g.locals[i]), ins(opLocalSet, i)))
		}
	}
	for range g.IntN(pick(g.Rand, 4, 12)) {
		body.parts = append(body.parts, g.statement(1+g.IntN(4)))
	}
	for i := range len(g.locals) - len(spares) {
		if g.IntN(3) < liveliness {
			body.parts = append(body.parts, code(0, ins(opLocalGet, i), g.show(g.locals[i])))
		}
	}
	g.functions = append(g.functions, generatedFunction{s, g.locals, glue(body, g.values(s.gives, 1+g.IntN(3)))})
}

// addMain calls every function, and shows what each returns.
func (g *generator) addMain() {
	g.locals = allKinds
	body := code(0)
	for i, kind := range []byte(allKinds) { // No NaN may stay from the last call.
		body.parts = append(body.parts, constant(kind, 0, 0)+ins(opGlobalSet, ownGlobals+i))
	}
	for i, f := range g.functions {
		call := code(0, number(12), ins(opGlobalSet, fuel))
		for _, kind := range []byte(f.takes) {
			call.parts = append(call.parts, g.input(kind))
		}
		call.parts = append(call.parts, ins(opCall, i))
		for _, kind := range slices.Backward([]byte(f.gives)) {
			call.parts = append(call.parts, g.show(kind))
		}
		body.parts = append(body.parts, call)
	}
	for i, kind := range []byte(allKinds) {
		body.parts = append(body.parts, code(0, ins(opGlobalGet, ownGlobals+i), g.show(kind)))
	}
	g.functions = append(g.functions, generatedFunction{locals: g.locals, body: body})
}

// glued is the kind of a node that is not whole by itself, so that shrinking must leave it.
const glued = 0xff

func glue(parts ...any) *node { return code(glued, parts...) }

var (
	loadOf  = map[byte]opcode{i32: 0x28, i64: 0x29, f32: 0x2a, f64: 0x2b, v128: vector}
	storeOf = map[byte]opcode{i32: 0x36, i64: 0x37, f32: 0x38, f64: 0x39, v128: vector + 11}
)

func (g *generator) input(kind byte) *node {
	return code(kind, number(int(g.base)), ins(loadOf[kind], 0, 8*g.IntN(inputBytes/8)))
}

func (g *generator) spare(kind byte) int { return strings.LastIndexByte(g.locals, kind) }

// show stores the top value where little else writes.
func (g *generator) show(kind byte) *node {
	g.shown++
	return glue(g.tame(kind, kind), ins(opLocalSet, g.spare(kind)), number(int(g.base)), ins(opLocalGet, g.spare(kind)),
		ins(storeOf[kind], 0, 2*inputBytes+16*g.shown%(scratchBytes-2*inputBytes)))
}

// tame deals with NaNs in the top value, whose lanes are of the given kind. Their bits are the one thing that engines may choose.
func (g *generator) tame(kind, lanes byte) *node {
	if lanes != f32 && lanes != f64 {
		return glue()
	}
	keep, get := ins(opLocalTee, g.spare(kind)), ins(opLocalGet, g.spare(kind))
	equal := map[[2]byte]opcode{{f32, f32}: 0x5b, {f64, f64}: 0x61, {v128, f32}: vector + 65, {v128, f64}: vector + 71}[[2]byte{kind, lanes}]
	isNumber := get + get + ins(equal)
	switch {
	case g.tamesNaNs && kind == v128:
		return glue(keep, isNumber, ins(vector+78))
	case g.tamesNaNs:
		return glue(keep, constant(kind, 0, 0), isNumber, ins(opSelect))
	case kind == v128:
		isNumber += ins(vector + 99)
	}
	return glue(watch(keep + isNumber + ins(opI32Eqz) + ins(opGlobalGet, sawNaN) + ins(0x72) + ins(opGlobalSet, sawNaN)))
}

func (g *generator) values(kinds string, depth int) *node {
	all := glue()
	for _, kind := range []byte(kinds) {
		all.parts = append(all.parts, g.value(kind, depth-len(kinds)/5))
	}
	return all
}

func (g *generator) variable(kind byte) int {
	for {
		if i := g.IntN(len(g.locals) - len(spares)); g.locals[i] == kind {
			return i
		}
	}
}

func (g *generator) leaf(kind byte) *node {
	switch g.IntN(12) {
	case 0:
		return code(kind, constant(kind, 0, 0))
	case 1, 2:
		return code(kind, constant(kind, interesting(g.Rand), interesting(g.Rand)))
	case 3:
		return g.input(kind)
	case 4:
		return code(kind, ins(opGlobalGet, strings.LastIndexByte(g.globals, kind)))
	}
	return code(kind, ins(opLocalGet, g.variable(kind)))
}

func (g *generator) value(kind byte, depth int) *node {
	if depth--; depth < 0 || g.IntN(6) == 0 {
		return g.leaf(kind)
	}
	switch pick(g.Rand, g.valueShapes...) {
	case 0:
		return code(kind, g.value(kind, depth), g.value(kind, depth), g.condition(depth), pick(g.Rand, ins(opSelect), ins(opTypedSelect, 1, int(kind))))
	case 1:
		return code(kind, g.value(kind, depth), ins(opLocalTee, g.variable(kind)))
	case 2, 3:
		if i := g.IntN(len(g.functions) + 1); i < len(g.functions) && g.functions[i].gives == string(kind) {
			return code(kind, g.call(i, depth))
		}
	case 4:
		return g.choice(kind, depth)
	case 5:
		return code(kind, ins(opBlock, int(kind)), g.inside(kind, kind, depth), ins(opEnd))
	case 6: // The value waits on the stack.
		return code(kind, g.value(kind, depth), g.statement(depth))
	case 7:
		if kind == i32 {
			return g.condition(depth)
		}
	case 8:
		if merged := map[byte][]opcode{i32: {0x71, 0x71, 0x74, 0x2c, 0xc0, 0xa7}, i64: {0x83, 0x83, 0x86, 0xac, 0xad}}[kind]; merged != nil {
			return g.operation(kind, pick(g.Rand, merged...), depth) // Compilers merge these with the instruction that uses them.
		}
	}
	if ops := g.byResult[string(kind)]; len(ops) > 0 {
		return g.operation(kind, pick(g.Rand, ops...), depth)
	}
	return g.leaf(kind)
}

// condition is most often a comparison, which compilers merge with what it compares and with what it decides.
func (g *generator) condition(depth int) *node {
	kind := g.kind()
	comparisons := map[byte][]opcode{i32: opcodes(0x45, 0x4f), i64: opcodes(0x50, 0x5a), f32: opcodes(0x5b, 0x60), f64: opcodes(0x61, 0x66)}[kind]
	if kind == v128 || g.IntN(3) == 0 {
		return g.value(i32, depth)
	}
	return g.operation(i32, pick(g.Rand, comparisons...), depth)
}

func within(op opcode, bounds ...opcode) bool {
	for pair := range slices.Chunk(bounds, 2) {
		if op >= pair[0] && op <= pair[1] {
			return true
		}
	}
	return false
}

func (g *generator) operation(kind byte, op opcode, depth int) *node {
	n, immediates, v := code(kind), "", op-vector
	for i, takes := range []byte(signatures[op].takes) {
		switch {
		case i == 0 && (within(op, 0x28, 0x3e) || within(v, 0, 11, 84, 93)):
			offset := pick(g.Rand, 0, g.IntN(200), int(g.base)+g.IntN(200))
			n.parts, immediates = append(n.parts, g.address(g.base-uint32(offset)&g.base, depth)), numbers(0, offset)
		case i == 1 && within(op, 0x6d, 0x70, 0x7f, 0x82) && g.IntN(4) > 0: // Most divisors are odd, so that few calls trap.
			n.parts = append(n.parts, code(takes, g.value(takes, depth), constant(takes, 1, 0), string([]byte{widthOf(takes).or})))
		case within(op, 0x38, 0x39, 0xbc, 0xbd) || within(v, 19, 20, 32, 34) || i == 1 && (op == 0x98 || op == 0xa6):
			n.parts = append(n.parts, g.value(takes, depth), g.tame(takes, takes))
		default:
			n.parts = append(n.parts, g.value(takes, depth))
		}
	}
	switch {
	case v == 13:
		for range 16 {
			immediates += numbers(g.IntN(32))
		}
	case within(v, 21, 34):
		immediates += numbers(g.IntN([]int{16, 16, 16, 8, 8, 8, 4, 4, 2, 2, 4, 4, 2, 2}[v-21]))
	case within(v, 84, 91):
		immediates += numbers(g.IntN(16 >> (v % 4)))
	}
	n.parts = append(n.parts, ins(op)+immediates)
	if within(v, 94, 94, 103, 106, 227, 233) {
		n.parts = append(n.parts, g.tame(v128, f32))
	} else if within(v, 95, 95, 116, 117, 122, 122, 148, 148, 239, 245) {
		n.parts = append(n.parts, g.tame(v128, f64))
	}
	return n
}

// address may be left in a variable, or be taken from one, since compilers skip the check of an address that they have checked.
func (g *generator) address(base uint32, depth int) *node {
	masked := code(i32, g.value(i32, depth), number(pick(g.Rand, 0xff, 0xf8, 0x18)), ins(0x71))
	if base > 0 || g.IntN(3) == 0 {
		masked = code(i32, masked, number(int(base)+g.IntN(3)), ins(0x6a))
	}
	fresh := pick(g.Rand, masked, code(i32, number(int(base)+8*g.IntN(8))))
	switch g.IntN(4) {
	case 0:
		return code(i32, fresh, ins(opLocalTee, len(g.locals)-len(spares)))
	case 1:
		if base == g.base {
			return code(i32, ins(opLocalGet, len(g.locals)-len(spares)))
		}
	}
	return fresh
}

// call runs a function, or a block of its type, and leaves all that it gives.
func (g *generator) call(index, depth int) *node {
	f := g.functions[index]
	arguments := g.values(f.takes, depth)
	if g.IntN(6) > 0 {
		return glue(arguments, pick(g.Rand, ins(opCall, index), ins(opCall, index), number(index)+ins(opCallIndirect, index, 0)))
	}
	g.labels = append(g.labels, notATarget)
	defer g.closeLabel()
	return glue(arguments, ins(pick[opcode](g.Rand, opBlock, opLoop), index), g.assign(f.takes), g.values(f.gives, depth), ins(opEnd))
}

func (g *generator) assign(kinds string) (sets string) {
	for _, kind := range slices.Backward([]byte(kinds)) {
		sets += ins(opLocalSet, g.variable(kind))
	}
	return sets
}

func (g *generator) closeLabel() { g.labels = g.labels[:len(g.labels)-1] }

// inside returns the content of a block.
func (g *generator) inside(label, kind byte, depth int) *node {
	g.labels = append(g.labels, label)
	defer g.closeLabel()
	content := glue()
	for range g.IntN(4) {
		content.parts = append(content.parts, g.statement(depth))
	}
	if kind != 0 {
		content.parts = append(content.parts, g.value(kind, depth))
	}
	return content
}

func (g *generator) choice(kind byte, depth int) *node {
	return code(kind, g.condition(depth), ins(opIf, int(max(kind, noResult))), g.inside(kind, kind, depth), ins(opElse), g.inside(kind, kind, depth), ins(opEnd))
}

func (g *generator) statement(depth int) *node {
	shape, kind := pick(g.Rand, g.statementShapes...), g.kind()
	if depth--; depth < 0 && shape < 5 {
		shape += 5
	}
	switch shape {
	case 0:
		return g.choice(0, depth)
	case 1:
		return code(0, g.condition(depth), ins(opIf, noResult), g.inside(0, 0, depth), ins(opEnd))
	case 2:
		return code(0, ins(opBlock, noResult), g.inside(0, 0, depth), ins(opEnd))
	case 3:
		burn := ins(opGlobalGet, fuel) + number(1) + ins(0x6b) + ins(opGlobalSet, fuel) + ins(opGlobalGet, fuel) + number(g.IntN(11)) + ins(0x4a)
		again := pick(g.Rand, ins(opBrIf, 0), ins(opIf, noResult)+ins(opBr, 1)+ins(opEnd))
		return code(0, ins(opLoop, noResult), g.inside(notATarget, 0, depth), burn, again, ins(opEnd))
	case 4:
		return g.rarity(depth)
	case 5:
		if len(g.labels) > 0 {
			return g.branch(depth)
		}
	case 6:
		if stores := g.byResult[""]; len(stores) > 0 {
			return g.operation(0, pick(g.Rand, stores...), depth)
		}
		return g.operation(0, storeOf[kind], depth)
	case 7:
		return code(0, g.value(kind, depth), ins(opGlobalSet, strings.LastIndexByte(g.globals, kind)))
	case 8:
		if i := g.IntN(len(g.functions) + 1); i < len(g.functions) {
			return code(0, g.call(i, depth), g.assign(g.functions[i].gives))
		}
	}
	return code(0, g.value(kind, depth+1), g.assign(string(kind)))
}

// rarity is a statement that calls out of compiled code, or returns early.
func (g *generator) rarity(depth int) *node {
	length := glue(g.value(i32, depth), number(pick(g.Rand, 15, 255)), ins(0x71))
	switch g.IntN(4) {
	case 0:
		return code(0, g.address(g.base, depth), g.address(g.base, depth), length, ins(bulk+10, 0, 0))
	case 1:
		return code(0, g.address(g.base, depth), g.value(i32, depth), length, ins(bulk+11, 0))
	case 2:
		return code(0, pick(g.Rand, ins(0x3f, 0), number(g.IntN(2))+ins(0x40, 0)), g.assign("\x7f"))
	}
	return code(0, g.condition(depth), ins(opIf, noResult), g.values(g.gives, 0), ins(opReturn), ins(opEnd))
}

func (g *generator) branch(depth int) *node {
	kind := pick(g.Rand, g.labels...)
	if kind == notATarget {
		return code(0)
	}
	var targets []int
	for count := 1 + g.IntN(5); len(targets) < count; {
		if i := g.IntN(len(g.labels)); g.labels[i] == kind {
			targets = append(targets, len(g.labels)-1-i)
		}
	}
	carried, drop := glue(), ""
	if kind != 0 {
		carried, drop = g.value(kind, depth), ins(opDrop)
	}
	switch g.IntN(8) {
	case 0:
		return code(0, carried, ins(opBr, targets[0]))
	case 1, 2:
		return code(0, carried, g.value(i32, depth), pick(g.Rand, "", number(3)+ins(0x71)), ins(opBrTable, len(targets)-1), numbers(targets...))
	}
	return code(0, carried, g.condition(depth), ins(opBrIf, targets[0]), drop)
}
