package sandbox

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of generated modules")
	seedCount = flag.Uint64("seeds", 1000, "how many modules to generate")
	keepIn    = flag.String("keep", "", "a folder for each generated module that differs, cut down")
	leaveOut  = flag.String("without", "", "a workaround to leave out, or all")
)

func without(name string) pass {
	return avoiding(slices.DeleteFunc(slices.Clone(workarounds), func(w workaround) bool { return w.name == name || name == "all" }))
}

func TestTheCompilerAgreesWithTheInterpreter(t *testing.T) {
	t.Parallel()
	b, passes := newBench(), forCompiler
	if *leaveOut != "" {
		passes = []pass{without(*leaveOut)}
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		m := generate(seed)
		if os.Getenv("SEEDLOG") != "" {
			fmt.Println("at", seed)
		}
		differs, err := b.differs(m, passes...)
		if err != nil {
			t.Fatalf("seed %d is not valid: %v", seed, err)
		} else if !differs {
			continue
		}
		t.Errorf("seed %d differs", seed)
		if *keepIn != "" {
			b.shrink(m, passes...)
			if err := os.WriteFile(filepath.Join(*keepIn, fmt.Sprint(seed, ".wasm")), m.assemble(false), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
}
