package client

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

// forged accepts three groups of the example, one of them edited, and an honest combine of them all.
func forged(t *testing.T, module []byte, from, to string) (submitted, Summary) {
	group := []Document{{ID: "a", Bytes: []byte("plain words")}}
	s := submitGroups(t, [][]Document{group, group, group, group}, JobOptions{Cap: Percent(50), Module: module})
	if !bytes.Contains(s.right[1], []byte(from)) {
		t.Fatalf("%q has no %q to forge", s.right[1], from)
	}
	s.right[1] = bytes.Replace(s.right[1], []byte(from), []byte(to), 1)
	for group := range uint32(3) {
		s.accept(s.j, GroupTask(group), s.right[group])
	}
	s.combine(0, 0, 1, 2)
	summary := must(s.c.Summary(t.Context(), s.j))
	if !maps.Equal(summary.Counts, map[string]uint64{"other": 3}) {
		t.Errorf("the counts are %v", summary.Counts)
	}
	return s, summary
}

func TestAGroupsForgedSummaryIsNeverShown(t *testing.T) {
	_, got := forged(t, functiontest.Example(t), "other 1 documents", "legal 9 documents")
	if got.Text != "other 3 documents, 6 words\n" || !got.CombinesDiffer {
		t.Errorf("got %+v", got)
	}
}

func TestAModuleThatCannotSumUpRowsShowsOnlyCounts(t *testing.T) {
	earlier := bytes.ReplaceAll(functiontest.Example(t), []byte(`"summarize": true`), []byte(`"summarize":false`))
	s, got := forged(t, earlier, "other 1 documents", "legal 9 documents")
	if claimed := must(s.c.ClaimedSummary(t.Context(), s.j)); got.Text != "" || !strings.Contains(claimed, "legal 9") {
		t.Errorf("got %+v, and the claim %q", got, claimed)
	}
}

func TestARowThatBreaksTheModulesSummaryCostsNoLabel(t *testing.T) {
	if _, got := forged(t, functiontest.Example(t), ",2,null]", ",null,2]"); got.Text != "" || got.TextProblem == "" {
		t.Errorf("got %+v", got)
	}
}
