package function

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// lister has no summarize. It labels each document but an empty one with its text. Its summary lists the labels as they came,
// and its combine sorts lines and drops repeats.
func lister() moduleProgram {
	call := func(_ context.Context, _ ident.Job, _ time.Duration, operation sandbox.Operation, items [][]byte) ([]byte, error) {
		lines := strings.Fields(string(bytes.Join(items, []byte("\n"))))
		if operation == sandbox.Combine {
			lines = slices.Compact(slices.Sorted(slices.Values(lines)))
		} else {
			lines = slices.Repeat(lines, 2)
		}
		return []byte(strings.Join(append(lines, ""), "\n")), nil
	}
	return moduleProgram{spec: spec.Spec{Module: spec.Hash{1}, Format: spec.Matched, Seconds: 60}, description: description{Combine: true}, call: call}
}

func TestASummaryNeedNotBeAsCombinePrintsIt(t *testing.T) {
	for code := range 3 * 3 * 3 * 3 {
		var texts []string
		for ; len(texts) < 4; code /= 3 {
			texts = append(texts, "abc"[code%3:][:1])
		}
		if got := brief(sentRecords(t, lister(), group(texts...))); got != strings.Join(texts, " ") {
			t.Errorf("%s gives %s", texts, got)
		}
	}
}

func TestASummaryThatLooksLikeLabelsHidesNoMissingLine(t *testing.T) {
	if got := brief(sentRecords(t, lister(), group("", "a", "b"))); !strings.HasPrefix(got, "!") {
		t.Error("the labels are", got)
	}
}

func TestKnownASummaryThatLooksLikeLabelsHidesALineTooMany(t *testing.T) {
	got := brief(sentRecords(t, lister(), group("a x", "b", "c")))
	knownbugs.Expect(t, "summary-like-labels-hides-a-missing-line", got == "a x b", "the labels are "+got)
}
