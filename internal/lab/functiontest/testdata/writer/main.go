// Writer is a reactor that takes a step of a one-layer decoder for each of a document's first bytes, and fetches after
// each. Its label is a checksum of all that it fetched, and of the rest of the document, which it reads only then.
//
// It begins with the whole workspace, so whatever another call left there shows. After its steps, a document that begins
// with "misuse" breaks a rule, with "spin" never returns, and with "endless" asks for hours in one operation.
// The parameters "huge" reserve 1 GiB.
package main

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"unsafe"

	"capline/guest/tensor"
	"capline/guest/workspace"
)

const width, mostSteps, spare = 512, 32, 1 << 20

var (
	host        = &workspace.Host{Imports: workspace.Open()}
	all         = workspace.Dense(0, 3, width)
	state, next = all.Slice(0, 1), all.Slice(1, 2)
	numbers     = make([]float32, 3*width)
	sum         = crc32.NewIEEE()
	position    int
)

func init() {
	shape := workspace.Shape{Floats: 3*width + 2*spare, Caches: 1, Tokens: 2 + mostSteps, Width: width, HeadSize: 64}
	if params, _ := io.ReadAll(os.Stdin); string(params) == "huge" {
		shape.Floats = 1 << 28
	}
	host.Reserve(shape)
	step(1)
	step(2)
	host.Copy(all.Slice(2, 3), next) // Nothing fetches this as it starts.
}

func fetch(rows workspace.Rows) {
	host.Fetch(numbers, rows)
	sum.Write(unsafe.Slice((*byte)(unsafe.Pointer(&numbers[0])), 4*rows.Count*rows.Width))
}

func step(token byte) {
	id := next.Columns(0, 1)
	host.WriteIDs(id, []uint32{uint32(token)})
	host.Lookup(state, id, tensor.Table{Rows: 256, Bits: 32})
	host.Linear(next, state, tensor.Matrix{Bits: 8, Group: width, Rotation: 64}, tensor.Tanh)
	host.Store(0, position, next, state)
	position++
	host.Recall(state, next, workspace.Recalling{Keys: position, Scale: 0.125, Causal: true})
	fetch(state)
}

func main() {}

//go:wasmexport describe
func describe() { fmt.Print(`{"abi": 2, "each": true, "params": true}`) }

//go:wasmexport run
func run() {
	start := make([]byte, 4+mostSteps)
	n, _ := io.ReadFull(os.Stdin, start)
	doc := start[4:n]
	fetch(all)
	for _, token := range doc {
		step(token)
	}
	host.Add(all.Slice(2, 3), state)
	fetch(all)
	switch {
	case bytes.HasPrefix(doc, []byte("misuse")):
		host.Recall(state, next, workspace.Recalling{Keys: position + 1})
	case bytes.HasPrefix(doc, []byte("spin")):
		for {
		}
	case bytes.HasPrefix(doc, []byte("endless")):
		x := workspace.Dense(3*width, spare, 1)
		for range 100 {
			host.Attend(workspace.Dense(3*width+spare, spare, 1), x, x.Slice(0, tensor.MaxTokens), x.Slice(0, tensor.MaxTokens), tensor.Attention{HeadSize: 1})
		}
		fetch(state)
	}
	_, _ = io.Copy(sum, os.Stdin)
	fmt.Printf("%08x\n", sum.Sum32())
}
