package function

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
)

func outcomes(t *testing.T, p moduleProgram, docs [][]byte) (result []byte, labels []string, failures []exchange.Failure) {
	t.Helper()
	result = must(p.Run(t.Context(), docs))
	if len(result) != p.spec.ResultSize(len(docs)) {
		t.Fatalf("a result of %d bytes, want %d", len(result), p.spec.ResultSize(len(docs)))
	}
	for _, record := range must(p.Records(result)) {
		labels, failures = append(labels, record.Label), append(failures, record.Failure)
	}
	if failed := slices.Contains(labels, ""); Faulty(p.spec, result) != failed {
		t.Fatalf("Faulty is %v for %q", !failed, labels)
	}
	return result, labels, failures
}

func TestNoLengthDependsOnAResult(t *testing.T) {
	t.Parallel()
	echo := probe(t, smallMemory)
	for _, p := range []struct {
		Program
		spec spec.Spec
	}{{echo, echo.spec}, {BuiltIn(1), spec.Spec{Format: spec.Current}}} {
		var results [][]byte
		for _, docs := range [][][]byte{group("a", "a"), group("a", "contract"), group(strings.Repeat("b", 255), "panic"), group("", "")} {
			result := must(p.Run(t.Context(), docs))
			if results = append(results, result); len(result) != p.spec.ResultSize(2) {
				t.Errorf("%s: %d bytes for %.20q, want %d", p.spec, len(result), docs, p.spec.ResultSize(2))
			}
		}
		family := must(p.Run(t.Context(), slices.Repeat(group("a"), spec.MaxGroupDocs)))
		for _, inputs := range [][][]byte{results[:1], results[2:3], results, slices.Repeat([][]byte{family}, 8), slices.Repeat([][]byte{family}, 7)} {
			if partial := must(p.Combine(t.Context(), inputs)); len(partial) != p.spec.PartialSize(len(inputs)) || Faulty(p.spec, partial) {
				t.Errorf("%s: %d bytes for %d inputs, want %d", p.spec, len(partial), len(inputs), p.spec.PartialSize(len(inputs)))
			}
		}
	}
}

func TestAFailureCostsOnlyItsDocument(t *testing.T) {
	t.Parallel()
	small := func(s *spec.Spec) { s.ResultBytes = 16 }
	for name, wasm := range map[string][]byte{"command": functiontest.Build(t, functiontest.Probe), "reactor": functiontest.Reactor(t, functiontest.Probe)} {
		p := load(t, wasm, smallMemory, small)
		docs := group("a", "panic SECRET", "hoard", "b", "flood", "print SECRET\nSECRET\n", "SECRET is far too long", "\x1b", "a")
		result, labels, failures := outcomes(t, p, docs)
		want := []exchange.Failure{0, exchange.Crashed, exchange.MemoryLimit, 0, exchange.ResultTooLarge, exchange.BadOutput, exchange.ResultTooLarge, exchange.BadOutput, 0}
		if !slices.Equal(failures, want) || strings.Join(labels, ",") != "a,,,b,,,,,a" || bytes.Contains(result, []byte("SECRET")) {
			t.Errorf("%s: got %q and %v", name, labels, failures)
		}
		if again, _, _ := outcomes(t, p, docs); !bytes.Equal(again, result) {
			t.Errorf("%s: a second run differs", name)
		}
		if got := must(p.Summarize(t.Context(), [][]byte{result})); !maps.Equal(got.Counts, map[string]uint64{"a": 2, "b": 1}) {
			t.Errorf("%s: summed up as %v", name, got)
		}
	}
}

func TestTimeIsNeverAResult(t *testing.T) {
	t.Parallel()
	p := probe(t, smallMemory)
	p.spec.Seconds = 1
	// In the second group, the time passes while the documents run one by one.
	for _, docs := range [][][]byte{group("a", "spin"), group("panic", "spin")} {
		if result, err := p.Run(t.Context(), docs); !errors.Is(err, ErrTimeLimit) || result != nil {
			t.Errorf("%q: %v", docs, err)
		}
	}
	for _, err := range []error{ErrSandbox, ErrNoRoom, ErrTimeLimit, t.Context().Err()} {
		if isOwnFault(err) {
			t.Errorf("%v would be a result", err)
		}
	}
}

