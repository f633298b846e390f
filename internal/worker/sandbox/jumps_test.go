package sandbox

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	wasi "github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"capline/internal/lab/functiontest"
)

// randomSwitch returns a function in the shape that Go's compiler makes, whose pieces jump anywhere. Local 0 is pc.
// Local 1 is a hash of the path taken and of pc, which decides the branches and ends up at address 100.
func randomSwitch(random *rand.Rand) string {
	count := 1 + random.IntN(20)
	constant := func(n int) string { return "\x41" + string([]byte{byte(n) | 0x80, byte(n >> 7)}) }
	label := func(n int) string { return string(binary.AppendUvarint(nil, uint64(n))) }
	// Each piece has two values of pc, and any larger one is the last piece's.
	jump := func(depth int) string { return constant(random.IntN(2*count+2)) + "\x21\x00\x0c" + label(depth) }
	code := ""
	if random.IntN(8) == 0 {
		code = constant(random.IntN(2*count)) + "\x21\x00"
	}
	code += "\x02\x40\x03\x40" + strings.Repeat("\x02\x40", count) + "\x20\x00\x0e" + label(2*count-1)
	for pc := range 2 * count {
		code += label(pc / 2)
	}
	for i := range count {
		loop := count - 1 - i
		code += "\x0b\x20\x01" + constant(8191) + "\x6c" + constant(i+1) + "\x6a\x20\x00\x6a" + constant(7) + "\x77\x21\x01"
		// It leaves after 500 pieces, which global 0 counts.
		code += "\x23\x00\x41\x01\x6a\x24\x00\x23\x00" + constant(500) + "\x4b\x0d" + label(loop+1)
		for range random.IntN(3) {
			code += "\x20\x01" + constant(3<<random.IntN(10)) + "\x71\x45\x04\x40" + "\x02\x40\x0c\x00\x0b" + jump(loop+1) + "\x0b"
		}
		if i == count-1 || random.IntN(4) == 0 {
			code += jump(loop)
		}
	}
	return code + "\x0b\x00\x0b" + constant(100) + "\x20\x01\x36\x00\x00"
}

func TestAShortcutTakesTheSamePathAsTheSwitch(t *testing.T) {
	t.Parallel()
	runtime, random := wazero.NewRuntime(t.Context()), rand.New(rand.NewPCG(1, 2))
	wasi.MustInstantiate(t.Context(), runtime)
	path := func(wasm []byte) uint32 {
		instance := must(runtime.Instantiate(t.Context(), wasm))
		defer func() { _ = instance.Close(t.Context()) }()
		hash, _ := instance.Memory().ReadUint32Le(100)
		return hash
	}
	for i := range 500 {
		code := randomSwitch(random)
		wasm := functiontest.Tiny{Locals: "\x01\x02\x7f", Code: code}.Assemble()
		rewritten := must(rewrite(wasm, withShortcut)).wasm
		if len(rewritten) < len(wasm)+len(code)/3 {
			t.Fatalf("function %d got no shortcut", i)
		}
		if got, want := path(rewritten), path(wasm); got != want || want == 0 {
			t.Fatalf("function %d took the path %x, want %x", i, got, want)
		}
	}
}

func TestOtherShapesGetNoShortcut(t *testing.T) {
	const start, jump, finish = "\x03\x40\x02\x40\x02\x40\x20\x00\x0e\x01\x00\x01\x0b", "\x41\x01\x21\x00\x0c\x01", "\x0b\x0b\x00\x0b"
	for name, code := range map[string]string{
		"":                        start + jump + finish,
		"a computed jump":         start + "\x20\x01\x21\x00\x0c\x01" + finish,
		"another variable":        start + "\x41\x01\x21\x01\x0c\x01" + finish,
		"code before the branch":  start + "\x41\x01\x21\x00\x01\x0c\x01" + finish,
		"a conditional jump":      start + "\x20\x01\x41\x01\x21\x00\x0d\x01" + finish,
		"a branch to a piece":     start + "\x41\x01\x21\x00\x0c\x00" + finish,
		"a table of its own":      start + jump + "\x20\x01\x0e\x00\x01" + finish,
		"a way out at the bottom": start + jump + "\x0b\x0b\x0b",
		"cut short":               start + jump,
	} {
		if _, added := addShortcut([]byte(code), 2); added != (name == "") {
			t.Errorf("%q: %v", name, added)
		}
	}
}
