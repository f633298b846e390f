package function

import (
	"cmp"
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

	"capline/internal/lab/functiontest"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
)

// sharedLoader spares each test a compilation.
var sharedLoader Loader

func serving(wasm []byte) Fetch {
	return func(context.Context) ([]byte, error) { return wasm, nil }
}

// load returns the program of a new job.
func load(t testing.TB, wasm []byte, adjust ...func(*spec.Spec)) moduleProgram {
	t.Helper()
	s := ModuleSpec(wasm)
	for _, change := range adjust {
		change(&s)
	}
	_, program, err := sharedLoader.LoadNew(t.Context(), s, wasm, DataFile{}, nil)
	return must(program, err).(moduleProgram)
}

// inFormat0 returns the same module's program in a job of the first release.
func inFormat0(p moduleProgram) moduleProgram {
	p.spec.Format, p.spec.ResultBytes, p.spec.SummaryBytes = 0, 0, 0
	return p
}

func smallMemory(s *spec.Spec) { s.MemoryMiB = 32 }

func probe(t *testing.T, adjust ...func(*spec.Spec)) moduleProgram {
	t.Helper()
	return load(t, functiontest.Build(t, functiontest.Probe), adjust...)
}

func TestExampleLabelsAndCombines(t *testing.T) {
	t.Parallel()
	t.Run("reactor", func(t *testing.T) { checkExample(t, load(t, functiontest.Example(t))) })
	t.Run("command", func(t *testing.T) { checkExample(t, load(t, functiontest.Build(t, "capline/examples/topics"))) })
}

func checkExample(t *testing.T, example Program) {
	t.Parallel()
	mail := group("From: a\nSubject: Tax \"court\" caf\xe9 tax\n\nbody", "Subject: "+strings.Repeat(`\`, 500), "\nSubject: in the body")
	var rows []string
	for _, record := range must(example.Records(must(example.Run(t.Context(), mail)))) {
		row := record.Label
		for _, field := range record.Fields {
			row += "|" + field.Name + "=" + field.Text()
		}
		rows = append(rows, row)
	}
	if want := []string{
		`finance|score=0.66|words=8|subject=Tax "court" caf? tax`, "other|score=0|words=1|subject=" + strings.Repeat(`\`, 36), "other|score=0|words=4|subject=",
	}; !slices.Equal(rows, want) {
		t.Errorf("got %q, want %q", rows, want)
	}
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
	for _, path := range []string{"module_test.go", must(os.Getwd())} {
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

func TestFailuresInFormat0AreErrorsAndQuoteNoDocument(t *testing.T) {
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
		{group("print "+secret+"\n", "print "), 0, ErrBadOutput},
		{group("print a\n" + secret), 0, ErrBadOutput},
		{group("print \x1b[2J" + secret), 0, ErrBadOutput},
		{group("print \xff" + secret), 0, ErrBadOutput},
		{group(""), 0, ErrBadOutput},
	} {
		p := inFormat0(probe(t, smallMemory))
		p.spec.Seconds = cmp.Or(test.seconds, p.spec.Seconds)
		_, err := p.Run(t.Context(), test.docs)
		if !errors.Is(err, test.want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%.20q: got %v, want %v", test.docs[0], err, test.want)
		}
	}
	wasm := functiontest.Build(t, functiontest.Probe)
	if _, err := sharedLoader.Load(t.Context(), spec.Spec{Module: ModuleSpec(wasm).Module, MemoryMiB: 1}, serving(wasm)); !errors.Is(err, ErrMemoryLimit) {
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

// tinyModule prints the given text, whatever it is asked.
func tinyModule(text string) []byte { return functiontest.Tiny{Text: text}.Assemble() }

const validDescription = `{"abi":1}`

func TestDescriptionsAreChecked(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"", `{"abi":2}`, `{"abi":1,"fields":["id"]}`, `{"abi":1,"fields":["a","a"]}`, `{"abi":1,"fields":["=1+1"]}`, `{"abi":1,"result_bytes":1048577}`,
	} {
		wasm := tinyModule(text)
		if _, err := sharedLoader.Load(t.Context(), ModuleSpec(wasm), serving(wasm)); !errors.Is(err, ErrBadModule) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestLoaderVerifiesThenCompilesOnce(t *testing.T) {
	var loader Loader
	wasm := tinyModule(validDescription)
	other := tinyModule(validDescription + " ")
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
		wasm := tinyModule(validDescription + strings.Repeat(" ", i))
		programs = append(programs, must(loader.Load(t.Context(), ModuleSpec(wasm), serving(wasm))))
	}
	if len(loader.recent) != cachedModules {
		t.Errorf("%d modules cached", len(loader.recent))
	}
	if got := labelsOf(t, programs[0], group("a"))[0]; got != validDescription {
		t.Errorf("the evicted module printed %q", got)
	}
}

func BenchmarkExample(b *testing.B) { benchmarkRun(b, load(b, functiontest.Example(b))) }

func TestCopiesHaveTheTimeOfTheGroupsThatTheyWouldFill(t *testing.T) {
	p := probe(t)
	p.spec.Seconds = 1 // Only now, since starting the module has the same limit.
	if _, err := p.Run(t.Context(), slices.Repeat([][]byte{[]byte("spin")}, 10)); !errors.Is(err, ErrTimeLimit) || !strings.Contains(err.Error(), "of 2 s") {
		t.Errorf("ten copies ended with: %v", err)
	}
	for _, c := range []struct{ documents, texts, limit, want int }{
		{5, 1, 60, 60}, {64, 1, 60, 768}, {64, 64, 60, 60}, {20, 10, 60, 120}, {2048, 1, 60, 60}, {64, 1, spec.MaxSeconds, spec.MaxSeconds},
	} {
		docs := make([][]byte, c.documents)
		for i := range docs {
			docs[i] = fmt.Append(nil, i%c.texts)
		}
		if got := timeFor(spec.Spec{Seconds: uint32(c.limit)}, docs).Seconds(); got != float64(c.want) {
			t.Errorf("%+v has %v s", c, got)
		}
	}
}

func TestASummaryIsGivenALabelAsItWasPrinted(t *testing.T) {
	const line = `["M&A <\"new\">","R&D"]`
	if got := must(resultfmt.ParseRecord(line, []string{"subject"})).Line(); string(got) != line {
		t.Errorf("%s came back as %s", line, got)
	}
}
