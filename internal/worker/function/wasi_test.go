package function

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"capline/internal/proto/spec"
	"capline/internal/worker/function/functiontest"
)

// sharedLoader spares each test a compilation.
var sharedLoader Loader

func serving(wasm []byte) Fetch {
	return func(context.Context) ([]byte, error) { return wasm, nil }
}

func load(t testing.TB, wasm []byte, adjust ...func(*spec.Spec)) Program {
	t.Helper()
	s := ModuleSpec(wasm)
	must(sharedLoader.Load(t.Context(), s, serving(wasm)))
	for _, change := range adjust {
		change(&s)
	}
	return must(sharedLoader.Load(t.Context(), s, nil))
}

func probe(t *testing.T, adjust ...func(*spec.Spec)) Program {
	t.Helper()
	return load(t, functiontest.Build(t, "./testdata/probe"), adjust...)
}

func TestExampleLabelsAndCombines(t *testing.T) {
	t.Parallel()
	example := load(t, functiontest.Example(t))
	docs := group("The CONTRACT went to court", "", "caf\xe9 invoice", "Tax")
	if got, want := labelsOf(t, example, docs), []string{"legal", "other", "finance", "finance"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	// More results than one call of the module is given.
	results := slices.Repeat([][]byte{must(example.Run(t.Context(), docs))}, 300)
	want := "finance 600 documents, 900 words\nlegal 300 documents, 1500 words\nother 300 documents, 0 words\n"
	if got := must(example.Summarize(t.Context(), results)); got.Text != want || !example.HasOwnCombine() {
		t.Errorf("got %q, want %q", got.Text, want)
	}
	checkCombineLaw(t, example, 20)
}

func TestModuleWithoutCombineIsSummedByLabel(t *testing.T) {
	t.Parallel()
	echo := probe(t)
	family := slices.Repeat(group("not-responsive", "privileged"), spec.MaxGroupDocs/2)
	first, second := must(echo.Run(t.Context(), family)), must(echo.Run(t.Context(), group("é", "privileged")))
	partials := [][]byte{must(echo.Combine(t.Context(), [][]byte{first, second})), must(echo.Combine(t.Context(), [][]byte{second}))}
	want := map[string]uint64{"not-responsive": 1024, "privileged": 1026, "é": 2}
	if got := must(echo.Fold(t.Context(), partials)); !maps.Equal(got.Counts, want) || echo.HasOwnCombine() {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestModuleSeesNothingButItsInput(t *testing.T) {
	t.Parallel()
	p := probe(t)
	for _, path := range []string{"wasi_test.go", must(os.Getwd())} {
		if got := labelsOf(t, p, group("look "+path))[0]; got != "file=false env=0" {
			t.Errorf("looking for %s: %s", path, got)
		}
	}
	for _, command := range []string{"chance", "runs"} {
		first := labelsOf(t, p, group(command))[0]
		var runs sync.WaitGroup
		for range 8 {
			runs.Go(func() {
				if again := must(Labels(p, must(p.Run(t.Context(), group(command)))))[0]; again != first {
					t.Errorf("%s gave %q, then %q", command, first, again)
				}
			})
		}
		runs.Wait()
	}
}

func TestFailuresAreToldApartAndQuoteNoDocument(t *testing.T) {
	t.Parallel()
	const secret = "SECRET"
	numbered := func(n int, format string) (docs [][]byte) {
		for i := range n {
			docs = append(docs, fmt.Appendf(nil, format, i))
		}
		return docs
	}
	for _, test := range []struct {
		docs    [][]byte
		seconds uint32
		want    error
	}{
		{group("panic " + secret), 0, ErrTrap},
		{group("spin " + secret), 1, ErrTimeLimit},
		{group("hoard " + secret), 0, ErrMemoryLimit},
		{group("flood " + secret), 0, ErrOutputTooLarge},
		{numbered(40, secret+"%200d"), 0, ErrOutputTooLarge},
		{numbered(257, "%d"), 0, ErrOutputTooLarge},
		{group("print "+secret+"\n", "second"), 0, ErrBadOutput},
		{group("print a\n" + secret), 0, ErrBadOutput},
		{group("print \x1b[2J" + secret), 0, ErrBadOutput},
		{group("print \xff" + secret), 0, ErrBadOutput},
		{group(""), 0, ErrBadOutput},
	} {
		_, err := probe(t, func(s *spec.Spec) { s.MemoryMiB, s.Seconds = 32, test.seconds }).Run(t.Context(), test.docs)
		if !errors.Is(err, test.want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%.20q: got %v, want %v", test.docs[0], err, test.want)
		}
	}
	if _, err := probe(t, func(s *spec.Spec) { s.MemoryMiB = 1 }).Run(t.Context(), group("a")); !errors.Is(err, ErrMemoryLimit) {
		t.Errorf("a module that starts over its limit: %v", err)
	}
}

func TestCancellationIsNotTheFunctionsFault(t *testing.T) {
	t.Parallel()
	p := probe(t)
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	if _, err := p.Run(ctx, group("spin")); err != context.Canceled { //nolint:errorlint // A failure wrapped around it would blame the function.
		t.Fatal(err)
	}
}

// tinyModule assembles a module whose _start is function 1 and runs start.
// Function 2 calls itself twice, with no loop, as deep as its argument says.
// Memory holds the I/O vector of description at 0.
func tinyModule(description, table, start string) []byte {
	const recurse = "\x00\x20\x00\x04\x40" + "\x20\x00\x41\x01\x6b\x10\x02" + "\x20\x00\x41\x01\x6b\x10\x02" + "\x0b\x0b"
	const describe = "\x41\x01\x41\x00\x41\x01\x41\x00\x10\x00\x1a\x0b"
	field := func(s string) string { return string(appendField(nil, s)) }
	return []byte(wasmHeader +
		"\x01" + field("\x03\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00\x60\x01\x7f\x00") +
		"\x02" + field("\x01"+field("wasi_snapshot_preview1")+field("fd_write")+"\x00\x00") +
		"\x03" + field("\x02\x01\x02") +
		"\x04" + field("\x01\x70"+table) +
		"\x05" + field("\x01\x00\x01") +
		"\x07" + field("\x02"+field("memory")+"\x02\x00"+field("_start")+"\x00\x01") +
		"\x0a" + field("\x02"+field("\x00"+start+describe)+field(recurse)) +
		"\x0b" + field("\x01\x00\x41\x00\x0b"+field("\x08\x00\x00\x00"+string([]byte{byte(len(description)), 0, 0, 0})+description)))
}

const (
	validDescription = `{"abi":1}`
	smallTable       = "\x00\x01"
)

func TestLimitsHoldOutsideLoopsAndLinearMemory(t *testing.T) {
	t.Parallel()
	// Grows the table by 2^21 entries, and traps if that is allowed.
	const growTable = "\xd0\x70\x41\x80\x80\x80\x01\xfc\x0f\x00\x41\x7f\x47\x04\x40\x00\x0b"
	for name, test := range map[string]struct {
		wasm []byte
		want error
	}{
		"shallow recursion": {tinyModule(validDescription, smallTable, "\x41\x05\x10\x02"), nil},
		"endless recursion": {tinyModule(validDescription, smallTable, "\x41\x3f\x10\x02"), ErrTimeLimit},
		"growing table":     {tinyModule(validDescription, smallTable, growTable), nil},
		"huge table":        {tinyModule(validDescription, "\x00\x80\x80\x80\x01", ""), ErrBadModule},
		"unknown ABI":       {tinyModule(`{"abi":2}`, smallTable, ""), ErrBadModule},
		"no exports":        {[]byte(wasmHeader), ErrBadModule},
		"cut short":         {tinyModule(validDescription, smallTable, "")[:50], ErrBadModule},
		"not a module":      {[]byte("#!/bin/sh"), ErrBadModule},
	} {
		s := ModuleSpec(test.wasm)
		if errors.Is(test.want, ErrTimeLimit) {
			s.Seconds = 1
		}
		if _, err := new(Loader).Load(t.Context(), s, serving(test.wasm)); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestLoaderVerifiesThenCompilesOnce(t *testing.T) {
	var loader Loader
	wasm := tinyModule(validDescription, smallTable, "")
	other := tinyModule(validDescription+" ", smallTable, "")
	if _, err := loader.Load(t.Context(), ModuleSpec(wasm), serving(other)); !errors.Is(err, ErrWrongModule) {
		t.Fatal(err)
	}
	var fetches atomic.Int32
	var loads sync.WaitGroup
	for range 16 {
		loads.Go(func() {
			must(loader.Load(t.Context(), ModuleSpec(wasm), func(context.Context) ([]byte, error) {
				fetches.Add(1)
				return wasm, nil
			}))
		})
	}
	if loads.Wait(); fetches.Load() != 1 {
		t.Fatalf("fetched %d times", fetches.Load())
	}
}

func TestCacheIsBoundedAndEvictionBreaksNoProgram(t *testing.T) {
	var loader Loader
	var programs []Program
	for i := range cachedModules + 5 {
		wasm := tinyModule(validDescription+strings.Repeat(" ", i), smallTable, "")
		programs = append(programs, must(loader.Load(t.Context(), ModuleSpec(wasm), serving(wasm))))
	}
	if len(loader.recent) != cachedModules {
		t.Errorf("%d modules cached", len(loader.recent))
	}
	if got := labelsOf(t, programs[0], group("a"))[0]; got != validDescription {
		t.Errorf("the evicted module printed %q", got)
	}
}

func FuzzConfineKeepsWhatItAcceptsWellFormed(f *testing.F) {
	f.Add(tinyModule(validDescription, smallTable, ""))
	f.Fuzz(func(t *testing.T, wasm []byte) {
		if confined, err := confine(wasm); err == nil {
			must(confine(confined))
		}
	})
}

func BenchmarkExample(b *testing.B) { benchmarkRun(b, load(b, functiontest.Example(b))) }
