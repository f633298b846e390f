package main

import (
	"encoding/csv"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"capline/internal/customer/export"
)

var fieldsOnWorkers = flag.Bool("fields-on-workers", false, "run fields and windows on real workers, which takes two minutes of processor time")

func skipUnlessFieldsOnWorkers(t *testing.T) {
	if !*fieldsOnWorkers {
		t.Skip("each worker compiles the module for each run: pass -fields-on-workers")
	}
}

func TestFieldsOfWholeDocumentsComeFromWorkersAsFromThisMachine(t *testing.T) {
	skipUnlessFieldsOnWorkers(t)
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 4)
	tableOf := func(firstSender string) string {
		table := "DocID,From,Text,Hot\n"
		for i := range 20 {
			sender, text := fmt.Sprint("=Ann", i), fmt.Sprintf("Note %d of 1999", i)
			switch i {
			case 0:
				sender = firstSender
			case 7:
				text += strings.Repeat(" and so on", 100)
			}
			table += fmt.Sprintf("D%d,%s,%s,%v\n", i, sender, text, i%2 == 0)
		}
		return fileOf(t, "mail.csv", table)
	}
	const fields = `"prompt": "{From}: {document}", "fields": [{"name": "hot", "type": "boolean", "prompt": "Hot?"}, {"name": "day", "type": "date", "prompt": "When?"},
		{"name": "who", "type": "list", "prompt": "Who?", "max_tokens": 6}, {"name": "proof", "type": "quote", "prompt": "Why?", "max_tokens": 6}]}`
	mail, whole, windows := tableOf("Bo"), fileOf(t, "whole.json", "{"+fields), fileOf(t, "windows.json", `{"long": "windows", `+fields)
	model := []string{"--model", tinyModel("prompt"), "--include-column", "From", "--params"}
	p.exits(2, "--include-column", "submit", mail, "--model", tinyModel("prompt"), "--params", whole)

	first := p.ok(slices.Concat([]string{"submit", mail, "--cap", "100%", "--docs-per-group", "1"}, model, []string{whole})...)
	if rows := p.exits(7, "too long", "results", first, "--wait").stdout; !strings.Contains(rows, "\nD7,,\"too long") || strings.Count(rows, "too long") != 1 {
		t.Errorf("the rows are\n%s", rows)
	}
	second := p.ok("rerun", first, "--failed", "--params", windows)
	try := slices.Concat([]string{"try", mail}, model, []string{windows})
	got, want := p.ok("results", second, "--wait", "--carry", "From"), p.ok(append(try, "--carry", "From")...)
	rows, err := csv.NewReader(strings.NewReader(got)).ReadAll()
	if got != want || err != nil || strings.Join(rows[0], " ") != "id label problem hot hot_score hot_at day who proof proof_at truncated From" || rows[2][11] != "'=Ann1" {
		t.Errorf("the job gave\n%s\nand this machine\n%s", got, want)
	}
	p.ok("audit", second)

	ofJob, here := ask[export.Report](p, "results", second, "--truth", "Hot", "--summary"), ask[export.Report](p, append(try, "--truth", "Hot", "--summary")...)
	if a, b := ofJob.Validations[0], here.Validations[0]; a.Documents != 20 || a.Labels[0].Recall.Of != 10 || a.Labels[0].Cutoff.Recall.Count < 8 || a.Labels[0].Cutoff.Score != b.Labels[0].Cutoff.Score {
		t.Errorf("the job's validation is %+v, and this machine's %+v", a, b)
	}
	reviewed := fileOf(t, "reviewed.tsv", "Key\tAnswer\nD1\tY\nD2\tN\nD3\t\n")
	p.exits(0, "on 2 documents", "results", second, "--truth", "hot=Answer", "--input", reviewed, "--id-column", "Key")
	sample := p.ok(append(try, "--sample", "5", "--seed", "3", "--carry", "From")...)
	if lines := strings.Split(sample, "\n"); len(lines) != 6 || slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(want, line) }) {
		t.Errorf("the sample is\n%s", sample)
	}

	coded := fileOf(t, "coded.csv", strings.Replace(strings.ReplaceAll(sample+"\n", "\n", ",yes\n"), ",yes", ",Coded", 1))
	p.exits(0, "on 5 documents", append(try, "--sample", "5", "--seed", "3", "--truth", "Coded", "--input", coded)...)

	// A row is sound only for the columns that it was made with.
	corrected := p.ok(slices.Concat([]string{"submit", tableOf("Cy"), "--cap", "100%", "--only-new"}, model, []string{windows})...)
	if both := p.ok("results", second, corrected, "--with", "run"); strings.Count(both, "\nD0,") != 1 || strings.Count(both, corrected) != 1 {
		t.Errorf("after a corrected column the rows are\n%s", both)
	}
}

func TestAnEmbeddersWindowsHaveTheSameRoomOnWorkersAsHere(t *testing.T) {
	skipUnlessFieldsOnWorkers(t)
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 4)
	// These compress to nearly nothing, so the longer ones find no room.
	var texts []string
	for i := range 12 {
		texts = append(texts, strings.Repeat(string(rune('A'+i)), 1+i*200))
	}
	flags := []string{folderOf(t, texts), "--docs-per-group", "1", "--model", tinyModel("embed"), "--params", fileOf(t, "params.json", `{"long": "windows"}`)}
	id := p.ok(slices.Concat([]string{"submit", "--cap", "100%", "--merge-margin", "1"}, flags)...) // A failure takes a third reader, who must have room.
	got, want := p.exits(7, "too large", "results", id, "--wait").stdout, p.exits(7, "too large", append([]string{"try"}, flags...)...).stdout
	if sound := strings.Count(got, "[["); got != want || sound < 5 {
		t.Errorf("%d documents have vectors, and on this machine %d", sound, strings.Count(want, "[["))
	}
	if rows := p.ok("finish", id, flags[0]); strings.Count(rows, "[[") != len(texts) {
		t.Errorf("finish gave\n%.1000s", rows)
	}
}
