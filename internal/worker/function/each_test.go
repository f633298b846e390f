package function

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

func alone(t *testing.T, adjust ...func(*spec.Spec)) moduleProgram {
	t.Helper()
	return load(t, functiontest.Reactor(t, functiontest.Alone), adjust...)
}

func TestUnderEachNoRowOrSummaryDependsOnTheGrouping(t *testing.T) {
	t.Parallel()
	p, random := alone(t), rand.New(rand.NewPCG(1, 2))
	if !p.Each() || !p.TakesBytes() || !BuiltIn(1).Each() || BuiltIn(1).TakesBytes() || probe(t).Each() || probe(t).TakesBytes() {
		t.Fatal("a program does not say what its function declares")
	}
	docs := group("panic", "a", "", "panic", "panic", "b", "a", "c", "d", "e", "panic", "f")
	for range 8 {
		var results [][]byte
		var records []Record
		for some := range slices.Chunk(docs, 1+random.IntN(len(docs))) {
			results = append(results, must(p.Run(t.Context(), some)))
			records = append(records, must(p.Records(results[len(results)-1]))...)
		}
		for i, doc := range docs {
			r := records[i]
			if crashes := string(doc) == "panic"; crashes != (r.Failure == exchange.Crashed) || !crashes && (r.Label != "1" || r.Fields[0].Text() != string(doc)) {
				t.Errorf("in %d groups, %q gave %+v", len(results), doc, r)
			}
		}
		folded := must(p.Fold(t.Context(), [][]byte{must(p.Combine(t.Context(), results))}))
		if summed := must(p.SumUp(t.Context(), records)); folded.Text != "8\n" || summed.Text != "8\n" {
			t.Errorf("in %d groups, the combines counted %q and the rows %q", len(results), folded.Text, summed.Text)
		}
	}
}

func TestAJobOfAnEarlierFormatStillRunsWholeGroups(t *testing.T) {
	t.Parallel()
	p := alone(t)
	p.spec.Format = spec.Current
	if got := labelsOf(t, p, group("a", "b", "c")); p.Each() || !slices.Equal(got, []string{"1", "2", "3"}) {
		t.Errorf("it gave %q", got)
	}
}

func TestTheLongestRecordsFitInJustTheRoomThatIsStated(t *testing.T) {
	t.Parallel()
	for _, size := range []uint32{256, 2043, 2044, 4089, 4090, 5200, 8182, 8183, 8192} {
		p := alone(t, func(s *spec.Spec) { s.ResultBytes = size })
		p.spec.Large = false // as in a job of an earlier release
		var docs [][]byte
		for i := range MostDocuments(p) + 2 {
			docs = append(docs, fmt.Appendf(nil, "%03d%s", i, strings.Repeat("x", int(size)-len(`["1","000"]`))))
		}
		if Faulty(p.spec, must(p.Run(t.Context(), docs[2:]))) || !Faulty(p.spec, must(p.Run(t.Context(), docs))) {
			t.Errorf("records of %d bytes do not have room for %d", size, MostDocuments(p))
		}
	}
	if labels := probe(t, func(s *spec.Spec) { s.ResultBytes = spec.MaxResultBytes }); MostDocuments(labels) != spec.MaxGroupDocs || RoomFor(labels) != 63 {
		t.Error("a function with no fields was given room for more than labels")
	}
}
