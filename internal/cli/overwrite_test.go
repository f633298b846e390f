package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/customer/export"
)

func TestNotEvenOverwriteReplacesWhatTheCommandReadsOrAFileOfTheProfile(t *testing.T) {
	t.Parallel()
	firm, mail, shards, texts := newIdleCustomer(t), t.TempDir(), t.TempDir(), t.TempDir()
	write := func(text string, path ...string) string {
		noError(t, safefile.Write(filepath.Join(path...), []byte(text)))
		return filepath.Join(path...)
	}
	export := exportOf(t, 50, func(row int) (string, string) { return "", fmt.Sprint("note ", row) })
	folder := filepath.Join(firm.home, "jobs", firm.submit(export, "--cap", "100%", "--name", "export").ID.String())
	firm.run(exitOK, "cancel", "export")
	data, bundle, link := write("weights", t.TempDir(), "model.dat"), filepath.Join(t.TempDir(), "old.bundle"), filepath.Join(t.TempDir(), "link.jsonl")
	if err := os.Symlink(export, link); err != nil {
		link = export
	}
	labels := filepath.Join(t.TempDir(), "labels.jsonl")
	firm.run(exitOK, "audit", "export", "--save", bundle)
	firm.run(exitOK, "try", export, "-o", labels)
	for _, line := range [][]string{
		{"try", export, "-o", export},
		{"try", labels, "--text-column", "label", "-o", labels},
		{"finish", "export", export, "-o", link},
		{"demo", export, "--results", link},
		{"try", mail, "-o", write("letter", mail, "inbox", "7.txt")},
		{"try", shards, "-o", write(`{"id":"A","text":"letter"}`+"\n", shards, "train.jsonl")},
		{"try", write("id,TextPath\nA,7.txt\n", texts, "export.csv"), "-o", write("letter", texts, "7.txt")},
		{"try", export, "--data", data, "-o", data},
		{"demo", export, "--data", data, "--results", data},
		{"audit", "export", "--against", bundle, "--save", bundle},
		{"results", "export", "--partial", "-o", filepath.Join(folder, "job.json")},
		{"finish", "export", export, "-o", filepath.Join(folder, "roll")},
		{"audit", "export", "--save", filepath.Join(firm.home, "customer.token")},
	} {
		if firm.replaces(slices.Insert(line, 1, "--overwrite")...) {
			t.Fatalf("%v replaced its file", line)
		}
	}
}

func TestASavedAuditGoesWhereALinkLeads(t *testing.T) {
	t.Parallel()
	firm, dir := newIdleCustomer(t), t.TempDir()
	firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail")
	firm.run(exitOK, "cancel", "mail")
	link, target := filepath.Join(dir, "latest"), filepath.Join(dir, "share", "mail.bundle")
	firm.run(exitOK, "audit", "mail", "--save", target)
	if err := os.Symlink(target, link); err != nil {
		t.Skip(err)
	}
	firm.run(exitOK, "audit", "mail", "--save", link)
	noError(t, os.WriteFile(target, []byte("of last week"), 0o600))
	firm.run(exitOK, "audit", "mail", "--save", link, "--overwrite")
	firm.run(exitOK, "audit", "--bundle", target)
}

func TestAnAuditThatIsSavedToStandardOutputHasThatToItself(t *testing.T) {
	t.Parallel()
	firm, path := newIdleCustomer(t), filepath.Join(t.TempDir(), "mail.bundle")
	firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail")
	firm.run(exitOK, "cancel", "mail")
	stream := must.Get(os.Create(path))
	defer func() { noError(t, stream.Close()) }()
	args := []string{"audit", "mail", "--save", path, "--home", firm.home}
	if code := Run(t.Context(), args, nil, stream, stream); code != exitUsage {
		t.Errorf("with standard error there too, the code is %d", code)
	}
	noError(t, stream.Close())
	stream = must.Get(os.Create(path)) // A shell empties it for each command.
	var errs strings.Builder
	if code := Run(t.Context(), args, nil, stream, &errs); code != exitOK || !strings.Contains(errs.String(), "Cluster fingerprint") {
		t.Errorf("code %d, %s", code, errs.String())
	}
	firm.run(exitOK, "audit", "--bundle", path)
}

// replaces runs a command whose last word is a file, and reports whether that changed.
func (c idleCustomer) replaces(args ...string) bool {
	path := args[len(args)-1]
	before := must.Get(os.ReadFile(path))
	var said strings.Builder
	code := Run(c.t.Context(), append(args, "--home", c.home), strings.NewReader(""), io.Discard, &said)
	changed := !bytes.Equal(before, must.Get(os.ReadFile(path)))
	if !changed && (code != exitUsage || !strings.Contains(said.String(), "would overwrite")) {
		c.t.Errorf("%v exits with %d: %s", args, code, &said)
	}
	return changed
}

