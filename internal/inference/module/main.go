//go:build wasip1

// Module is the function that --model stands for. The package shipped has it ready built.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"

	"capline/internal/inference"
)

var (
	model *inference.Model
	// refusal is why there is no model.
	refusal error
	// input has room for a document's length and as much of it as matters. With each, a call has just one.
	input [4 + inference.MostBytes + 1]byte
)

func init() {
	params, err := io.ReadAll(os.Stdin)
	check(err)
	model, refusal = inference.Open(inference.OpenHost(), params)
	runtime.GC() // Or every call might begin just before one.
	if refusal == nil {
		model.Warm()
	}
}

func main() {}

//go:wasmexport describe
func describe() {
	if refusal != nil {
		check(json.NewEncoder(os.Stdout).Encode(map[string]any{"abi": 2, "refusal": refusal.Error()}))
	} else {
		check(model.Describe(os.Stdout))
	}
}

//go:wasmexport run
func run() {
	check(refusal)
	size, _ := io.ReadFull(os.Stdin, input[:]) // It ends early but for a long document.
	check(model.Run(os.Stdout, input[4:size]))
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "model:", err)
		os.Exit(1)
	}
}
