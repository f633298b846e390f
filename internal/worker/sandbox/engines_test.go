package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

// A bench runs generated modules, one at a time, in this process.
type bench struct{ memory *linearMemory }

func newBench() bench { return bench{must(newLinearMemory(0, 1<<31+3*wasmPage, nil))} }

var errCompilerCrashed = errors.New("the compiler crashed")

// An outcome is all that a call left behind.
type outcome struct {
	memory          uint32
	trapped, sawNaN bool
}

// run calls a module on several inputs.
func (b bench) run(config wazero.RuntimeConfig, wasm []byte, base uint32) (outcomes []outcome, err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = fmt.Errorf("%w: %v", errCompilerCrashed, reason)
		}
	}()
	runtime := wazero.NewRuntimeWithConfig(background, config)
	defer func() { _ = runtime.Close(background) }()
	instance, err := runtime.Instantiate(experimental.WithMemoryAllocator(background, b.memory), wasm)
	if err != nil {
		return nil, err
	}
	random, flag := seeded(1), instance.ExportedGlobal("nan").(api.MutableGlobal)
	low, own := b.memory.space[:scratchBytes], b.memory.space[base:][:scratchBytes]
	for range 8 {
		clear(low)
		clear(own)
		for i := 0; i < inputBytes; i += 8 {
			binary.LittleEndian.PutUint64(own[i:], interesting(random))
		}
		flag.Set(0)
		_, trap := instance.ExportedFunction("main").Call(background)
		outcomes = append(outcomes, outcome{crc32.Update(crc32.ChecksumIEEE(low), crc32.IEEETable, own), trap != nil, flag.Get() != 0})
	}
	return outcomes, nil
}

// differs reports whether a module, compiled after the passes, does other than the interpreter makes of it as it
// was written. It fails if that is not valid.
func (b bench) differs(m generated, passes ...pass) (bool, error) {
	want, err := b.run(wazero.NewRuntimeConfigInterpreter(), m.assemble(true), m.base)
	if err != nil {
		return false, err
	}
	got, err := b.run(wazero.NewRuntimeConfigCompiler(), must(rewrite(m.assemble(false), passes...)).wasm, m.base)
	return err != nil || !slices.EqualFunc(got, want, func(got, want outcome) bool { return want.sawNaN || got == want }), nil
}

// shrink cuts down a module that differs, for as long as it still does.
func (b bench) shrink(m generated, passes ...pass) {
	var visit func(n *node) bool
	visit = func(n *node) (shrunk bool) {
		for _, smaller := range n.replacements() {
			before := n.parts
			n.parts = smaller
			if differs, _ := b.differs(m, passes...); differs { // One that is no longer valid does not differ.
				shrunk = true
				break
			}
			n.parts = before
		}
		for _, child := range n.children() {
			shrunk = visit(child) || shrunk
		}
		return shrunk
	}
	whole := glue()
	for _, f := range slices.Backward(m.functions) {
		whole.parts = append(whole.parts, f.body)
	}
	for shrunk := true; shrunk; {
		shrunk = visit(whole)
	}
}

// children looks through glue.
func (n *node) children() (nodes []*node) {
	for _, part := range n.parts {
		if child, ok := part.(*node); ok && child.kind == glued {
			nodes = append(nodes, child.children()...)
		} else if ok {
			nodes = append(nodes, child)
		}
	}
	return nodes
}

// replacements returns shorter code that might stand for n's.
func (n *node) replacements() (list [][]any) {
	candidates := []*node{code(0)}
	if n.kind != 0 && n.kind != glued {
		candidates = []*node{code(n.kind, constant(n.kind, 0, 0)), code(n.kind, number(0), ins(loadOf[n.kind], 0, 8))}
	}
	size := len(n.appendTo(nil, true))
	for _, other := range append(candidates, n.children()...) {
		if other.kind == n.kind && len(other.appendTo(nil, true)) < size {
			list = append(list, other.parts)
		}
	}
	return list
}
