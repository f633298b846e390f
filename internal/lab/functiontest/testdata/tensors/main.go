// Tensors is a reactor whose label is layer.Run of its parameters and the document, with the weights at the end of its
// data. "view A B C D" instead gives the host those numbers as rows, and "endless" asks for minutes in one operation.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"unsafe"

	"capline/guest/tensor"
	"capline/internal/lab/functiontest/layer"
)

//go:wasmimport capline_tensor_1 rotate
func rotate(x unsafe.Pointer, headSize uint32, turns uint64)

var (
	host      = tensor.Open()
	base      = host.DataSize() - layer.DataBytes
	params, _ = io.ReadAll(os.Stdin)
)

func main() {}

//go:wasmexport describe
func describe() { fmt.Print(`{"abi": 2, "each": true}`) }

//go:wasmexport run
func run() {
	input, _ := io.ReadAll(os.Stdin)
	for len(input) > 0 {
		end := 4 + binary.LittleEndian.Uint32(input)
		doc, view := input[4:end], new([4]uint32)
		input = input[end:]
		if _, err := fmt.Sscanf(string(doc), "view %d %d %d %d", &view[0], &view[1], &view[2], &view[3]); err == nil {
			rotate(unsafe.Pointer(view), 2, 0)
		} else if string(doc) == "endless" {
			x := tensor.Dense(make([]float32, 4<<20), 4<<20, 1)
			keys := x.Slice(0, tensor.MaxTokens)
			host.Attend(tensor.Dense(make([]float32, x.Count), x.Count, 1), x, keys, keys, tensor.Attention{HeadSize: 1})
		}
		fmt.Println(layer.Run(host, base, slices.Concat(params, doc[:min(len(doc), 1024)])))
	}
}
