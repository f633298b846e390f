package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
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
		if err := os.Chtimes(write(labels, "id,label,problem\nA,earlier,\n"), later, later); err != nil {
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
	noError(t, os.WriteFile(target, []byte("capline audit bundle\nof last week"), 0o600))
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

// replaces runs a command whose last word is a file, and reports whether that changed.
func (c idleCustomer) replaces(args ...string) bool {
	path := args[len(args)-1]
	before := must.Get(os.ReadFile(path))
	code := Run(c.t.Context(), append(args, "--home", c.home), strings.NewReader(""), io.Discard, io.Discard)
	changed := !bytes.Equal(before, must.Get(os.ReadFile(path)))
	if !changed && code != exitUsage {
		c.t.Errorf("%v exits with %d", args, code)
	}
	return changed
}

// movedExport submits rows of some form, and moves their file.
func (c idleCustomer) movedExport(name, header, row string, flags ...string) (id, moved string) {
	path, rows := filepath.Join(c.t.TempDir(), name), []byte(header)
	for i := range 20 {
		rows = fmt.Appendf(rows, row+"\n", i, name)
	}
	noError(c.t, os.WriteFile(path, rows, 0o600))
	id, moved = c.submit(append(flags, path, "--cap", "100%")...).ID.String(), filepath.Join(c.t.TempDir(), name)
	noError(c.t, os.Rename(path, moved))
	return id, moved
}

func TestNoOutputReplacesAnInputWhereverItLies(t *testing.T) {
	firm, dir := newIdleCustomer(t), t.TempDir()
	export, moved, rows := filepath.Join(dir, "export.csv"), filepath.Join(dir, "moved.csv"), []byte("id,TextPath\n")
	for i := range 50 {
		rows = fmt.Appendf(rows, "D%d,%d.txt\n", i, i)
		noError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".txt")), fmt.Append(nil, "letter ", i), 0o600))
	}
	noError(t, os.WriteFile(export, rows, 0o600))
	firm.submit(export, "--cap", "100%", "--name", "export")
	firm.run(exitOK, "cancel", "export")
	noError(t, os.Rename(export, moved))
	other := batchOf(t, 0, 20, "", 0)
	_, labelled := firm.movedExport("labelled.jsonl", "", `{"id":"A%d","label":"spam","text":"%[2]s %[1]d"}`)
	_, joined := firm.movedExport("joined.csv", "id,label,problem,text\n", "B%d,spam,,%[2]s %[1]d")
	_, tickets := firm.movedExport("tickets.csv", "id,label,problem\n", "C%d,hardware,%[2]s %[1]d", "--text-column", "problem")
	for _, input := range []string{moved, filepath.Join(dir, "7.txt"), labelled, joined, tickets} {
		for _, line := range [][]string{
			{"results", "export", "--partial", "-o"}, {"finish", "export", moved, "-o"}, {"audit", "export", "--save"}, {"try", other, "-o"}, {"demo", other, "--cap", "100%", "--results"},
		} {
			if firm.replaces(append(line, input)...) {
				t.Fatalf("%v replaced %s", line, input)
			}
		}
	}
	for name, form := range map[string][2]string{
		"tweets.jsonl": {"", `{"id":"E%d","label":"spam","tweet":"%[2]s %[1]d"}`},
		"tweets.csv":   {"id,label,problem,tweet\n", `F%d,spam,,"%[2]s, %[1]d"`},
		"tweets.dat":   {"þidþ\x14þlabelþ\x14þproblemþ\x14þtweetþ\r\n", "þG%dþ\x14þspamþ\x14þþ\x14þ\"%[2]s\"®%[1]dþ\r"},
	} {
		if id, input := firm.movedExport(name, form[0], form[1], "--text-column", "tweet"); firm.replaces("results", id, "--partial", "-o", input) {
			t.Errorf("its own job's results replaced %s", name)
		}
	}
}

