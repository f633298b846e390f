// Command whole is a function whose label depends on its document's text and on those of all the others in its group, in any order.
package main

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"strconv"
)

func main() {
	if os.Args[len(os.Args)-1] == "describe" {
		_, _ = os.Stdout.WriteString(`{"abi": 1, "result_bytes": 32, "extracted": false}` + "\n")
		return
	}
	var sums []uint32
	var all uint32
	for input, _ := io.ReadAll(os.Stdin); len(input) > 0; {
		end := 4 + binary.LittleEndian.Uint32(input)
		sum := crc32.ChecksumIEEE(input[4:end])
		sums, all, input = append(sums, sum), all+sum, input[end:]
	}
	for _, sum := range sums {
		_, _ = os.Stdout.WriteString("x" + strconv.FormatUint(uint64(sum)<<32|uint64(all), 16) + " of " + strconv.Itoa(len(sums)) + "\n")
	}
}
