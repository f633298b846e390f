// Command kin is a function whose label says how many documents it saw together.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strings"
)

func main() {
	if os.Args[len(os.Args)-1] == "describe" {
		fmt.Println(`{"abi": 1, "result_bytes": 16}`)
		return
	}
	documents := 0
	for input, _ := io.ReadAll(os.Stdin); len(input) > 0; documents++ {
		input = input[4+binary.LittleEndian.Uint32(input):]
	}
	fmt.Print(strings.Repeat(fmt.Sprintf("one of %d\n", documents), documents))
}
