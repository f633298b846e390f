package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

func TestOnlyFormulasAreChangedForSpreadsheets(t *testing.T) {
	for cell, want := range map[string]string{
		"=1+1": "'=1+1", "+x": "'+x", "-1+cmd": "'-1+cmd", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "\t=1": "\t'=1", "＝1": "'＝1", "-2+3": "'-2+3",
		"'=1+1": "''=1+1", "'-1": "''-1", "ABC-001": "ABC-001", "'quoted'": "'quoted'", "": "", "-1e": "'-1e", "[1,-2,=A1]": "[1,-2,'=A1]",
		"x;=2+2;": "x;'=2+2;", "x\t=3": "x\t'=3", "a,\"=1": "a,'\"=1", "a\n @b|+c": "a\n' @b|'+c", "-1,2+x": "'-1,2+x", "a;-1,2+x": "a;'-1,2+x",
	} {
		if got := spreadsheetText(cell); got != want {
			t.Errorf("%q became %q, want %q", cell, got, want)
		}
	}
}

func TestNumbersAndListsOfThemAreNeverChanged(t *testing.T) {
	for _, number := range []string{"-1", "+1", "-0.5", "-.5", "-5.", "-1e-05", "-1.2E+30", "-12%", "-1,5", "-Inf", "-Infinity"} {
		for _, form := range []string{"N", "N,N", "N; N", "N|N", "N\tN", "N N", "[N,N,N]", "[N, null, N]", "[[N,N],[N,N]]", "[N N\n N N]", "(N, N)", "[\n  N,\n  N\n]", `{"v":[N,N],"by":"a-b"}`, "a; b-c, N"} {
			if cell := strings.ReplaceAll(form, "N", number); spreadsheetText(cell) != cell {
				t.Errorf("%q became %q", cell, spreadsheetText(cell))
			}
		}
	}
}

func TestNoWayOfDividingAGuardedCellLeavesAFormulaThatNamesAnything(t *testing.T) {
	random, live := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`^[" ]*([=@]|[-+].*[x=@])`)
	pieces := []string{"-1", "+2.5", "-", "=", "@", "x", "x(", " ", `"`, "'", ",", ";", "|", "\t", "\n", "[", "]", "3"}
	for range 50_000 {
		var cell string
		for range 1 + random.IntN(8) {
			cell += pieces[random.IntN(len(pieces))]
		}
		safe := spreadsheetText(cell)
		for _, divide := range []string{"", ",", ";", "|", "\t", ",;", ",;|\t"} {
			for part := range strings.FieldsFuncSeq(safe, func(r rune) bool { return strings.ContainsRune(divide+"\n", r) }) {
				if live.MatchString(part) {
					t.Fatalf("%q became %q, which has %q when divided at %q", cell, safe, part, divide)
				}
			}
		}
	}
}

func writtenAs(t *testing.T, chosen format, labels ...results.Label) (rows, said string, report labelReport) {
	var out, errs bytes.Buffer
	source := labelSource{fields: []string{"note"}, each: func(_ *labelReport, write func(results.Label) error) (err error) {
		for _, label := range labels {
			err = errors.Join(err, write(label))
		}
		return err
	}}
	report, err := (&app{stdout: &out, stderr: &errs}).writeLabels(labelFlags{format: string(chosen)}, source)
	noError(t, err)
	return out.String(), errs.String(), report
}

func noted(label, note string) results.Label {
	return results.Label{ID: "-7", State: results.Accepted, Label: label, Fields: []function.Field{{Name: "note", Value: jsonText(note)}}}
}

func TestGuardedCellsAreCounted(t *testing.T) {
	rows, said, report := writtenAs(t, csvFormat, noted("-1", "[0.03,-0.01]"), noted("=A1", "- one\n- two"))
	if want := "id,label,problem,note\n-7,-1,,\"[0.03,-0.01]\"\n-7,'=A1,,\"'- one\n'- two\"\n"; rows != want || report.Guarded != 2 || !strings.Contains(said, "2 cells got an apostrophe") {
		t.Errorf("%d were counted in %q: %s", report.Guarded, rows, said)
	}
}

func TestEveryRowOfJSONLinesHasEveryKey(t *testing.T) {
	rows, _, _ := writtenAs(t, jsonFormat, noted("=A1", "x"), results.Label{ID: "B", State: results.Pending})
	if want := `{"id":"-7","label":"=A1","problem":"","note":"x"}` + "\n" + `{"id":"B","label":"","problem":"no result","note":null}` + "\n"; rows != want {
		t.Error(rows)
	}
}

func TestAnIDThatCouldRunAsAFormulaIsRefusedBeforeAnyRowUnlessAFlagChooses(t *testing.T) {
	firm, input := newIdleCustomer(t), filepath.Join(t.TempDir(), "videos.jsonl")
	var rows []byte
	for i := range 10_000 { // They fill more than a buffer.
		rows = fmt.Appendf(rows, `{"id":"video%d","text":"note %[1]d"}`+"\n", i)
	}
	noError(t, os.WriteFile(input, append(rows, `{"id":"-xK9","text":"last"}`...), 0o600))
	firm.submit(input, "--cap", "100%", "--name", "videos", "--docs-per-group", "100")
	for _, line := range [][]string{{"try", input}, {"results", "videos", "--partial"}, {"finish", "videos", input, "--format", "tsv"}} {
		var out, errs strings.Builder
		code := Run(t.Context(), append(line, "--home", firm.home), nil, &out, &errs)
		if said := errs.String(); code != exitUsage || out.Len() > 0 || !strings.Contains(said, "--exact-ids") || !strings.Contains(said, "--guard-ids") {
			t.Errorf("%v exits with %d after %d bytes: %s", line, code, out.Len(), said)
		}
		for flag, want := range map[string]string{"--exact-ids": "\n-xK9", "--guard-ids": "\n'-xK9", "--format=jsonl": `"-xK9"`, "--format=dat": "þ-xK9þ", "--summary": "10,001"} {
			if !strings.Contains(firm.run(exitOK, append(line, flag)...), want) {
				t.Errorf("%v %s lacks %q", line, flag, want)
			}
		}
	}
	var report labelReport
	noError(t, json.Unmarshal([]byte(firm.run(exitOK, "try", input, "--guard-ids", "--json", "-o", filepath.Join(t.TempDir(), "labels.csv"))), &report))
	if said := firm.run(exitUsage, "demo", input, "--results", filepath.Join(t.TempDir(), "labels.csv")); report.Guarded != 1 || strings.Contains(said, "Started") {
		t.Errorf("%d IDs were counted, and demo says: %s", report.Guarded, said)
	}
}

func TestTheListOfWhatAnOwnerWasGivenChangesNoIDUnasked(t *testing.T) {
	for flags, want := range map[idFlags]string{{}: "[]", {exact: true}: "[[id] [-xK9]]", {guard: true}: "[[id] ['-xK9]]"} {
		var out bytes.Buffer
		err := writeIDs(&out, []givenReport{{Documents: []string{"-xK9"}}}, false, flags)
		if got := fmt.Sprint(must.Get(csv.NewReader(&out).ReadAll())); got != want || (err == nil) != flags.isSettled() {
			t.Errorf("%+v gave %s: %v", flags, got, err)
		}
	}
}
