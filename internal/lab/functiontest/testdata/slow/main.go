// Slow is a reactor that declares each, and takes as long as a document asks. A document is a number of rounds and a seed.
// Its label is the state of a linear congruential generator after those rounds, which can be checked without running them.
package main

import (
	"fmt"
	"io"
	"os"
)

func main() {}

//go:wasmexport describe
func describe() { fmt.Println(`{"abi": 2, "each": true}`) }

//go:wasmexport run
func run() {
	var rounds, state uint64
	input, _ := io.ReadAll(os.Stdin)
	_, _ = fmt.Sscan(string(input[4:]), &rounds, &state)
	for range rounds {
		state = state*6364136223846793005 + 1
	}
	fmt.Printf("x%x\n", state)
}
