package cli

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/intake"
	"capline/internal/customer/submit"
	"capline/internal/lab/knownbugs"
)

func exportOf(t *testing.T, documents int, cells func(row int) (family, text string)) string {
	var lines strings.Builder
	for row := range documents {
		family, text := cells(row)
		fmt.Fprintf(&lines, "{\"id\":\"D%d\",\"family\":%q,\"text\":%q}\n", row, family, text)
	}
	path := filepath.Join(t.TempDir(), "export.jsonl")
	if err := os.WriteFile(path, []byte(lines.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func planOf(t *testing.T, args ...string) (report planReport, code int) {
	code, stdout, stderr := runHere(t, append([]string{"plan", "--json"}, args...)...)
	if err := json.Unmarshal([]byte(stdout), &report); err != nil {
		t.Fatalf("%v: %s", err, stderr)
	}
	return report, code
}

func TestTheCapThatIsAdvisedForAnInputWorksAtEverySize(t *testing.T) {
	for documents := 40; documents < 1300; documents += 53 {
		input := exportOf(t, documents, func(row int) (string, string) { return "", fmt.Sprint("note ", row) })
		for _, owners := range []int{13, 20, 50, 100} {
			args := []string{input, "--owners", fmt.Sprint(owners)}
			held, _ := planOf(t, args...)
			advised := []float64{float64(held.SmallestCap)}
			if held.Terms.Documents = uint64(documents); held.Refusal == "" { // The job would open, and the console show it.
				advised = append(advised, jobtext.SmallestCapRegrouped(held.Terms, held.Plan, intake.DefaultDocsPerGroup).Share)
			}
			for _, least := range advised {
				if _, code := planOf(t, append(args, "--cap", words.Share(least))...); code != exitOK {
					t.Errorf("%d documents and %d owners are advised %v, and held", documents, owners, words.Share(least))
				}
			}
		}
	}
	if _, said, _ := runHere(t, "plan", "--groups", "100", "--owners", "6", "--cap", "50%", "--merge-margin", "2"); !strings.Contains(said, "fewer than 11 owners") {
		t.Errorf("with a margin it says:\n%s", said)
	}
}

func TestNoSmallerCapWorksThanTheOneThatIsAdvised(t *testing.T) {
	for _, documents := range []int{640, 1300, 2111} {
		input := exportOf(t, documents, func(row int) (string, string) { return "", fmt.Sprint("note ", row) })
		for _, owners := range []int{700, 1100, 1500, 2700} {
			args := []string{input, "--owners", fmt.Sprint(owners), "--cap"}
			steps := jobtext.CapSteps*4/owners - 2 // Four shares of each group take more.
			for code := exitHeld; code != exitOK; {
				steps++
				_, code = planOf(t, append(args, words.Share(float64(steps)/jobtext.CapSteps))...)
			}
			held, _ := planOf(t, append(args, "0.1%")...)
			held.Terms.Documents = uint64(documents)
			inConsole, want := jobtext.SmallestCapRegrouped(held.Terms, held.Plan, intake.DefaultDocsPerGroup), float64(steps)/jobtext.CapSteps
			if float64(held.SmallestCap) != want || inConsole.Share != want && !inConsole.Rough {
				t.Errorf("%d documents and %d owners run at %v, but plan advises %v and the console %v", documents, owners, want, held.SmallestCap, inConsole)
			}
		}
	}
}

func TestTheBuiltInClassifierIsCalledAStandIn(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 20, "", 0)
	for _, line := range [][]string{{"try", input}, {"submit", input, "--cap", "100%", "--name", "mail"}, {"status", "mail"}, {"finish", "mail", input}, {"results", "mail"}} {
		var said strings.Builder
		if code := Run(t.Context(), append(line, "--home", firm.home), nil, &said, &said); code != exitOK || !strings.Contains(said.String(), "a stand-in") {
			t.Errorf("%v exits with %d: %s", line, code, &said)
		}
	}
}

func TestCopiesOfATextShareAGroupOrAreCounted(t *testing.T) {
	input := exportOf(t, 1000, func(row int) (string, string) {
		switch {
		case row%25 == 0:
			return "", "the same mail"
		case row%100 == 1:
			return fmt.Sprint("F", row), "the same attachment"
		case row%100 == 2:
			return fmt.Sprint("F", row-1), fmt.Sprint("cover ", row)
		}
		return "", fmt.Sprint("note ", row)
	})
	for flags, want := range map[string]submit.Repeats{"--cap 50%": {Texts: 1, MostGroups: 10}, "--cap 2%": {Texts: 2, MostGroups: 10}, "--cap 50% --docs-per-group 2": {Texts: 2, MostGroups: 20}} {
		if report, _ := planOf(t, append([]string{input, "--owners", "1000"}, strings.Fields(flags)...)...); report.Repeats != want || report.Exposure.Whole.Documents != 1000 {
			t.Errorf("with %s the repeats are %+v, of %+v", flags, report.Repeats, report.Exposure.Whole)
		}
	}
}

func TestAGroupOfCopiesIsSmallEnoughForAnyLaterFunction(t *testing.T) {
	input := exportOf(t, 640, func(int) (string, string) { return "", "out of office" })
	if report, _ := planOf(t, input, "--owners", "1000", "--cap", "100%"); report.Terms.Groups != 10 {
		t.Errorf("there are %d groups", report.Terms.Groups)
	}
}

func TestAMistypedCommandLineGetsItsErrorAsJSON(t *testing.T) {
	if code, _, stderr := runHere(t, "jobs", "--bogus", "--json"); code != exitUsage || !json.Valid([]byte(stderr)) {
		t.Errorf("got %d and %q", code, stderr)
	}
}

func TestATextInSeveralFamiliesHasOneSetOfReaders(t *testing.T) {
	input := exportOf(t, 100, func(row int) (string, string) {
		return fmt.Sprint("F", row/2), []string{fmt.Sprint("cover ", row), "the same attachment"}[row%2]
	})
	report, _ := planOf(t, input, "--owners", "1000", "--cap", "50%")
	knownbugs.Expect(t, "same-text-in-several-families", report.Repeats.Texts > 0, fmt.Sprintf("one text is in %d groups", report.Repeats.MostGroups))
}

var benchInput = flag.String("input", "", "the `file` that BenchmarkPlan reads")

func BenchmarkPlan(b *testing.B) {
	if *benchInput == "" {
		b.Skip("it needs -input")
	}
	for b.Loop() {
		var said strings.Builder
		if Run(b.Context(), []string{"plan", *benchInput, "--owners", "5000", "--home", b.TempDir()}, nil, &said, &said) != exitOK {
			b.Fatal(said.String())
		}
	}
}
