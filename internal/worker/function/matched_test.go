package function

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

func TestASummaryThatLooksLikeLabelsHidesNoShiftedLabel(t *testing.T) {
	for _, texts := range [][]string{{"a x", "b", "c"}, {"a", "b x y", "c"}, {"a x", "", "c"}} {
		if records := sentRecords(t, lister(), group(texts...)); records[2].Label != "c" || !records[2].Apart {
			t.Errorf("%q gives %s", texts, brief(records))
		}
	}
	if _, err := Try(t.Context(), lister(), Sample{group("a", "b"), group("a x", "b")}); !errors.Is(err, errAmbiguous) {
		t.Errorf("its trial gives %v", err)
	}
}

// printing has no combine, so its lines are counted. It prints what lines makes of each document and the one before it.
func printing(lines func(before, text string) []string) moduleProgram {
	p := lister()
	p.description.Combine = false
	p.call = func(_ context.Context, _ ident.Job, _ time.Duration, _ sandbox.Operation, items [][]byte) (output []byte, _ error) {
		before := ""
		for _, text := range items {
			for _, line := range lines(before, string(text)) {
				output = append(output, line+"\n"...)
			}
			before = string(text)
		}
		return output, nil
	}
	return p
}

// The sound module labels an attachment by the document before it. The faulty one labels each by itself, with a line
// too many for the mail and none for the scan. They print the same for the family, and to refuse that would bar every function of families.
func TestLimitALineTooManyAndOneTooFewLookLikeAFamilysLabels(t *testing.T) {
	sound := printing(func(before, text string) []string { return []string{cmp.Or(before, text)} })
	faulty := printing(func(_, text string) []string {
		return map[string][]string{"mail": {"mail", "mail"}, "memo": {"memo"}}[text]
	})
	docs := group("mail", "memo", "scan")
	right, wrong := brief(sentRecords(t, sound, docs)), brief(sentRecords(t, faulty, docs))
	knownbugs.Expect(t, "shifted-lines-look-like-a-familys-labels", right == wrong, "the memo's own label goes to the scan, in "+wrong)
}
