package function

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/spec"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func group(texts ...string) (docs [][]byte) {
	for _, text := range texts {
		docs = append(docs, []byte(text))
	}
	return docs
}

var vocabulary = strings.Fields(`the of and to in that is was he for it with as his on be at by had not are but from
	or have an they which one you were her all she there would their we him been has when who will more no if out
	Invoice contract attorney meeting server discount family secret`)

func prose(random *rand.Rand, size int) []byte {
	var text []byte
	for len(text) < size {
		text = append(append(text, vocabulary[random.IntN(len(vocabulary))]...), ' ')
	}
	return text[:size]
}

func labelsOf(t *testing.T, p Program, docs [][]byte) []string {
	t.Helper()
	result, err := p.Run(t.Context(), docs)
	if err != nil {
		t.Fatal(err)
	}
	return must(Labels(p, result))
}

func TestBuiltInFindsEveryStemAtEveryOffset(t *testing.T) {
	for _, class := range classes {
		for _, stem := range class.stems {
			for before := range 10 {
				for after := range 10 {
					text := strings.Repeat(".", before) + strings.ToUpper(stem) + strings.Repeat(".", after)
					var found evidence
					found.read([]byte(text))
					hits := found.hits[found.verdict()]
					if got := labelsOf(t, BuiltIn(1), group(text))[0]; got != class.label || hits != 1 {
						t.Fatalf("%q is %s with %d hits, want %s with 1", text, got, hits, class.label)
					}
				}
			}
		}
	}
}

func TestEveryByteCanChangeABuiltInLabel(t *testing.T) {
	original := bytes.Repeat([]byte("x"), 100)
	label := labelsOf(t, BuiltIn(1), [][]byte{original})[0]
	for i := range original {
		var edits [][]byte
		for b := range byte(32) {
			edits = append(edits, slices.Replace(slices.Clone(original), i, i+1, b))
		}
		if !slices.ContainsFunc(labelsOf(t, BuiltIn(1), edits), func(l string) bool { return l != label }) {
			t.Errorf("byte %d has no effect", i)
		}
	}
}

// Owners on different releases and processors check each other's results.
func TestBuiltInResultsNeverChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	digest := sha256.New()
	for size := range 500 {
		digest.Write(must(BuiltIn(uint32(size%3)).Run(t.Context(), [][]byte{prose(random, size), prose(random, 7*size)})))
	}
	if got, want := fmt.Sprintf("%.8x", digest.Sum(nil)), "6f2aeb8542285041"; got != want {
		t.Fatalf("results hash to %s, want %s", got, want)
	}
}

// checkCombineLaw shuffles results and divides them among combines at random.
func checkCombineLaw(t *testing.T, p Program, groups int) Summary {
	t.Helper()
	random := rand.New(rand.NewPCG(3, 4))
	var results [][]byte
	for range groups {
		results = append(results, must(p.Run(t.Context(), [][]byte{prose(random, 200), nil, prose(random, 50)})))
	}
	want := must(p.Summarize(t.Context(), results))
	for range 3 {
		random.Shuffle(len(results), func(i, j int) { results[i], results[j] = results[j], results[i] })
		var partials [][]byte
		for rest := results; len(rest) > 0; {
			n := 1 + random.IntN(min(len(rest), 8))
			partials, rest = append(partials, must(p.Combine(t.Context(), rest[:n]))), rest[n:]
		}
		if got := must(p.Fold(t.Context(), partials)); !reflect.DeepEqual(got, want) {
			t.Fatalf("folded %v, want %v", got, want)
		}
	}
	return want
}

func TestBuiltInSummaryIgnoresOrderAndDivision(t *testing.T) {
	var total uint64
	for _, count := range checkCombineLaw(t, BuiltIn(1), 500).Counts {
		total += count
	}
	if total != 1500 {
		t.Fatalf("counted %d documents, want 1500", total)
	}
}

func TestLargestGroupFitsAndALargerIsRefused(t *testing.T) {
	docs := make([][]byte, spec.MaxGroupDocs)
	if result := must(BuiltIn(1).Run(t.Context(), docs)); len(result) != len(docs) {
		t.Errorf("%d bytes for %d documents", len(result), len(docs))
	}
	megabyte := make([]byte, 1<<20)
	for name, docs := range map[string][][]byte{"empty": nil, "many": append(docs, nil), "large": slices.Repeat([][]byte{megabyte}, 65)} {
		_, runErr := BuiltIn(1).Run(t.Context(), docs)
		_, encodeErr := AppendGroup(nil, docs)
		if !errors.Is(runErr, ErrBadInput) || !errors.Is(encodeErr, ErrBadInput) {
			t.Errorf("%s: got %v and %v", name, runErr, encodeErr)
		}
	}
}

func TestBuiltInStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := BuiltIn(spec.MaxCost).Run(ctx, group("a")); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestBuiltInAllocatesOnlyItsResult(t *testing.T) {
	program, docs, ctx := BuiltIn(1), group("one", "two contracts", "three"), t.Context()
	if n := testing.AllocsPerRun(100, func() { must(program.Run(ctx, docs)) }); n > 1 {
		t.Fatalf("%v allocations a run", n)
	}
}

func FuzzGroupsDecodeToWhatWasEncoded(f *testing.F) {
	f.Add(must(AppendGroup(nil, group("a", "", "\xff\x00"))))
	f.Add([]byte{groupVersion, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Add(append([]byte{groupVersion}, make([]byte, 2*spec.MaxGroupDocs)...))
	f.Add([]byte{groupVersion + 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeGroup(nil, data); err != nil && !errors.Is(err, ErrBadInput) {
			t.Fatal(err)
		}
		docs := bytes.SplitN(data, []byte{0}, spec.MaxGroupDocs)
		if got := must(DecodeGroup(nil, must(AppendGroup(nil, docs)))); !slices.EqualFunc(got, docs, bytes.Equal) {
			t.Fatalf("got %q, want %q", got, docs)
		}
	})
}

func FuzzResultsAndPartialsAreCheckedBeforeUse(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5})
	sample, sized := moduleResult{entries: []entry{{line: "a"}, {line: "b"}, {line: "a"}}}, spec.Spec{Module: spec.Hash{1}, Format: spec.Current, ResultBytes: 2}
	f.Add(must(encodeResultInFormat0(sample)))
	f.Add(pad(sample.appendTo(nil), sized.ResultSize(3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, p := range []Program{BuiltIn(1), moduleProgram{}, moduleProgram{spec: sized}} {
			labels, labelsErr := Labels(p, data)
			_, combineErr := p.Summarize(t.Context(), [][]byte{data})
			_, foldErr := p.Fold(t.Context(), [][]byte{data})
			if (labelsErr == nil) != (combineErr == nil) || labelsErr == nil && len(labels) == 0 || foldErr != nil && !errors.Is(foldErr, ErrBadInput) && !errors.Is(foldErr, ErrNoPartial) {
				t.Fatal(labels, labelsErr, combineErr, foldErr)
			}
		}
	})
}

func benchmarkRun(b *testing.B, p Program) {
	for _, size := range []int{250, 10_000, 1 << 20} {
		b.Run(fmt.Sprint("5x", size), func(b *testing.B) {
			random := rand.New(rand.NewPCG(5, 6))
			docs := make([][]byte, 5)
			for i := range docs {
				docs[i] = prose(random, size)
			}
			b.SetBytes(int64(5 * size))
			b.ReportAllocs()
			for b.Loop() {
				must(p.Run(b.Context(), docs))
			}
		})
	}
}

func BenchmarkBuiltIn(b *testing.B) { benchmarkRun(b, BuiltIn(1)) }
