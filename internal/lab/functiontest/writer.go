package functiontest

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
)

// Writer is the package of a reactor that generates on a workspace, a step for each of a document's first bytes.
const Writer = "capline/internal/lab/functiontest/testdata/writer"

// WriterData makes a file of weights for it.
func WriterData(t testing.TB) (path string, size int64) {
	weights, random := make([]float32, 1<<17), rand.New(rand.NewPCG(1, 2))
	for i := range weights {
		weights[i] = (random.Float32() - 0.5) / 16
	}
	path = filepath.Join(t.TempDir(), "weights")
	must.Get(0, os.WriteFile(path, must.Get(binary.Append(nil, binary.LittleEndian, weights)), 0o600))
	return path, 4 * int64(len(weights))
}
