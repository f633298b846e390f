package function

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

func familyJudge(t *testing.T, params string) moduleProgram {
	wasm := functiontest.Reactor(t, functiontest.Family)
	limits := ModuleSpec(wasm)
	limits.MemoryMiB = 64
	_, program, err := new(Loader).LoadNew(t.Context(), limits, wasm, DataFile{}, []byte(params))
	return must(program, err).(moduleProgram)
}

func sentRecords(t *testing.T, p Program, docs [][]byte) []Record {
	return must(p.Records(must(p.Run(t.Context(), docs))))
}

// brief shows a failure as "!", and puts "?" after a label that was made apart.
func brief(records []Record) string {
	var all []string
	for _, r := range records {
		all = append(all, r.Label+map[bool]string{true: "?"}[r.Apart]+map[bool]string{true: "!"}[r.Failure != exchange.NoFailure])
	}
	return strings.Join(all, " ")
}

func longFamily() (docs [][]byte) {
	for i := range 90 {
		docs = append(docs, fmt.Appendf(nil, "f %0200d", i))
	}
	return docs
}

func TestAGroupThatIsRunApartSaysSoInsideItsResultAlone(t *testing.T) {
	t.Parallel()
	p, heavy := familyJudge(t, "first"), group("f BIG", "f BIG", "f BIG", "f BIG")
	apart, whole := must(p.Run(t.Context(), heavy)), must(p.Run(t.Context(), group("f", "f", "f", "f")))
	if len(apart) != len(whole) || Faulty(p.spec, apart) {
		t.Error("the mark shows from outside")
	}
	earlier := p
	earlier.spec.Format = spec.Current
	for i, c := range [][2]string{
		{brief(must(p.Records(apart))), "of-1? of-1? of-1? of-1?"},
		{brief(must(p.Records(whole))), "of-4 of-4 of-4 of-4"},
		{brief(must(RunHere(t.Context(), p, heavy))), "of-1? of-1? of-1? of-1?"},
		{brief(sentRecords(t, p, group("f", "f BOOM"))), "of-1? !"},
		{brief(sentRecords(t, earlier, group("f", "f BOOM"))), "of-1? !"},
		// A task of an earlier release's job may be half checked.
		{brief(sentRecords(t, earlier, heavy)), "of-1 of-1 of-1 of-1"},
	} {
		if c[0] != c[1] {
			t.Errorf("case %d gives %q, want %q", i, c[0], c[1])
		}
	}

	here := must(RunHere(t.Context(), p, longFamily()))
	if strings.Count(brief(here)+" ", "of-90 ") != 90 || HaveRoom(p, here) || !HaveRoom(p, here[:70]) {
		t.Errorf("a family that no result has room for gives %s", brief(here))
	}
	if sent := sentRecords(t, p, longFamily()); slices.ContainsFunc(sent, func(r Record) bool { return r.Label != "" && !r.Apart }) {
		t.Errorf("sent, it gives %s", brief(sent))
	}
	if MarkIfApart(p, here); !here[0].Apart {
		t.Error("an earlier release's records of it pass for those of one call")
	}
	if fits, shown := TryRoom(t.Context(), p, Sample{group("a"), longFamily()}); fits || !shown {
		t.Errorf("its trial gives %t, %t", fits, shown)
	}
}

func TestALineTooFewOrTooManyFailsOnlyItsOwnDocument(t *testing.T) {
	t.Parallel()
	plain := familyJudge(t, "plain")
	blind, each, earlier := plain, plain, plain
	earlier.spec.Format = spec.Current
	for text, want := range map[string]bool{"b": false, "b MUTE": true} {
		if must(IsUnmatched(t.Context(), earlier, must(earlier.Run(t.Context(), group("a", text, "c"))))) != want {
			t.Errorf("an earlier release's result for %q is misjudged", text)
		}
	}
	blind.description.Summarize, each.spec.Format = false, spec.MatchedOneByOne
	for name, p := range map[string]moduleProgram{"fields": familyJudge(t, "first"), "labels": plain, "no summarize": blind, "each": each} {
		for _, odd := range []string{"b MUTE", "b TWICE"} {
			docs, want := group("a", odd, "c"), "of-1 ! of-1"
			if name == "fields" && odd == "b TWICE" { // Alone, its first record is whole and its own.
				want = "of-1 of-1 of-1"
			}
			for _, records := range [][]Record{sentRecords(t, p, docs), must(RunHere(t.Context(), p, docs))} {
				if got := strings.ReplaceAll(brief(records), "?", ""); got != want || name == "fields" && records[2].Fields[1].Text() != "c" {
					t.Errorf("with %s, %q gives %s", name, odd, got)
				}
			}
		}
	}
}
