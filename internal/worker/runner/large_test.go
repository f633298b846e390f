package runner

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/drill/embedder"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/saved"
)

// runEmbedder has a bench make a group's records, of from low to high bytes, piece by piece.
func (b *bench) runEmbedder(t *testing.T, documents int, low, high float64) {
	b.wasm = embedder.Module(low, high)
	asked := function.ModuleSpec(b.wasm)
	asked.ResultBytes = spec.MaxResultBytes
	terms, _, err := b.config.Loader.LoadNew(t.Context(), asked, b.wasm, function.DataFile{}, nil)
	must.Get(0, err)
	terms.Format = spec.OneByOne
	program := must.Get(b.config.Loader.Load(t.Context(), terms, nil))
	var docs [][]byte
	for i := range documents {
		docs = append(docs, fmt.Append(nil, i))
	}
	s := newSample(1).with(docs)
	s.function = terms
	b.give(s).check(t, program)
}

func TestAMachineKeepsNoMorePiecesThanAResultHolds(t *testing.T) {
	t.Parallel()
	var made atomic.Int64
	m := newBench(t.Context(), Config{Cores: 2, Piece: func(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
		made.Add(1)
		run()
	}})
	if m.runEmbedder(t, 90, 1<<20, 1<<20); made.Load() > mostMade>>20+3 {
		t.Errorf("it kept %d pieces of 1 MiB", made.Load())
	}
	m.checkAllIsFree(t)
}

func TestSavedRecordsThatVaryAreNotPaddedToTheLongest(t *testing.T) {
	t.Parallel()
	folder := saved.Folder(t.TempDir())
	m := newBench(t.Context(), Config{Cores: 1, Saved: folder})
	m.loop.Haste = 40 // Every piece is then worth a write.
	m.runEmbedder(t, 4, 100, 1000)
	var size int64
	for _, file := range filesIn(folder) {
		size += must.Get(os.Stat(file)).Size()
	}
	if len(filesIn(folder)) != 5 || size > 20_000 {
		t.Errorf("%d files take %d bytes", len(filesIn(folder)), size)
	}
}
