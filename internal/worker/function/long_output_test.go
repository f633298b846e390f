package function

import (
	"bytes"
	"context"
	"runtime"
	"strconv"
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// unpacker prints for each document a line of as many bytes as that names, in a sandbox that has room for so many.
func unpacker(vectors []string, printed *int) moduleProgram {
	d := description{Layout: resultfmt.Layout{Fields: []string{"text", "numbers"}, Vectors: vectors}, ResultBytes: spec.MaxResultBytes, Varies: true}
	call := func(_ context.Context, _ ident.Job, _ time.Duration, operation sandbox.Operation, items [][]byte) ([]byte, error) {
		const start, end = `["ok","`, `",null]` + "\n"
		var sizes []int
		total := 0
		for _, item := range items {
			sizes = append(sizes, must(strconv.Atoi(string(item))))
			total += sizes[len(sizes)-1] + 1
		}
		if *printed = max(*printed, min(total, operation.MostOutput())); total > operation.MostOutput() {
			return nil, ErrOutputTooLarge
		}
		output, at := bytes.Repeat([]byte("a"), total), 0
		for _, size := range sizes {
			copy(output[at:], start)
			at += size + 1
			copy(output[at-len(end):], end)
		}
		return output, nil
	}
	return moduleProgram{spec: d.newSpec(spec.Spec{Module: spec.Hash{1}}).ForGroupsOf(5), description: d, call: call}
}

// It is not parallel, since it counts all that the process allocates.
func TestAnOverlongLineTakesNoMoreMemoryThanIsSetAside(t *testing.T) {
	for _, vectors := range [][]string{nil, {"numbers"}} {
		for _, length := range []string{"10000000", "80000000"} {
			var printed int
			var before, after runtime.MemStats
			p := unpacker(vectors, &printed)
			runtime.ReadMemStats(&before)
			got := brief(sentRecords(t, p, group("100", length, "101", "102", "103")))
			runtime.ReadMemStats(&after)
			// The sandbox has its own copy of what it prints.
			if took := int64(printed) + int64(after.TotalAlloc-before.TotalAlloc); got != "ok? ! ok? ok? ok?" || took > p.spec.LeastResultMemory(5) {
				t.Errorf("with the vectors %q, a line of %s bytes gives %s, and takes %d bytes of %d", vectors, length, got, took, p.spec.LeastResultMemory(5))
			}
		}
	}
}

func TestEveryGroupMayPrintAllThatItsResultHolds(t *testing.T) {
	p := unpacker(nil, new(int))
	for docs := 2; docs <= spec.MaxGroupDocs; docs++ {
		want := min(docs*(spec.MaxResultBytes+1)+p.spec.ResultSize(docs), sandbox.RunLongest.MostOutput())
		if got := p.runFor(make([][]byte, docs)).MostOutput(); got < want {
			t.Fatalf("%d documents may print %d bytes, and their lines and summary can have %d", docs, got, want)
		}
	}
	earlier := unpacker([]string{"numbers"}, new(int))
	if earlier.spec.Format = spec.Matched; p.spec.Format != spec.Matched || earlier.runFor(make([][]byte, 2)).MostOutput() != 96<<20 {
		t.Error("a job without vectors is kept from earlier workers, or an earlier one with vectors may print less than it could")
	}
}
