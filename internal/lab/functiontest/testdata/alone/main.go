// Alone is a reactor that declares each, and tells if it ever sees a second document: its label counts those that it has
// seen, and its field repeats the document. Its summary counts documents. It crashes on "panic", and needs 100 MiB for "a feast".
package main

import (
	"encoding/binary"
	"io"
	"os"
	"strconv"
)

var (
	seen int
	meal []byte
)

func main() {}

func say(line string) { _, _ = os.Stdout.WriteString(line + "\n") }

func items() (all []string) {
	for input, _ := io.ReadAll(os.Stdin); len(input) > 0; {
		end := 4 + binary.LittleEndian.Uint32(input)
		all, input = append(all, string(input[4:end])), input[end:]
	}
	return all
}

//go:wasmexport describe
func describe() {
	say(`{"abi": 2, "each": true, "bytes": true, "combine": true, "summarize": true, "fields": ["text"], "result_bytes": 5200, "summary_bytes": 8}`)
}

//go:wasmexport run
func run() {
	for _, doc := range items() {
		if seen++; doc == "panic" {
			panic(doc)
		} else if doc == "a feast" {
			meal = make([]byte, 100<<20)
		}
		say(`["` + strconv.Itoa(seen) + `",` + strconv.Quote(doc) + "]")
	}
	say(strconv.Itoa(seen))
}

//go:wasmexport summarize
func summarize() { say(strconv.Itoa(len(items()))) }

//go:wasmexport combine
func combine() {
	sum := 0
	for _, summary := range items() {
		count, _ := strconv.Atoi(summary[:len(summary)-1])
		sum += count
	}
	say(strconv.Itoa(sum))
}
