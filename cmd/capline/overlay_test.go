package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestAMattersBatchesGiveOneOverlayUnderTheInputsNames(t *testing.T) {
	t.Parallel()
	p, wasm := newCluster(t), functiontest.Example(t)
	p.addWorkers("owner", 4)
	module, export := fileOf(t, "topics.wasm", string(wasm)), "Control Number,Parent ID,Text\n"
	var want []string
	for batch, flag := range []string{"--cap=100%", "--only-new"} {
		for i := 20 * batch; i < 20*batch+20; i += 2 {
			export += fmt.Sprintf("C-%d,,a contract %[1]d\nC-%d,C-%[1]d,an invoice %[1]d\n", i, i+1)
		}
		id := p.ok("submit", fileOf(t, "export.csv", export), "--name", fmt.Sprint("batch-", batch), "--function", module, "--cap=100%", flag, "--wait")
		for i := 20 * batch; i < 20*batch+20; i++ {
			want = append(want, fmt.Sprintf("þC-%d|%s||1|2||C-%d|%s|%xþ", i, []string{"legal", "finance"}[i%2], i-i%2, id, sha256.Sum256(wasm)))
		}
	}
	path := filepath.Join(t.TempDir(), "overlay.DAT")
	report := ask[summaryReport](p, "results", "batch-0", "batch-1", "-o", path, "--with", "family,run,function")
	written, err := os.ReadFile(path)
	must(t, err)
	want = slices.Concat([]string{"\ufeffþControl Number|label|problem|score|words|subject|family|run|functionþ"}, want, []string{""})
	if got := strings.Split(strings.ReplaceAll(string(written), "þ\x14þ", "|"), "\r\n"); !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
	if report.Summary.Counts["legal"] != 20 || report.Summary.Text != "finance 20 documents, 40 words\nlegal 20 documents, 40 words\n" {
		t.Errorf("the summary is %+v", report)
	}
	local := p.ok("try", fileOf(t, "export.csv", export), "--function", module, "--format", "tsv", "--with", "family,function")
	if got := p.ok("results", "batch-0", "batch-1", "--format", "tsv", "--with", "family,function"); got != local || !strings.HasPrefix(got, "Control Number\tlabel\t") {
		t.Errorf("got\n%s\nand a local run gives\n%s", got, local)
	}

	again := p.ok("rerun", "batch-0", "--wait")
	p.exits(2, "--with run", "results", "batch-0", again, "-o", path)
	if rows := p.ok("results", "batch-0", again, "--with", "run,family", "--id-heading", "Key"); strings.Count(rows, "\n") != 40 || !strings.HasPrefix(rows, "Key,") {
		t.Errorf("got\n%s", rows)
	}
}

func TestAFileIsNeverWrittenInAFormatThatItsNameBelies(t *testing.T) {
	t.Parallel()
	p, input := newPerson(t), folderOf(t, documents(1))
	for _, name := range []string{"out.xlsx", "out.avro", "out.csv.gz"} {
		p.exits(2, "--format", "try", input, "-o", filepath.Join(p.home, name))
		p.exits(2, "--format", "results", "any", "-o", filepath.Join(p.home, name))
	}
}
