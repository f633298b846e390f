// Model is a reactor that fills 235 MB as it starts. A call adds 1 to a byte in each page of as many MB as its input
// has bytes, and prints the sum of a byte from every page.
package main

import (
	"io"
	"os"
	"strconv"
)

var weights = make([]byte, 235e6)

func init() {
	for at := 0; at < len(weights); at += 4096 {
		weights[at] = 1
	}
}

func main() {}

//go:wasmexport describe
func describe() { _, _ = os.Stdout.WriteString(`{"abi": 2}`) }

//go:wasmexport run
func run() {
	input, _ := io.ReadAll(os.Stdin)
	sum := 0
	for at := 0; at < len(weights); at += 4096 {
		if at < len(input)*1e6 {
			weights[at]++
		}
		sum += int(weights[at])
	}
	_, _ = os.Stdout.WriteString(strconv.Itoa(sum) + "\n")
}
