// Package shipped has the module that --model stands for, ready built, so that users need no compiler.
//
// Build it again after any change to the packages that it is made from. .ci/run checks that it is what they build to.
package shipped

//go:generate go run ./build

import (
	"bytes"
	_ "embed"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"capline/internal/base/must"
	"capline/internal/inference/header"
)

//go:embed module.wasm.zst
var compressed []byte

// Module returns the WASI module, whose data is a converted model.
func Module() []byte {
	reader := must.Get(zstd.NewReader(bytes.NewReader(compressed)))
	defer reader.Close()
	return must.Get(io.ReadAll(reader))
}

// Former has the SHA-256 of each earlier release's module. Add a release's when the module next changes.
var Former = []string{
	"304320031fd38ea129f80f3fee67628e7d00a90155f8c8f3c5c255ee5774fe5f", // c84e5ac0
	"da265287e49a1b1b762beacdb31bc2b4e39255496f61ee095cbdc676fa180571", // 525c1981
}

// Limits are those under which a model can read its longest document.
type Limits struct{ MemoryMiB, Seconds uint32 }

// LimitsOf refuses a file that is no converted model.
func LimitsOf(path string) (limits Limits, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return limits, err
	} else if !info.Mode().IsRegular() {
		return limits, header.ErrNotAModel
	}
	file, err := os.Open(path)
	if err != nil {
		return limits, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	err = header.Read(file, info.Size(), &limits)
	return limits, err
}
