// Command each is a function whose label depends on every byte of its document and of its parameters, and on nothing else.
package main

import (
	"hash/crc32"
	"io"
	"os"
	"strconv"
)

var params, _ = io.ReadAll(os.Stdin)

//go:wasmexport describe
func describe() {
	_, _ = os.Stdout.WriteString(`{"abi": 2, "each": true, "params": true, "result_bytes": 32, "extracted": false}` + "\n")
}

//go:wasmexport run
func run() {
	input, _ := io.ReadAll(os.Stdin)
	_, _ = os.Stdout.WriteString("x" + strconv.FormatUint(uint64(crc32.Update(crc32.ChecksumIEEE(params), crc32.IEEETable, input)), 16) + "\n")
}

func main() {}
