package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/lab/knownbugs"
)

func TestNoOutputReplacesAnInputOrAFileOfTheProfile(t *testing.T) {
	firm, mail := newIdleCustomer(t), t.TempDir()
	home, run := firm.home, firm.run
	write := func(path, text string) string {
		if err := safefile.Write(path, []byte(text)); err != nil {
			t.Fatal(err)
		}
		return path
	}
	export := exportOf(t, 50, func(row int) (string, string) { return "", fmt.Sprint("note ", row) })
	for i := range 50 {
		write(filepath.Join(mail, "inbox", fmt.Sprint(i, ".txt")), fmt.Sprint("letter ", i))
	}
	id := firm.submit(export, "--cap", "100%", "--name", "export").ID.String()
	run(exitOK, "submit", mail, "--cap", "100%", "--name", "mail")
	folder, data := filepath.Join(home, "jobs", id), write(filepath.Join(t.TempDir(), "model.dat"), "weights")
	link := filepath.Join(t.TempDir(), "link.jsonl")
	if err := os.Symlink(export, link); err != nil {
		link = export
	}
	for _, line := range [][]string{
		{"results", "export", "--partial", "-o", export},
		{"results", "mail", "export", "--partial", "-o", link},
		{"results", "mail", "--partial", "-o", filepath.Join(mail, "inbox", "7.txt")},
		{"results", "mail", "--partial", "-o", filepath.Join(folder, "job.json")},
		{"finish", "export", export, "-o", filepath.Join(folder, "roll")},
		{"audit", "export", "--save", export},
		{"audit", "export", "--save", filepath.Join(home, "customer.token")},
		{"try", export, "-o", filepath.Join(folder, "job.json")},
		{"try", export, "--data", data, "-o", data},
		{"demo", export, "--data", data, "--results", data},
	} {
		before := must.Get(os.ReadFile(line[len(line)-1]))
		said := run(exitUsage, line...)
		if after := must.Get(os.ReadFile(line[len(line)-1])); !bytes.Equal(before, after) || !strings.Contains(said, "overwritten") {
			t.Fatalf("%v: %s", line, said)
		}
	}
	for _, dir := range []string{filepath.Dir(export), mail, home, folder} {
		labels, later := filepath.Join(dir, "labels.csv"), time.Now().Add(time.Minute)
		if err := os.Chtimes(write(labels, "earlier results"), later, later); err != nil {
			t.Fatal(err)
		}
		run(exitOK, "results", "mail", "export", "--partial", "-o", labels)
	}
	moved := filepath.Join(t.TempDir(), filepath.Base(export))
	if err := os.Rename(export, moved); err != nil {
		t.Fatal(err)
	}
	write(export, "another export")
	run(exitOK, "submit", moved, "--cap", "100%", "--name", "export")
	run(exitUsage, "results", "export", "--partial", "-o", moved)
}

func TestASavedAuditGoesWhereALinkLeads(t *testing.T) {
	firm, dir := newIdleCustomer(t), t.TempDir()
	firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail")
	firm.run(exitOK, "cancel", "mail")
	link, target := filepath.Join(dir, "latest"), filepath.Join(dir, "share", "mail.bundle")
	firm.run(exitOK, "audit", "mail", "--save", target)
	noError(t, os.WriteFile(target, []byte("last week's"), 0o600))
	if err := os.Symlink(target, link); err != nil {
		t.Skip(err)
	}
	firm.run(exitOK, "audit", "mail", "--save", link)
	firm.run(exitOK, "audit", "--bundle", target)
}

func TestAnAuditThatIsSavedToStandardOutputHasThatToItself(t *testing.T) {
	firm, path := newIdleCustomer(t), filepath.Join(t.TempDir(), "mail.bundle")
	firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail")
	firm.run(exitOK, "cancel", "mail")
	stream := must.Get(os.Create(path))
	defer func() { noError(t, stream.Close()) }()
	args := []string{"audit", "mail", "--save", path, "--home", firm.home}
	if code := Run(t.Context(), args, nil, stream, stream); code != exitUsage {
		t.Errorf("with standard error there too, the code is %d", code)
	}
	var errs strings.Builder
	if code := Run(t.Context(), args, nil, stream, &errs); code != exitOK || !strings.Contains(errs.String(), "Cluster fingerprint") {
		t.Errorf("code %d, %s", code, errs.String())
	}
	firm.run(exitOK, "audit", "--bundle", path)
}

func TestKnownResultsReplaceAnInputThatTheyDoNotKnow(t *testing.T) {
	firm, dir := newIdleCustomer(t), t.TempDir()
	export, moved, rows := filepath.Join(dir, "export.csv"), filepath.Join(dir, "moved.csv"), []byte("id,TextPath\n")
	for i := range 50 {
		rows = fmt.Appendf(rows, "D%d,%d.txt\n", i, i)
		noError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".txt")), fmt.Append(nil, "letter ", i), 0o600))
	}
	noError(t, os.WriteFile(export, rows, 0o600))
	firm.submit(export, "--cap", "100%", "--name", "export")
	noError(t, os.Rename(export, moved))
	var lost []string
	for _, input := range []string{moved, filepath.Join(dir, "7.txt")} {
		before := must.Get(os.ReadFile(input))
		Run(t.Context(), []string{"results", "export", "--partial", "-o", input, "--home", firm.home}, strings.NewReader(""), io.Discard, io.Discard)
		if !bytes.Equal(before, must.Get(os.ReadFile(input))) {
			lost = append(lost, filepath.Base(input))
		}
	}
	knownbugs.Expect(t, "results-overwrite-an-unknown-input", len(lost) > 0, fmt.Sprint("they replaced ", lost))
}
