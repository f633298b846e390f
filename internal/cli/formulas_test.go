package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/export"
	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

func writtenAs(t *testing.T, chosen export.Format, labels ...results.Label) (rows, said string, report export.Report) {
	var out, errs bytes.Buffer
	source := export.Source{Fields: []string{"note"}, Each: func(_ *export.Report, write func(results.Label) error) (err error) {
		for _, label := range labels {
			err = errors.Join(err, write(label))
		}
		return err
	}}
	report, err := resultsIn(printingTo(&out, &errs)).writeLabels(t.Context(), export.Options{Format: string(chosen)}, source)
	noError(t, err)
	return out.String(), errs.String(), report
}

func noted(label, note string) results.Label {
	return results.Label{ID: "-7", State: results.Accepted, Label: label, Fields: []function.Field{{Name: "note", Value: must.Get(json.Marshal(note))}}}
}

func TestGuardedCellsAreCounted(t *testing.T) {
	rows, said, report := writtenAs(t, export.CSV, noted("-1", "[0.03,-0.01]"), noted("=A1", "- one\n- two"))
	if want := "id,label,problem,note\n-7,-1,,\"[0.03,-0.01]\"\n-7,'=A1,,\"'- one\n'- two\"\n"; rows != want || report.Guarded != 2 || !strings.Contains(said, "2 cells got an apostrophe") {
		t.Errorf("%d were counted in %q: %s", report.Guarded, rows, said)
	}
}

func TestEveryRowOfJSONLinesHasEveryKey(t *testing.T) {
	rows, _, _ := writtenAs(t, export.JSONLines, noted("=A1", "x"), results.Label{ID: "B", State: results.Pending})
	if want := `{"id":"-7","label":"=A1","problem":"","note":"x"}` + "\n" + `{"id":"B","label":"","problem":"no result","note":null}` + "\n"; rows != want {
		t.Error(rows)
	}
}

func TestAnIDThatCouldRunAsAFormulaIsRefusedBeforeAnyRowUnlessAFlagChooses(t *testing.T) {
	t.Parallel()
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
	var report export.Report
	noError(t, json.Unmarshal([]byte(firm.run(exitOK, "try", input, "--guard-ids", "--json", "-o", filepath.Join(t.TempDir(), "labels.csv"))), &report))
	if said := firm.run(exitUsage, "demo", input, "--results", filepath.Join(t.TempDir(), "labels.csv")); report.Guarded != 1 || strings.Contains(said, "Started") {
		t.Errorf("%d IDs were counted, and demo says: %s", report.Guarded, said)
	}
}

func TestTheListOfWhatAnOwnerWasGivenChangesNoIDUnasked(t *testing.T) {
	for flags, want := range map[export.IDChoice]string{{}: "[]", {Exact: true}: "[[id] [-xK9]]", {Guard: true}: "[[id] ['-xK9]]"} {
		var out bytes.Buffer
		err := writeIDs(&out, []givenReport{{Documents: []string{"-xK9"}}}, false, flags)
		if got := fmt.Sprint(must.Get(csv.NewReader(&out).ReadAll())); got != want || (err == nil) != flags.IsSettled() {
			t.Errorf("%+v gave %s: %v", flags, got, err)
		}
	}
}
