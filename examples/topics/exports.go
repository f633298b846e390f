//go:build wasip1

package main

// Built with -buildmode=c-shared, the module starts once: package variables and init functions are the place to load
// a model. Every call of these then begins from the state in which they left it.

//go:wasmexport describe
func describe() { call(2, "describe") }

//go:wasmexport run
func run() { call(2, "run") }

//go:wasmexport summarize
func summarize() { call(2, "summarize") }

//go:wasmexport combine
func combine() { call(2, "combine") }
