package runner

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/drill/embedder"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/saved"
)

// runEmbedder has a bench make a group's records, piece by piece, and the ledger take them.
func (b *bench) runEmbedder(t *testing.T, documents int, low, high float64) {
	s, program := b.embedding(t, documents, low, high)
	h := b.give(s)
	h.check(t, program)
	b.loop.Change(func() { b.Close(&h.Task) })
}

// embedding returns a group whose records have from low to high bytes.
func (b *bench) embedding(t *testing.T, documents int, low, high float64) (sample, function.Program) {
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
	return s, program
}

func TestATaskIsGivenBackOnlyIfItsResultOutgrowsTheMachine(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		varies bool
		bytes  float64
		want   exchange.Failure
	}{{true, 1000, exchange.NoFailure}, {true, 1 << 20, exchange.NoRoom}, {false, 1000, exchange.NoRoom}} {
		m := newBench(t.Context(), Config{Cores: 1})
		s, _ := m.embedding(t, 8, c.bytes-100, c.bytes)
		s.function.Varies, m.config.Memory = c.varies, s.function.ModuleMemory()+8<<20
		h := m.give(s)
		if <-h.ended; h.report.Failure != c.want {
			t.Errorf("%+v: the failure is %d", c, h.report.Failure)
		}
		m.loop.Change(func() { m.Close(&h.Task) })
		m.checkAllIsFree(t)
	}
}

func TestAResultTakesMemoryUntilTheLedgerHasIt(t *testing.T) {
	t.Parallel()
	m := newBench(t.Context(), Config{Cores: 1})
	s, program := m.embedding(t, 3, 1<<20-100, 1<<20)
	m.config.Memory = s.function.ModuleMemory() + 8<<20
	first := m.give(s)
	<-first.ended
	second := m.give(s)
	m.loop.Change(func() {
		if m.Queued() != 1 {
			t.Error("a task started in the memory of a result that had not left")
		}
		m.Close(&first.Task)
	})
	second.check(t, program)
}

func TestAMachineKeepsNoMorePiecesThanAResultHolds(t *testing.T) {
	t.Parallel()
	var made atomic.Int64
	m := newBench(t.Context(), Config{Cores: 2, Piece: func(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
		made.Add(1)
		run()
	}})
	if m.runEmbedder(t, 90, 1<<20, 1<<20); made.Load() > (spec.MaxRecords+spec.MaxGroupDocs*spec.MaxSummaryBytes)>>20+3 {
		t.Errorf("it kept %d pieces of 1 MiB", made.Load())
	}
	m.checkAllIsFree(t)
}

func TestSavedRecordsThatVaryAreNotPaddedToTheLongest(t *testing.T) {
	t.Parallel()
	folder := saved.Folder(t.TempDir())
	m := newBench(t.Context(), Config{Cores: 1, Saved: folder})
	m.loop.Haste = 40 // Every piece is then worth a write.
	s, program := m.embedding(t, 4, 100, 1000)
	m.give(s).check(t, program) // It stays open, since closing it deletes the files.
	var size int64
	for _, file := range filesIn(folder) {
		size += must.Get(os.Stat(file)).Size()
	}
	if len(filesIn(folder)) != 5 || size > 20_000 {
		t.Errorf("%d files take %d bytes", len(filesIn(folder)), size)
	}
}
