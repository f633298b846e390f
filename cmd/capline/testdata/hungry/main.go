// Command hungry is a function that returns records, and needs 100 MiB for a document that says "feast".
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
)

var meal []byte

func main() {
	if os.Args[len(os.Args)-1] == "describe" {
		fmt.Println(`{"abi": 1, "fields": ["length", "note"], "result_bytes": 64}`)
		return
	}
	input, _ := io.ReadAll(os.Stdin)
	for len(input) > 0 {
		end := 4 + binary.LittleEndian.Uint32(input)
		doc := input[4:end]
		if input = input[end:]; bytes.Contains(doc, []byte("feast")) {
			meal = make([]byte, 100<<20)
		}
		fmt.Printf("[\"read\", %d, \"=1+1\"]\n", len(doc))
	}
}
