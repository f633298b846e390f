// Package embedder makes a small, quick module whose records are as large as an embedding's or a whole text's.
package embedder

import (
	_ "embed"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/proto/spec"
)

//go:generate wat2wasm embed.wat
//go:embed embed.wasm
var code []byte

//go:generate sh -c "sed 's/;; with data: //' embed.wat | wat2wasm - -o embed_data.wasm"
//go:embed embed_data.wasm
var codeWithData []byte

// Traits are what a module does besides.
type Traits struct {
	// Each declares that its documents stand alone, and ReadsData has its vectors depend on the job's data.
	Each, ReadsData bool
}

// Module returns one whose field "embedding" has from low to high bytes for each document, log-uniformly, and rounded down to three numbers.
func Module(low, high float64) []byte { return ModuleWith(low, high, Traits{}) }

// ModuleWith is Module with some traits.
func ModuleWith(low, high float64, traits Traits) []byte {
	const sizes, tripleBytes, lineBytes = 256, 12, 16
	var data []byte
	var triples int
	for i := range sizes {
		triples = max(1, min(int(low*math.Pow(high/low, (float64(i)+0.5)/sizes)), spec.MaxResultBytes-lineBytes)/tripleBytes)
		data = binary.LittleEndian.AppendUint32(data, uint32(3*triples))
	}
	data = fmt.Appendf(data, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/%-16s", "[\"?\",\"\"]\n")
	description := fmt.Sprintf(`{"abi": 2, "fields": ["embedding"], "vectors": ["embedding"], "result_bytes": %d, "varies": %t, "each": %t}`,
		triples*tripleBytes+lineBytes, low != high, traits.Each)
	data = append(binary.LittleEndian.AppendUint32(data, uint32(len(description))), description...)
	module := code
	if traits.ReadsData {
		module = codeWithData
	}
	const dataSection, oneSegmentAt1024 = 11, "\x01\x00\x41\x80\x08\x0b"
	return codec.AppendBytes(append(slices.Clip(module), dataSection), codec.AppendBytes([]byte(oneSegmentAt1024), data))
}