func TestOutputReplacesAnEmptyFileAndEarlierOutput(t *testing.T) {
	t.Parallel()
	release, firm, dir := clustertest.Release(t, "7781b03"), newIdleCustomer(t), t.TempDir()
	module, path := filepath.Join(dir, "topics.wasm"), filepath.Join(dir, "rows")
	noError(t, os.WriteFile(module, functiontest.Example(t), 0o600))
	firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail")
	firm.run(exitOK, "cancel", "mail")
	other, results := batchOf(t, 100, 10, "F", 3), []string{"results", "mail", "--partial", "-o", path}
	for _, format := range []string{"csv", "tsv", "dat", "jsonl"} {
		for _, flags := range [][]string{nil, {"--with", "family,run,function", "--id-heading", `Path, "old"`}, {"--function", module}} {
			line := append([]string{"try", other, "--format", format, "-o", path, "--home", firm.home}, flags...)
			if said, err := exec.CommandContext(t.Context(), release, line...).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
			firm.run(exitOK, results...)
			firm.run(exitOK, line...)
			firm.run(exitOK, results...)
		}
		firm.run(exitOK, append(results, "--format", format)...)
	}
	firm.run(exitOK, "audit", "mail", "--save", path)
	firm.run(exitOK, results...)
	for _, earlier := range []string{"", firm.run(exitOK, "results", "mail", "--partial", "--summary", "--json"), "id,label,problem\n", "id,label,problem\nA,spam,unchecked: a merge\nB,sp"} {
		noError(t, os.WriteFile(path, []byte(earlier), 0o600))
		firm.run(exitOK, results...)
	}
}

func TestResultsThatLieAmongTheDocumentsAreReplacedUnlessTheyAreOne(t *testing.T) {
	firm, mail := newIdleCustomer(t), t.TempDir()
	for i := range 20 {
		noError(t, os.WriteFile(filepath.Join(mail, fmt.Sprint(i, ".txt")), fmt.Append(nil, "letter ", i), 0o600))
	}
	labels, exhibit := filepath.Join(mail, "labels.csv"), filepath.Join(mail, "exhibit.csv")
	firm.run(exitOK, "try", mail, "-o", labels)
	noError(t, os.WriteFile(exhibit, []byte("id,label,problem\nA,spam,\n"), 0o600))
	for range 2 {
		firm.submit(mail, "--cap", "100%", "--name", "mail", "--is-document", "exhibit.csv")
		firm.run(exitOK, "results", "mail", "--partial", "-o", labels)
		firm.run(exitUsage, "results", "mail", "--partial", "-o", exhibit)
	}
}

func TestNoOutputReplacesAnInputWhateverTheOrderOfItsColumns(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	other := batchOf(t, 0, 20, "", 0)
	for i, form := range []struct{ kind, header, row, flags string }{
		{"jsonl", "", `{"text":"%[2]s %[1]d","label":"spam","id":"%[2]s-%[1]d"}`, ""},
		{"jsonl", "", `{"text":"%[2]s %[1]d","label":"spam","key":"%[2]s-%[1]d"}`, "--id-column key"},
		{"csv", "text,label,problem,id\n", `%[2]s %[1]d,spam,,%[2]s-%[1]d`, ""},
		{"jsonl", "", `{"code":"%[2]s %[1]d","label":"spam","function":"%[2]s-%[1]d"}`, "--text-column code --id-column function"},
		{"jsonl", "", `{"id":"%[2]s-%[1]d","label":"spam","function":"%[2]s %[1]d"}`, "--text-column function"},
		{"jsonl", "", `{"id":"%[2]s-%[1]d","label":"%[2]s %[1]d"}`, "--text-column label"},
		{"csv", "id,label,problem\n", `%[2]s-%[1]d,,%[2]s %[1]d`, "--text-column problem"},
	} {
		id, input := firm.movedExport(fmt.Sprint(i, ".", form.kind), form.header, form.row, strings.Fields(form.flags)...)
		if firm.replaces("results", id, "--partial", "-o", input) || form.flags != "--text-column label" && firm.replaces("try", other, "-o", input) {
			t.Errorf("%s%s was replaced", form.header, form.row)
		}
	}
	paths := filepath.Join(t.TempDir(), "paths.jsonl")
	noError(t, os.WriteFile(paths, []byte(`{"path":"1.txt","label":"spam","id":"A"}`), 0o600))
	firm.run(exitUsage, "try", other, "-o", paths)
}

func TestResultsWhoseIDsLookLikeDocumentsAreReplaced(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	flags := []string{"--id-column", "text", "--text-column", "text"}
	id, input := firm.movedExport("words.csv", "text,note\n", "%[2]s %[1]d,none", flags...)
	for _, line := range [][]string{{"results", id, "--partial"}, append([]string{"try", input}, flags...)} {
		for _, form := range [][]string{{"--format", "csv"}, {"--format", "tsv"}, {"--format", "jsonl", "--id-heading", "path"}, {"--format", "jsonl", "--id-heading", "body"}} {
			again := slices.Concat(line, form, []string{"-o", filepath.Join(t.TempDir(), "rows")})
			firm.run(exitOK, again...)
			firm.run(exitOK, again...)
		}
	}
}