func TestAFileThatTheProfileDidNotWriteNeedsOverwriteWhateverItLooksLike(t *testing.T) {
	t.Parallel()
	firm, input, path := newIdleCustomer(t), batchOf(t, 0, 20, "", 0), filepath.Join(t.TempDir(), "rows.csv")
	firm.submit(input, "--cap", "100%", "--name", "mail")
	firm.run(exitOK, "cancel", "mail")
	for _, content := range []string{
		"id,text\nA,my only copy\n", `{"id":"A","label":"spam","tweet":"my only copy"}`, "id,label,problem\nA,spam,\n", "pending", "\n", "capline audit bundle\nof last week",
	} {
		for _, line := range [][]string{
			{"results", "mail", "--partial", "-o", path}, {"finish", "mail", input, "-o", path}, {"audit", "mail", "--save", path}, {"try", input, "-o", path}, {"demo", input, "--results", path},
		} {
			noError(t, os.WriteFile(path, []byte(content), 0o600))
			if firm.replaces(line...) {
				t.Errorf("%v replaced %q", line, content)
			}
			if line[0] != "demo" && !firm.replaces(slices.Insert(line, 1, "--overwrite")...) {
				t.Errorf("%v kept %q in spite of --overwrite", line, content)
			}
		}
	}
}

func TestOutputIsReplacedOnlyAsAndWhereThisProfileWroteIt(t *testing.T) {
	firm, colleague, dir := newIdleCustomer(t), newIdleCustomer(t), t.TempDir()
	first, second, path, copied := batchOf(t, 0, 20, "", 0), batchOf(t, 20, 20, "", 0), filepath.Join(dir, "labels.csv"), filepath.Join(dir, "copy.csv")
	firm.run(exitOK, "try", first, "-o", path)
	rows := must.Get(os.ReadFile(path))
	noError(t, os.WriteFile(copied, rows, 0o600))
	if colleague.replaces("try", second, "-o", path) || firm.replaces("try", second, "-o", copied) {
		t.Error("another profile's file, or a copy, was replaced")
	}
	t.Chdir(dir)
	if !firm.replaces("try", second, "-o", "labels.csv") {
		t.Error("the profile's own file was kept, under another spelling of its name")
	}
	rows, written := must.Get(os.ReadFile(path)), must.Get(os.Stat(path)).ModTime()
	rows[len(rows)-3]++
	noError(t, os.WriteFile(path, rows, 0o600))
	noError(t, os.Chtimes(path, written, written))
	if firm.replaces("try", first, "-o", path) {
		t.Error("a corrected label was lost")
	}
}

func TestAFileThatAppearsOrChangesWhileTheOutputIsMadeStays(t *testing.T) {
	a, dir := &session{home: t.TempDir()}, t.TempDir()
	to := export.Destination{Path: filepath.Join(dir, "labels.csv")}
	rows := func(w io.Writer) error {
		_, err := io.WriteString(w, "rows")
		return err
	}
	for _, wasWritten := range []bool{false, true} {
		if wasWritten {
			noError(t, os.Remove(to.Path))
			noError(t, a.guard().Write(t.Context(), to, rows))
		}
		noError(t, a.guard().Check(t.Context(), to))
		err := a.guard().Write(t.Context(), to, func(w io.Writer) error {
			noError(t, os.WriteFile(to.Path, []byte("my only copy"), 0o600))
			return rows(w)
		})
		if kept := must.Get(os.ReadFile(to.Path)); exitCode(err) != exitUsage || string(kept) != "my only copy" || len(must.Get(os.ReadDir(dir))) != 1 {
			t.Errorf("the file has %q: %v", kept, err)
		}
	}
}

func TestOutputThatNamesStandardOutputKeepsWhatItsFileHad(t *testing.T) {
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log.csv")))
	defer func() { noError(t, log.Close()) }()
	must.Get(log.WriteString("earlier\n"))
	code := Run(t.Context(), []string{"try", batchOf(t, 0, 20, "", 0), "-o", log.Name(), "--home", t.TempDir()}, nil, log, io.Discard)
	if got := string(must.Get(os.ReadFile(log.Name()))); code != exitOK || !strings.HasPrefix(got, "earlier\nid,label,problem\n") {
		t.Errorf("code %d, and the file has %q", code, got)
	}
}