func TestASummaryCoversJustTheDocumentsWithRecords(t *testing.T) {
	t.Parallel()
	example := load(t, functiontest.Example(t), func(s *spec.Spec) { s.ResultBytes = 30 })
	result, labels, _ := outcomes(t, example, group("tax", "Subject: this one's record is too long", "court of law"))
	none, _, _ := outcomes(t, example, group("Subject: this one's record is too long"))
	got := must(example.Summarize(t.Context(), [][]byte{result, none}))
	if strings.Join(labels, ",") != "finance,,legal" || got.Text != "finance 1 documents, 1 words\nlegal 1 documents, 3 words\n" {
		t.Errorf("got %q and %q", labels, got.Text)
	}
}

func TestAFamilyPastTheLargestResultLosesOnlyWhatDoesNotFit(t *testing.T) {
	t.Parallel()
	var docs [][]byte
	for i := range 70 {
		docs = append(docs, fmt.Appendf(nil, "%0255d", i))
	}
	_, labels, failures := outcomes(t, probe(t, smallMemory), append(docs, docs[0], docs[69]))
	if first := slices.Index(labels, ""); first != 63 || failures[first] != exchange.ResultTooLarge || labels[70] != labels[0] || labels[71] != "" {
		t.Errorf("got %v", failures)
	}
}

func TestACombineThatDoesNotFitIsLeftToTheCustomer(t *testing.T) {
	t.Parallel()
	echo := probe(t, smallMemory)
	partial := must(echo.Combine(t.Context(), [][]byte{must(echo.Run(t.Context(), group(strings.Repeat("a", 255))))}))
	if _, err := echo.Fold(t.Context(), [][]byte{partial}); !errors.Is(err, ErrNoPartial) || !errors.Is(echo.CheckPartial(partial), ErrNoPartial) {
		t.Fatal(err)
	}
}

func TestWhatFitsFormat0FitsTheDefaultSizes(t *testing.T) {
	random, fitted := rand.New(rand.NewPCG(7, 8)), 0
	for range 3000 {
		d := description{Combine: random.IntN(2) == 0}
		s := d.size(spec.Spec{Module: spec.Hash{1}, Format: spec.Current})
		r := moduleResult{entries: make([]entry, 1+random.IntN(1<<random.IntN(12)))}
		labels, width := 1+random.IntN(256), min(255, 1<<random.IntN(10))
		for i := range r.entries {
			r.entries[i].line = fmt.Sprintf("%0*d", width, i%labels)
		}
		old, err := encodeResultInFormat0(r)
		if err != nil {
			continue
		}
		if d.Combine { // The summary takes all that is left.
			r.summary = bytes.Repeat([]byte("s"), max(0, spec.UndeclaredRoom-len(old)-1))
			must(encodeResultInFormat0(r))
		}
		got, err := decodeResult(s, pad(r.appendTo(nil), s.ResultSize(len(r.entries))))
		if fitted++; err != nil || !slices.Equal(got.entries, r.entries) || !bytes.Equal(got.summary, r.summary) {
			t.Fatalf("%d documents with %d labels of %d bytes, %+v: %v", len(r.entries), labels, width, d, err)
		}
	}
	if fitted < 1000 {
		t.Fatalf("only %d cases fitted", fitted)
	}
}

// The bytes are those of release 84cb0bb, whose half-checked tasks new workers must match.
func TestFormat0NeverChanges(t *testing.T) {
	t.Parallel()
	echo := inFormat0(probe(t, smallMemory))
	classifier := must(sharedLoader.Load(t.Context(), spec.Spec{}, nil))
	labelled, classified := must(echo.Run(t.Context(), group("b", "aa", "b"))), must(classifier.Run(t.Context(), group("contract", "lawyer", "lawyer")))
	for want, got := range map[string][]byte{
		"\x03\x00\x01\x00\x00\x01b\x02aa": labelled,
		"\x02aa\x02\x01b\x04":             must(echo.Combine(t.Context(), [][]byte{labelled, labelled})),
		"\x00\x01\x01":                    classified,
		"\x01\x02\x00\x00\x00\x00":        must(classifier.Combine(t.Context(), [][]byte{classified})),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestRecordsAreChecked(t *testing.T) {
	for _, line := range []string{`a`, `null`, `["a"]`, `["a",1,2]`, `[1,1]`, `["",1]`, `["\u001b",1]`, `["a",{}]`, `["a",NaN]`, "[\"a\",\"\xff\"]"} {
		if _, err := resultfmt.ParseRecord(line, []string{"score"}); !errors.Is(err, ErrBadOutput) {
			t.Errorf("%s: %v", line, err)
		}
	}
	if record := must(resultfmt.ParseRecord(` [ "a" , "x\ty" ]`, []string{"note"})); record.Label != "a" || record.Fields[0].Text() != "x\ty" {
		t.Errorf("got %v", record)
	}
}
