package sandbox

const (
	opElse         = 0x05
	opReturn       = 0x0f
	opCall         = 0x10
	opCallIndirect = 0x11
	opDrop         = 0x1a
	opSelect       = 0x1b
	opTypedSelect  = 0x1c
	opLocalTee     = 0x22
	opGlobalGet    = 0x23
	opGlobalSet    = 0x24
)

// declarations are the types of what a module's instructions can name, by index.
type declarations struct {
	types, functions []signature
	globalTypes      []byte
	// apart has the instructions that are each to get a function, after the module's own.
	apart []string
}

// An operand is a value on the stack.
type operand struct {
	kind byte
	// source is the instruction that computed it. It is empty for a value from a variable, a block or a call.
	source []byte
}

// An operandStack follows a function's instructions, to know what each is given. It is exact in all valid code that
// can be reached. Elsewhere it may have operands of no kind, and it never fails: validating is left to wazero.
type operandStack struct {
	*declarations
	locals   []byte
	operands []operand
	blocks   []openBlock
}

type openBlock struct {
	signature
	// floor is the number of operands that belong to the blocks around it.
	floor int
}

// at returns the zero value for an index that is out of range.
func at[T any](list []T, index uint64) (value T) {
	if index < uint64(len(list)) {
		return list[index]
	}
	return value
}

func (s *operandStack) block() openBlock { return at(s.blocks, uint64(len(s.blocks)-1)) }

// peek returns the operand that has so many above it.
func (s *operandStack) peek(depth int) operand {
	own := s.operands[s.block().floor:]
	return at(own, uint64(len(own)-1-depth))
}

func (s *operandStack) pop(count int) {
	s.operands = s.operands[:max(s.block().floor, len(s.operands)-count)]
}

func (s *operandStack) push(kinds string, source []byte) {
	for i := range len(kinds) {
		s.operands = append(s.operands, operand{kinds[i], source})
	}
}

func (s *operandStack) replace(count int, kind byte) {
	s.pop(count)
	s.operands = append(s.operands, operand{kind: kind})
}

func (s *operandStack) apply(effect signature, source []byte) {
	s.pop(len(effect.takes))
	s.push(effect.gives, source)
}

// follow takes account of one whole instruction.
func (s *operandStack) follow(instruction []byte) {
	d := decoder{rest: instruction}
	switch op := d.opcode(); op {
	case opIf:
		s.pop(1)
		s.open(d.signed())
	case opBlock, opLoop:
		s.open(d.signed())
	case opElse:
		s.pop(len(s.operands))
		s.push(s.block().takes, nil)
	case opEnd:
		s.pop(len(s.operands))
		s.push(s.block().gives, nil)
		s.blocks = s.blocks[:max(0, len(s.blocks)-1)]
	case opUnreachable, opBr, opBrTable, opReturn:
		s.pop(len(s.operands))
	case opBrIf, opDrop, opLocalSet, opGlobalSet:
		s.pop(1)
	case opCall:
		s.apply(at(s.functions, d.number()), nil)
	case opCallIndirect:
		s.pop(1)
		s.apply(at(s.types, d.number()), nil)
	case opSelect, opTypedSelect:
		s.replace(3, s.peek(1).kind)
	case opLocalGet:
		s.replace(0, at(s.locals, d.number()))
	case opGlobalGet:
		s.replace(0, at(s.globalTypes, d.number()))
	default:
		s.apply(signatures[op], instruction)
	}
}

// open starts a block. Its type is an index, or one byte that reads as a negative number.
func (s *operandStack) open(blockType int64) {
	var effect signature
	if result := byte(blockType & 0x7f); blockType >= 0 {
		effect = at(s.types, uint64(blockType))
	} else if result != noResult {
		effect.gives = string(rune(result))
	}
	s.pop(len(effect.takes))
	s.blocks = append(s.blocks, openBlock{effect, len(s.operands)})
	s.push(effect.takes, nil)
}
