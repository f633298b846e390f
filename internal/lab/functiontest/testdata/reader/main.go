// Reader is a reactor with data. A document's label is the document and the data's CRC-32, after "write" has added 1 to
// a byte in each page. Data that starts with "scribble" has that done as the module starts, and "askew" is read to a wrong address.
package main

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"strconv"
	"unsafe"
)

//go:wasmimport capline data_size
func dataSize() uint32

//go:wasmimport capline read_data
func readData(to unsafe.Pointer)

var data []byte

func init() {
	const page = 65536
	room := make([]byte, dataSize()+page)
	data = room[-uintptr(unsafe.Pointer(&room[0]))%page:][:dataSize()]
	readData(unsafe.Pointer(&data[0]))
	if bytes.HasPrefix(data, []byte("scribble")) {
		write()
	} else if bytes.HasPrefix(data, []byte("askew")) {
		readData(unsafe.Pointer(&data[1]))
	}
}

func write() {
	for at := 0; at < len(data); at += 4096 {
		data[at]++
	}
}

func main() {}

//go:wasmexport describe
func describe() { _, _ = os.Stdout.WriteString(`{"abi": 2}`) }

//go:wasmexport run
func run() {
	input, _ := io.ReadAll(os.Stdin)
	for len(input) > 0 {
		end := 4 + binary.LittleEndian.Uint32(input)
		doc := string(input[4:end])
		if input = input[end:]; doc == "write" {
			write()
		}
		_, _ = os.Stdout.WriteString(doc[:min(len(doc), 20)] + " " + strconv.Itoa(int(crc32.ChecksumIEEE(data))) + "\n")
	}
}
