package function

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// around lists the sizes on both sides of each at which a length takes another byte, up to most.
func around(most int) []int {
	sizes := []int{1, 2, 126, 127, 128, 129, 254, 255, 256, 16382, 16383, 16384, 16385}
	return append(slices.DeleteFunc(sizes, func(size int) bool { return size >= most }), most)
}

func TestNumberSizeIsTheEncoders(t *testing.T) {
	for _, n := range append(around(spec.MaxRecords), 0, 1<<21-1, 1<<21) {
		if want := len(binary.AppendUvarint(nil, uint64(n))); spec.NumberSize(n) != want {
			t.Errorf("%d takes %d bytes, not %d", n, want, spec.NumberSize(n))
		}
	}
}

func TestTheRecordsThatAResultHasRoomForFitInIt(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("x", spec.MaxResultBytes)
	// encoded is the length of so many different lines, beside a summary.
	encoded := func(s spec.Spec, docs int) int {
		line := moduleResult{entries: []entry{{line: text[:s.ResultBytes]}}, summary: []byte(text[:s.SummaryBytes])}
		none := moduleResult{entries: line.entries[:0], summary: line.summary}
		each := len(line.appendTo(nil)) - len(none.appendTo(nil))
		if line.size() != len(line.appendTo(nil)) {
			t.Fatalf("under %+v a result's size is not its length", s)
		}
		return none.size() - 1 + len(binary.AppendUvarint(nil, uint64(docs))) + docs*each
	}
	sizes := append(around(spec.MaxResultBytes), 895_000)
	for size := 32_000; size < 70_000; size += 1000 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		for _, summary := range append(around(spec.MaxSummaryBytes), 0) {
			s := description{Layout: resultfmt.Layout{Fields: []string{"text"}}, Combine: summary > 0, ResultBytes: uint32(size), SummaryBytes: uint32(summary)}.newSpec(spec.Spec{Module: spec.Hash{1}})
			room := s.RoomForRecords()
			for _, docs := range []int{1, min(room, 127), min(room, 128), room} {
				if length := encoded(s, docs); length > s.ResultSize(docs) {
					t.Errorf("%d lines of %d bytes and a summary of %d take %d bytes of %d", docs, size, summary, length, s.ResultSize(docs))
				}
			}
		}
	}
}

// histogram labels each document with its text, and its summary always has all of the declared bytes.
func histogram(each bool, line, summary int) moduleProgram {
	d := description{Each: each, Combine: true, Summarize: true, ResultBytes: uint32(line), SummaryBytes: uint32(summary)}
	call := func(_ context.Context, _ ident.Job, _ time.Duration, operation sandbox.Operation, items [][]byte) (output []byte, _ error) {
		if operation == sandbox.Run {
			output = append(bytes.Join(items, []byte("\n")), '\n')
		}
		return append(output, strings.Repeat("0", summary)...), nil
	}
	return moduleProgram{spec: d.newSpec(spec.Spec{Module: spec.Hash{1}}), description: d, call: call}
}

func numbered(docs, size int) (family [][]byte) {
	for i := range docs {
		family = append(family, fmt.Appendf(nil, "%0*d", size, i))
	}
	return family
}

// Each further document takes a byte, so as many sizes as a line has bytes fill the result in every way.
func TestAFamilyThatFillsItsResultKeepsEveryRowThatFits(t *testing.T) {
	t.Parallel()
	for _, line := range []int{20, 127, 128} {
		for _, summary := range []int{127, 128, 256, spec.MaxSummaryBytes} {
			for _, each := range []bool{true, false} {
				p := histogram(each, line, summary)
				least := (spec.MaxResult-summary)/(line+2) + 1
				family := numbered(least+line+3, line)
				for docs := least; docs <= len(family); docs++ {
					result := must(decodeResult(p.spec, must(p.Run(t.Context(), family[:docs]))))
					kept := slices.IndexFunc(result.entries, func(e entry) bool { return e.failure == exchange.ResultTooLarge })
					result.entries[kept] = entry{line: string(family[kept])}
					if kept == 0 || len(result.summary) != summary || result.size() <= spec.MaxResult {
						t.Fatalf("with each %t, %d lines of %d bytes and a summary of %d give %d rows", each, docs, line, summary, kept)
					}
				}
			}
		}
	}
}

// The digest is by the code of release 525c1981, whose half-checked tasks new workers must match.
func TestEarlierFormatsKeepTheirFullResults(t *testing.T) {
	t.Parallel()
	digest := sha256.New()
	for format := spec.Current; format < spec.Fitted; format++ {
		p := histogram(true, 20, 256)
		p.spec.Format, p.spec.Needs = format, 0
		for docs := 780; docs < 805; docs++ {
			digest.Write(must(p.Run(t.Context(), numbered(docs, 20))))
		}
	}
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != "6d3ad49c58fbd0aa" {
		t.Errorf("the digest is %s", got)
	}
}

func TestOnlyAJobWhoseResultsWouldDifferIsKeptFromEarlierWorkers(t *testing.T) {
	for _, c := range []struct {
		line, summary int
		want          spec.Format
	}{{20, 127, spec.MatchedOneByOne}, {4, 256, spec.MatchedOneByOne}, {0, 0, spec.MatchedOneByOne}, {20, 128, spec.FittedOneByOne}, {20, 0, spec.FittedOneByOne}} {
		s := histogram(true, c.line, c.summary).spec
		earlier := s
		earlier.Format, earlier.Needs = spec.MatchedOneByOne, 0
		if s.Format != c.want || (s.Needs == spec.Fits) != (c.want == spec.FittedOneByOne) || s.Validate() != nil || s.AsAsked() != earlier.AsAsked() {
			t.Errorf("%+v gives %#v", c, s)
		}
		if room := s.RoomForRecords(); s.ForGroupsOf(room) != earlier || s.ForGroupsOf(min(room+1, spec.MaxGroupDocs)) != s {
			t.Errorf("%+v is misjudged for groups of about %d", c, room)
		}
		if s.Needs = 0; (s.Validate() != nil) != (c.want == spec.FittedOneByOne) {
			t.Errorf("format %d is misjudged without its ability", s.Format)
		}
	}
}
