package sandbox

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of generated modules")
	seedCount = flag.Uint64("seeds", 1000, "how many modules to generate")
	keepIn    = flag.String("keep", "", "a folder for each generated module that differs, cut down")
	leaveOut  = flag.String("without", "", "a workaround to leave out, or all for those that replace instructions")
)

func without(name string) pass {
	return avoiding(slices.DeleteFunc(slices.Clone(workarounds), func(w workaround) bool { return w.name == name || name == "all" && w.replace != nil }))
}

func TestGeneratedModulesRunAlikeCompiledAndInterpreted(t *testing.T) {
	t.Parallel()
	b, passes := newBench(), forCompiler
	if *leaveOut != "" {
		passes = []pass{without(*leaveOut)}
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		m := generate(seed)
		if *keepIn != "" { // Wrong code can end the process.
			t.Log("at", seed)
		}
		differs, err := b.differs(m, passes...)
		if err != nil {
			t.Fatalf("seed %d is not valid: %v", seed, err)
		} else if !differs {
			continue
		}
		t.Errorf("seed %d differs", seed)
		if *keepIn != "" && *leaveOut == "" {
			b.shrink(m, passes...)
			if err := os.WriteFile(filepath.Join(*keepIn, fmt.Sprint(seed, ".wasm")), m.assemble(false), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestGeneratedModulesOfOneInstructionRunAlike(t *testing.T) {
	t.Parallel()
	b, workarounds := newBench(), without(*leaveOut)
	for op, s := range signatures {
		for seed := uint64(0); seed <= *seedCount/500 && isPlain(opcode(op)); seed++ {
			g := generator{Rand: seeded(seed), generated: generated{globals: "\x7f\x7f" + allKinds}, locals: allKinds + allKinds + spares}
			g.tamesNaNs = *leaveOut == "" // That takes a select, which would be blamed on the instruction.
			g.functions = []generatedFunction{{signature{allKinds + allKinds, s.gives}, g.locals, g.operation(glued, opcode(op), 0)}}
			g.addMain()
			if must(b.differs(g.generated, workarounds)) {
				t.Errorf("%#x differs", op)
				break
			}
		}
	}
}

// After a change to the generator, find new seeds with -without NAME -seeds 100000. With a new wazero, a failure
// here may mean that a workaround can go.
func TestGeneratedModulesFindTheKnownBugsWithoutTheirWorkarounds(t *testing.T) {
	t.Parallel()
	seeds := map[string]uint64{"bit test": 1262, "select": 11393, "copysign": 128163, "long sequence": 52266}
	if arm64 {
		seeds = map[string]uint64{"bit test": 1262, "popcnt": 1257, "remainder": 2962, "long sequence": 3605}
	}
	b := newBench()
	for name, seed := range seeds {
		if m := generate(seed); must(b.differs(m, forCompiler...)) || !must(b.differs(m, without(name))) {
			t.Errorf("seed %d differs with the workaround for %q, or does not without it", seed, name)
		}
	}
}

// A wrong kind would leave a select of floats as it is, which is seldom miscompiled and so would go unseen.
// Here every operand passes through a variable of the kind that the stack gives it, so wazero's validation checks each.
func TestGeneratedModulesHaveTheKindsOfOperandThatAreFollowed(t *testing.T) {
	t.Parallel()
	var checked, unknown int
	claim := workaround{on: true, opcodes: opcodes(0, opcode(len(signatures)-1)), replace: func(w *codeWriter, op opcode, instruction []byte) {
		if kind := w.peek(0).kind; kind != 0 {
			w.load(w.save(kind))
			checked++
		}
		if op == opSelect && w.peek(1).kind == 0 {
			unknown++
		}
		w.write(instruction...)
	}}
	runtime := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
	for seed := range uint64(300) {
		if _, err := runtime.CompileModule(t.Context(), must(rewrite(generate(seed).assemble(false), avoiding([]workaround{claim}))).wasm); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if unknown > 0 || checked == 0 {
		t.Errorf("%d operands were checked, and %d selects had one of no kind", checked, unknown)
	}
}
