package function

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"

	"capline/internal/lab/drill/embedder"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

func failuresOf(p Program, result []byte) map[int]exchange.Failure {
	failures := map[int]exchange.Failure{}
	for i, record := range must(p.Records(result)) {
		if record.Failure != exchange.NoFailure {
			failures[i] = record.Failure
		}
	}
	return failures
}

func TestPastALimitOfLargeResultsOnlyThatDocumentFails(t *testing.T) {
	t.Parallel()
	p := alone(t, func(s *spec.Spec) { s.ResultBytes = spec.MaxResultBytes })
	// Each of these bytes is printed as two, so that the group itself is within its limit.
	doc := func(i, over int) []byte {
		return fmt.Appendf(nil, "%04d%s%s", i, strings.Repeat("\n", (1<<20-len(`["1","0000"]`))/2), strings.Repeat("x", over))
	}
	docs := [][]byte{doc(0, 1)}
	for i := range 65 {
		docs = append(docs, doc(i, 0))
	}
	result := must(p.Run(t.Context(), append(docs, []byte("short"))))
	want := map[int]exchange.Failure{0: exchange.ResultTooLarge, 65: exchange.ResultTooLarge}
	if got := failuresOf(p, result); !maps.Equal(got, want) || len(result) != spec.MaxRecords+p.spec.SummarySize() || RoomFor(p) != 64 {
		t.Errorf("got the failures %v in %d bytes", got, len(result))
	}
}

func TestOneCallMayPrintAGroupOfLargeRecords(t *testing.T) {
	t.Parallel()
	p := alone(t, func(s *spec.Spec) { s.ResultBytes = spec.MaxResultBytes })
	p.spec.Format = spec.Current
	long := strings.Repeat("x", 1<<20-20)
	if got := labelsOf(t, p, group("a"+long, "b"+long, "c"+long)); strings.Join(got, "") != "123" {
		t.Errorf("the family was not seen together: %q", got)
	}
}

func TestALargeResultsLengthIsFixedUnlessItIsDeclaredToVary(t *testing.T) {
	t.Parallel()
	p := load(t, embedder.Module(16<<10, 32<<10-100))
	for varies, want := range map[bool]int{true: 8, false: 1} {
		p.spec.Varies = varies
		lengths := map[int]bool{}
		for i := range 200 {
			result := must(p.Run(t.Context(), group(fmt.Sprint(i))))
			lengths[len(result)] = true
			if _, err := p.Records(append(result, 0)); err == nil || len(failuresOf(p, result)) > 0 {
				t.Fatal("a result has a failure, or opens with other padding")
			}
		}
		if len(lengths) != want {
			t.Errorf("with varies %v a doubling has %d lengths", varies, len(lengths))
		}
	}
}

func TestACombineOfLargeResultsNeedsOnlyTheirSummaries(t *testing.T) {
	t.Parallel()
	for _, p := range []moduleProgram{load(t, embedder.Module(1536, 1536)), alone(t)} {
		var results, summaries [][]byte
		for i := range 10 {
			results = append(results, must(p.Run(t.Context(), group(fmt.Sprint("secret a", i), fmt.Sprint("secret b", i)))))
			summaries = append(summaries, results[i][p.spec.ResultSize(2):])
		}
		got, want := must(p.Fold(t.Context(), [][]byte{must(p.Combine(t.Context(), summaries))})), must(p.Summarize(t.Context(), results))
		if !p.spec.Large || got.Text != want.Text || !maps.Equal(got.Counts, want.Counts) || bytes.Contains(bytes.Join(summaries, nil), []byte("secret")) {
			t.Errorf("the summaries give %v, and the records %v", got, want)
		}
	}
}

func TestALongLineThatIsRepeatedIsOpenedOnce(t *testing.T) {
	t.Parallel()
	p := load(t, embedder.Module(20<<10, 20<<10))
	records := must(p.Records(must(p.Run(t.Context(), group("a", "b", "a")))))
	if first := &records[0].Fields[0].Vector[0]; first != &records[2].Fields[0].Vector[0] || first == &records[1].Fields[0].Vector[0] {
		t.Error("just the equal records should share their numbers")
	}
}

func TestShortLinesGiveTheSameRowsAndSumsAsLargeResults(t *testing.T) {
	t.Parallel()
	docs := group("an invoice", "our attorney", "an invoice", "panic")
	for _, small := range []moduleProgram{probe(t), load(t, functiontest.Example(t))} {
		read := func(p moduleProgram) ([]Record, Summary) {
			result := must(p.Run(t.Context(), docs))
			if len(result) != p.spec.ResultSize(len(docs))+p.spec.SummarySize() {
				t.Errorf("under %#v a result has %d bytes", p.spec, len(result))
			}
			if p.spec.Unsummed {
				return must(p.Records(result)), must(p.Summarize(t.Context(), [][]byte{result, result}))
			}
			return must(p.Records(result)), must(p.Fold(t.Context(), [][]byte{must(p.Combine(t.Context(), [][]byte{result, result}))}))
		}
		rows, sum := read(small)
		for _, unsummed := range []bool{false, true} {
			large := small
			large.spec.Large, large.spec.Unsummed = true, unsummed
			if gotRows, gotSum := read(large); !reflect.DeepEqual(gotRows, rows) || !reflect.DeepEqual(gotSum, sum) {
				t.Errorf("got %v and %v, not %v and %v", gotRows, gotSum, rows, sum)
			}
		}
	}
}
