package sandbox

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/spec"
)

// around returns a module that calls one function of two numbers on several inputs. It has a third variable of their kind.
func around(kind byte, body ...any) generated {
	g := generator{Rand: seeded(0), generated: generated{globals: "\x7f\x7f" + allKinds}}
	two := string([]byte{kind, kind})
	g.functions = []generatedFunction{{signature{two, "\x7f"}, two + string(kind), glue(body...)}}
	g.addMain()
	return g.generated
}

func TestEveryFormOfATestOfBitsIsRight(t *testing.T) {
	t.Parallel()
	b, wrongWithout := newBench(), 0
	for _, op := range slices.Concat(opcodes(0x46, 0x4f), opcodes(0x51, 0x5a)) {
		kind := signatures[op].takes[0]
		zero, bits := constant(kind, 0, 0), ins(opLocalGet, 0)+ins(opLocalGet, 1)+string([]byte{widthOf(kind).and})
		shift := zero + string([]byte{widthOf(kind).shrU})
		for _, pair := range []string{
			zero + bits, bits + zero, ins(opLocalGet, 2) + bits, zero + shift + bits + shift,
			bits + ins(opLocalSet, 2) + zero + ins(opLocalGet, 2), ins(opBlock, int(kind)) + zero + ins(opEnd) + bits,
		} {
			for _, m := range []generated{
				around(kind, pair, ins(op), ins(opIf, i32), number(1), ins(opElse), number(2), ins(opEnd)),
				around(kind, number(1), pair, ins(op), ins(opBrIf, 0), ins(opDrop), number(2)),
				around(kind, number(1), number(2), pair, ins(op), ins(opSelect)),
			} {
				if must(b.differs(m, forCompiler...)) {
					t.Errorf("%x is miscompiled", m.functions[0].body.appendTo(nil, false))
				} else if must(b.differs(m, without("bit test"))) {
					wrongWithout++
				}
			}
		}
	}
	if wrongWithout == 0 {
		t.Error("none needs the workaround")
	}
}

func TestAComparisonReadsAGlobalBeforeItChanges(t *testing.T) {
	t.Parallel()
	m := around(i32, number(12), ins(opGlobalGet, fuel), ins(opI32Eq), ins(opLocalSet, 2), number(0), ins(opGlobalSet, fuel),
		ins(opBlock, i32), number(1), ins(opLocalGet, 2), ins(opBrIf, 0), ins(opDrop), number(2), ins(opEnd))
	if b := newBench(); must(b.differs(m, forCompiler...)) || amd64 && !must(b.differs(m, without("moved comparison"))) {
		t.Error("it is miscompiled with the workaround, or is not without")
	}
}

func TestAConstantAddressPastTwoGiBIsInTheModulesMemory(t *testing.T) {
	t.Parallel()
	// After a call the address counts as checked, and is worked out again. The byte that it stores there becomes its output.
	address, call := ins(opLocalGet, 0), number(0)+ins(opCall, 2)
	wasm := functiontest.Tiny{
		Text: "?", Locals: "\x01\x01\x7f", Memory: "\x00\x01",
		Code: number(1<<15) + ins(0x40, 0) + ins(opDrop) + constant(i32, 1<<31, 0) + ins(opLocalSet, 0) +
			address + number('!') + ins(0x3a, 0, 0) + call + number(8) + address + ins(opI32Load8U, 0, 0) + ins(0x3a, 0, 0),
	}.Assemble()
	if got, err := run(t.Context(), open(t, wasm, Options{MemoryLimit: 1<<31 + wasmPage})); got != "!" {
		t.Errorf("it read %q, %v", got, err)
	}
}

// The generator writes no such code, in which an instruction finds only some of its operands, or none.
func TestCodeThatCannotBeReachedStaysValid(t *testing.T) {
	t.Parallel()
	immediates := map[opcode]string{
		opI32Const: "\x80\x80\x80\x80\x78", opBrTable: "\x01\x00\x00", opShuffle: strings.Repeat("\x00\x1f", 8),
		opLoad8Splat: "\x00\x00", opF32x4ReplaceLane: "\x01", opF64x2ReplaceLane: "\x01", opTypedSelect: "\x01\x7d",
	}
	operands := map[opcode]string{opSelect: "\x7b\x7b\x7f", opTypedSelect: "\x7d\x7d\x7f", opBrTable: "\x7f"}
	b := newBench()
	for _, w := range workarounds {
		w.on = true
		var blocks string
		for _, op := range w.opcodes {
			takes := cmp.Or(operands[op], signatures[op].takes)
			for missing := range len(takes) + 1 {
				blocks += ins(opBlock, noResult) + ins(opBr, 0)
				for _, kind := range []byte(takes[missing:]) {
					blocks += constant(kind, 0, 0)
				}
				blocks += ins(op) + immediates[op] + ins(opDrop) + ins(opEnd)
			}
		}
		m := around(i32, blocks, strings.Repeat("\x01", longFunction), blocks, ins(opLocalGet, 0))
		if differs, err := b.differs(m, avoiding([]workaround{w})); differs || err != nil {
			t.Errorf("with the workaround for %q it differs: %t, %v", w.name, differs, err)
		}
	}
}

func TestAConstantAddressThatIsNotHiddenIsInNoMemory(t *testing.T) {
	t.Parallel()
	if most := int64(spec.MaxMemoryMiB<<20 + maxDataInMemory); most > 1<<32-wasmPage {
		t.Errorf("a memory of %d bytes has the last page", most)
	}
	for _, address := range []int{-4, -wasmPage} {
		wasm := functiontest.Tiny{Code: number(address) + number(1) + ins(0x3a, 0, 0)}.Assemble()
		if _, err := run(t.Context(), open(t, wasm, Options{MemoryLimit: wasmPage})); !errors.Is(err, ErrTrap) {
			t.Errorf("a store at %d gave %v", address, err)
		}
	}
}
