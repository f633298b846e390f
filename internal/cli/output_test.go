package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"capline/client"
	"capline/internal/base/terminal"
	"capline/internal/customer/export"
	"capline/internal/customer/results"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const hostile = "a\x1b]0;title\a\x9b2J\u009b\u202e\r\nforged\tline\x7f"

func FuzzTextCannotSteerATerminal(f *testing.F) {
	f.Add(hostile)
	f.Add("Müller & Söhne 法律")
	f.Fuzz(func(t *testing.T, text string) {
		var p page
		p.linef("%s", text)
		p.row(text, text)
		var line bytes.Buffer
		if err := terminal.WriteJSON(&line, text); err != nil {
			t.Fatal(err)
		}
		if all := string(p.bytes()) + line.String(); strings.Count(all, "\n") != 3 || !utf8.ValidString(all) ||
			strings.ContainsFunc(strings.ReplaceAll(all, "\n", ""), terminal.Steers) {
			t.Errorf("%q came out as %q", text, all)
		}
		var back string
		if err := json.Unmarshal(line.Bytes(), &back); err != nil || utf8.ValidString(text) && back != text {
			t.Errorf("%q came back from JSON as %q: %v", text, back, err)
		}
	})
}

func TestHostileNamesCannotSteerTheStatusOrAnError(t *testing.T) {
	var out bytes.Buffer
	a := statusIn(printingTo(&out, &out))
	a.home = t.TempDir()
	status := client.JobStatus{Name: hostile, Customer: hostile, Names: map[ident.Enrollment]string{1: hostile}}
	status.Reason, status.Overruns = hostile, []job.Overrun{{Enrollments: []ident.Enrollment{1}, Groups: []uint32{7}}}
	if err := errors.Join(a.showStatus(status, true), a.emit(nil, func(p *page) { printJobs(p, []client.JobStatus{status}) })); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(out.String(), "\nforged") {
		t.Errorf("a name forged a line:\n%s", &out)
	}
	a.report(errors.New(hostile))
	if strings.ContainsFunc(strings.ReplaceAll(out.String(), "\n", ""), terminal.Steers) {
		t.Errorf("an escape got through: %q", &out)
	}
}

func TestCSVKeepsEveryRowOfALargeJob(t *testing.T) {
	const rows, awkward = 20_000, `a "b", c`
	var out bytes.Buffer
	report, err := resultsIn(printingTo(&out, io.Discard)).writeLabels(t.Context(), export.Options{}, export.Source{Each: func(_ *export.Report, write func(results.Label) error) (err error) {
		for range rows {
			err = errors.Join(err, write(results.Label{ID: awkward, Label: "spam"}))
		}
		return err
	}})
	table, parseErr := csv.NewReader(&out).ReadAll()
	if err != nil || parseErr != nil || report.Labelled != rows || len(table) != rows+1 || table[rows][0] != awkward {
		t.Errorf("got %d rows and %+v: %v, %v", len(table), report, err, parseErr)
	}
}

func TestAFailedDownloadLeavesTheOldFile(t *testing.T) {
	dir := t.TempDir()
	path, lost := filepath.Join(dir, "labels.csv"), errors.New("lost")
	if err := os.WriteFile(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := export.Guard{}.Write(t.Context(), export.Destination{Path: path, Overwrite: true}, func(w io.Writer) error {
		_, err := io.WriteString(w, "half")
		return errors.Join(err, lost)
	})
	kept, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); !errors.Is(err, lost) || string(kept) != "old" || len(files) != 1 {
		t.Errorf("the folder has %v, with %q: %v", files, kept, err)
	}
}

func printingTo(stdout, stderr io.Writer) *session { return &newApp(nil, stdout, stderr).session }

func statusIn(s *session) *statusCommands { return &statusCommands{&jobFolders{session: s}} }

func resultsIn(s *session) *resultCommands { return &resultCommands{statusIn(s), &inputCommands{s}} }
