package function

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

func TestSummariesThatAreFarTooLongAreNotAllKept(t *testing.T) {
	kept := 0
	p := moduleProgram{spec: spec.Spec{Format: spec.OneByOne, Module: spec.Hash{1}, ResultBytes: 8, SummaryBytes: 64}, description: description{Each: true, Combine: true}}
	p.call = func(_ context.Context, _ ident.Job, _ time.Duration, operation sandbox.Operation, items [][]byte) ([]byte, error) {
		if operation != sandbox.Combine {
			return append([]byte("ok\n"), items[0]...), nil
		}
		size, count := 0, 0
		for _, summary := range items {
			size, count = size+len(summary), count+must(strconv.Atoi(strings.TrimSpace(string(summary))))
		}
		kept = max(kept, size)
		return []byte(strconv.Itoa(count)), nil
	}
	result := must(p.Run(t.Context(), slices.Repeat(group("1"+strings.Repeat(" ", 900_000)), 30)))
	if summary := must(decodeResult(p.spec, result)).summary; kept > 9<<20 || string(summary) != "30" || Faulty(p.spec, result) {
		t.Errorf("it kept %d bytes at once, and the summary is %q", kept, summary)
	}
}

func TestPiecesAreAssembledWithOneCopy(t *testing.T) {
	p := moduleProgram{spec: spec.Spec{Format: spec.OneByOne, Module: spec.Hash{1}, ResultBytes: spec.MaxResultBytes, Large: true, Varies: true, Unsummed: true}}
	var pieces [][]byte
	for i := range 30 {
		pieces = append(pieces, appendField([]byte{0}, bytes.Repeat([]byte{'A' + byte(i)}, 1_000_000)))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := must(p.Assemble(t.Context(), pieces))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(len(result))*3/2 {
		t.Errorf("a result of %d bytes took %d", len(result), after.TotalAlloc-before.TotalAlloc)
	}
}

func TestAResultsSizeIsThatOfItsEncoding(t *testing.T) {
	var r moduleResult
	for i := range 140 {
		line := entry{line: strings.Repeat("a", i*i)}
		r.entries, r.summary = append(r.entries, line, entry{failure: exchange.Crashed}, line), make([]byte, i)
		if encoded := r.appendTo(nil); r.size() != len(encoded) {
			t.Fatalf("the size is %d, and the encoding has %d bytes", r.size(), len(encoded))
		}
	}
}
