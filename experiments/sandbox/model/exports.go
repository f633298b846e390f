//go:build wasip1

package main

import (
	"fmt"
	"os"
)

//go:wasmexport describe
func describe() { fmt.Println(`{"abi": 2}`) }

//go:wasmexport run
func run() {
	os.Args = []string{"model", "run"}
	main()
}