func TestResultsAreReplacedThoughTheirFirstIDIsAnotherJobsText(t *testing.T) {
	t.Parallel()
	firm, labels := newIdleCustomer(t), filepath.Join(t.TempDir(), "labels.csv")
	id, _ := firm.movedExport("answers.csv", "id,text,note\n", "B%[1]d,%[1]d,%[2]s")
	noError(t, os.WriteFile(labels, []byte("id,label,problem\n1,spam,\n"), 0o600))
	firm.run(exitOK, "results", id, "--partial", "-o", labels)
}

func TestAShardOfTheJobsFolderIsNotReplacedThoughResultsBesideItAre(t *testing.T) {
	t.Parallel()
	firm, data := newIdleCustomer(t), t.TempDir()
	// Nothing in its first row tells it from results.
	shard, rows := filepath.Join(data, "train.jsonl"), []byte(`{"id":"A","label":"spam","tweet":""}`+"\n")
	for i := range 20 {
		rows = fmt.Appendf(rows, `{"id":"A%d","label":"spam","tweet":"review %[1]d"}`+"\n", i)
	}
	noError(t, os.WriteFile(shard, rows, 0o600))
	noError(t, os.Mkdir(filepath.Join(data, ".out"), 0o700))
	for range 2 {
		firm.submit(data, "--cap", "100%", "--name", "set", "--text-column", "tweet")
		firm.run(exitUsage, "results", "set", "--partial", "-o", shard)
		firm.run(exitOK, "results", "set", "--partial", "-o", filepath.Join(data, "labels.jsonl"))
		firm.run(exitOK, "results", "set", "--partial", "-o", filepath.Join(data, ".out", "labels.jsonl"))
	}
}

func TestAPlaceholderIsReplacedUnlessItIsADocument(t *testing.T) {
	t.Parallel()
	firm, dir := newIdleCustomer(t), t.TempDir()
	id, input := firm.movedExport("notes.csv", "id,text\n", "A%d,%[2]s %[1]d")
	path := filepath.Join(dir, "labels.csv")
	for content, want := range map[string]bool{
		"pending": true, "old\r\n": true, "\n": true, "capline: no placer answered, try again\n": true,
		"notes.csv 7": false, "id,text\rA,one\r": false, "id,text\nA,one": false, `{"id":"A","text":"one"}`: false, "\x1f\x8b": false, strings.Repeat("long ", 300): false,
	} {
		noError(t, os.WriteFile(path, []byte(content), 0o600))
		if firm.replaces("results", id, "--partial", "-o", path) != want {
			t.Errorf("%.30q: replaced is not %v", content, want)
		}
	}
	noError(t, os.WriteFile(path, []byte("pending"), 0o600))
	firm.run(exitUsage, "try", dir, "-o", path)
	firm.run(exitOK, "try", input, "-o", path)
}

func TestNoProblemIsTakenForADocument(t *testing.T) {
	labels := []client.Label{{State: client.Pending}, {State: client.Disputed}, {State: client.Unchecked}}
	for failure := range exchange.FailureKinds + 1 {
		labels = append(labels, client.Label{State: client.Failed, Failure: failure})
	}
	for _, label := range labels {
		if (writing{}).hasDocument([]intake.Cell{{Heading: "id"}, {Heading: "label"}, {Heading: "problem", Text: problemOf(label)}}) {
			t.Error(problemOf(label))
		}
	}
}

func TestAFunctionsOwnFieldIsNoDocument(t *testing.T) {
	w, row := writing{}, []intake.Cell{{Heading: "id"}, {Heading: "label"}, {Heading: "text", Text: "translated"}}
	if !w.hasDocument(row) {
		t.Error("a text was taken for a field")
	}
	if w.fields = func() []string { return []string{"text"} }; w.hasDocument(row) {
		t.Error("a field was taken for a text")
	}
}

func TestKnownResultsReplaceAnInputThatHasTheirForm(t *testing.T) {
	firm := newIdleCustomer(t)
	_, input := firm.movedExport("tweets.jsonl", "", `{"id":"A%d","label":"spam","tweet":"%[2]s %[1]d"}`, "--text-column", "tweet")
	other := firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%").ID.String()
	knownbugs.Expect(t, "output-replaces-an-input-like-results", firm.replaces("results", other, "--partial", "-o", input), "they replaced another job's input")
}
