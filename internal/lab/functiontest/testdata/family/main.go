// Family is a reactor that must see a family whole. A document's first word names its family, and its label counts the
// members that came with it. Its fields are the parameters and the document. Its summary counts documents.
//
// A document with "BIG" holds 20 MiB. Unless the parameters have "mended", one with "BOOM" crashes, one with "MUTE" gets
// no line, and one with "TWICE" two. With "plain" there are no fields.
package main

import (
	"encoding/binary"
	"io"
	"os"
	"strconv"
	"strings"
)

var (
	given, _ = io.ReadAll(os.Stdin)
	params   = string(given)
	held     [][]byte
	has      = strings.Contains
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
	fields := `["params", "text"]`
	if has(params, "plain") {
		fields = "[]"
	}
	say(`{"abi": 2, "params": true, "combine": true, "summarize": true, "result_bytes": 250, "summary_bytes": 64, "fields": ` + fields + "}")
}

func firstWord(text string) string { return strings.Split(text, " ")[0] }

//go:wasmexport run
func run() {
	docs, members := items(), map[string]int{}
	for _, doc := range docs {
		if members[firstWord(doc)]++; has(doc, "BIG") {
			held = append(held, make([]byte, 20<<20))
		}
	}
	for _, doc := range docs {
		line := "of-" + strconv.Itoa(members[firstWord(doc)])
		if !has(params, "plain") {
			line = `["` + line + `",` + strconv.Quote(params) + "," + strconv.Quote(doc) + "]"
		}
		switch {
		case has(params, "mended"):
		case has(doc, "BOOM"):
			panic("boom")
		case has(doc, "MUTE"):
			continue
		case has(doc, "TWICE"):
			say(line)
		}
		say(line)
	}
	say(strconv.Itoa(len(docs)) + " documents")
}

//go:wasmexport summarize
func summarize() { say(strconv.Itoa(len(items())) + " documents") }

//go:wasmexport combine
func combine() {
	sum := 0
	for _, summary := range items() {
		count, _ := strconv.Atoi(firstWord(summary))
		sum += count
	}
	say(strconv.Itoa(sum) + " documents")
}
