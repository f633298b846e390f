package main

import (
	"archive/zip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
)

// volume returns a table with some seeded texts, under IDs that start with a prefix. Each text has a stamp after it.
func volume(t *testing.T, prefix string, from, to int, stamp string) string {
	table := "id,text\n"
	for i := from; i < to; i++ {
		h := history{dice: rand.New(rand.NewPCG(uint64(i), 68))}
		table += fmt.Sprintf("%s%d,%s %s%s\n", prefix, i, h.newText(), h.newText(), stamp)
	}
	return fileOf(t, "volume.csv", table)
}

type matterAudit struct {
	Matter, Verdict, Cluster, Manifest string
	Exposure                           struct{ Most, Of client.Size }
	SentElsewhere                      []struct{ Job string } `json:"sent_elsewhere"`
}

func TestAMatterFromItsFirstBatchToItsAudit(t *testing.T) {
	t.Parallel()
	const name = "Aardvark v. Zenith"
	p := newCluster(t)
	p.addWorkers("owner", 2)
	shared := p.ok("login", "--share")
	terms := []string{"--cap", "100%", "--no-combine", "--wait", "--docs-per-group", "2"}
	batch := func(input string, flags ...string) []string {
		return append(append([]string{"submit", input, "--matter", name}, terms...), flags...)
	}
	rows := func() int { return len(tableOf(t, p.ok("results", name))) }

	// A job that had no matter becomes its first batch.
	first := volume(t, "A", 0, 12, "")
	unnamed := p.ok(append([]string{"submit", first, "--name", "first"}, terms...)...)
	p.exits(4, "no matter", "results", name)
	if report := ask[batchReport](p, batch(first)...); report.Documents > 0 || rows() != 12 || !ask[batchReport](p, batch(first)...).Existing {
		t.Errorf("naming the matter of job %s gives %+v and %d rows, or its repeat another job", unnamed, report, rows())
	}
	p.exits(2, "both a job and a matter", "submit", first, "--matter", "first")
	p.exits(6, "pass --matter", append([]string{"submit", volume(t, "A", 10, 14, ""), "--only-new"}, terms...)...)

	// Copies take rows, and so have nothing to ask about. Changed texts do.
	copies := volume(t, "B", 6, 18, "")
	if report := ask[batchReport](p, batch(copies, "--run-here-for", "0")...); report.Documents != 6 || report.Local != 6 || report.Taken != 6 {
		t.Errorf("a batch of six copies and six new texts gives %+v", report)
	}
	colleague := loggedIn(t, shared)
	if got := colleague.ok("results", name); got != p.ok("results", name) {
		t.Errorf("a colleague, whose copies take their rows anew, gets\n%s", got)
	}
	stamped, jobs := volume(t, "A", 0, 4, " CONFIDENTIAL ACME-0001"), p.countJobs()
	p.exits(6, "4 of these 4 documents", batch(stamped)...)
	p.exits(6, "would lose their rows", batch(fileOf(t, "from-one.csv", "id,text\nA1,a second volume counts from the start again\n"))...)
	p.exits(6, "4 documents must run on this machine", batch(stamped, "--changed-texts", "--run-here-for", "0")...)
	if folders, _ := os.ReadDir(p.folder("")); p.countJobs() != jobs || len(folders) != jobs {
		t.Errorf("the refusals have left %d jobs and %d folders, of %d", p.countJobs(), len(folders), jobs)
	}
	if report := ask[batchReport](p, batch(stamped, "--changed-texts", "--run-here-for", "0", "--yes")...); report.Local != 4 || report.Taken > 0 || rows() != 24 {
		t.Errorf("four corrections give %+v and %d rows", report, rows())
	}

	colleague.exits(7, "--kept-rows", "results", name)
	p.ok("deposit", name, "--kept-rows")
	colleague.ok("results", name)

	// A program's batch is of the same matter. Another cost is another function, whose rows are not taken.
	c, err := client.New(shared, client.Options{})
	must(t, err)
	defer c.Close()
	options := client.BatchOptions{Matter: name, JobOptions: client.JobOptions{Cap: client.Percent(100), NoCombine: true}}
	programs, _, err := c.SubmitBatch(t.Context(), p.folder(""), volume(t, "C", 17, 20, ""), options)
	must(t, err)
	p.ok("status", name, "--follow")
	matter, err := c.Matter(t.Context(), p.folder(""), name)
	must(t, err)
	labels := 0
	for label, err := range matter.Labels(t.Context()) {
		if labels++; err != nil || label.Label == "" {
			t.Errorf("a program gets %+v and %v", label, err)
		}
	}
	if labels != 27 || len(matter.Batches()) != 5 {
		t.Errorf("a program finds %d rows in %d batches", labels, len(matter.Batches()))
	}
	if report := ask[batchReport](p, "submit", copies, "--matter", "other", "--cost", "2", "--cap", "100%"); report.Local != 12 || report.Taken > 0 {
		t.Errorf("the same texts under another function give %+v", report)
	}
	if other := ask[matterAudit](p, "audit", "other"); len(other.SentElsewhere) != 2 {
		t.Errorf("a matter whose texts two other jobs have sent gets %+v", other)
	}

	// A program's own job has no record of its rows, and can be taken in all the same.
	in := client.InputOf([][]client.Document{{{ID: "P0", Bytes: []byte("an invoice")}, {ID: "P1", Bytes: []byte("the attorney's birthday")}}})
	own, err := client.NewJob(p.folder(""), in, options.JobOptions)
	must(t, err)
	_, err = c.Submit(t.Context(), own, in, nil)
	must(t, err)
	p.ok("submit", fileOf(t, "own.csv", "id,text\nP0,an invoice\nP1,the attorney's birthday\n"), "--matter", "taken in", "--cap", "100%")
	if got := tableOf(t, p.ok("results", "taken in", "--wait")); len(got) != 2 {
		t.Errorf("the matter of a program's job has the rows %q", got)
	}

	saved := filepath.Join(t.TempDir(), "audit.zip")
	audit, given := ask[matterAudit](p, "audit", name, "--save", saved), tableOf(t, p.ok("given", name, "owner0"))
	if most := audit.Exposure.Most; audit.Verdict != "verified" || most != audit.Exposure.Of || most.Documents != 20 || most.Bytes == 0 || len(given) != 20 {
		t.Errorf("the audit is %+v, and an owner was given %d documents", audit, len(given))
	}
	court := newPerson(t)
	if offline := ask[matterAudit](court, "audit", "--bundle", saved, "--cluster", audit.Cluster, "--manifest", audit.Manifest); offline.Verdict != "verified" || offline.Exposure.Most.Groups != audit.Exposure.Most.Groups {
		t.Errorf("offline the audit is %+v", offline)
	}
	court.exits(1, "not the batches", "audit", "--bundle", withoutEntry(t, saved, "batch-3/"), "--manifest", audit.Manifest)
	checkNowhereUnder(t, filepath.Join(p.home, "cluster"), "Aardvark")

	// A deleted batch leaves a hole that is told of, and that sends nothing to fill.
	p.ok("delete", programs.ID().String(), "--yes")
	p.exits(7, "no row for 3 documents", "results", name)
	if report := ask[batchReport](p, batch(volume(t, "C", 17, 20, ""))...); report.Documents > 0 || rows() != 27 || ask[matterAudit](p, "audit", name).Verdict != "partial" {
		t.Errorf("the deleted batch's documents give %+v and %d rows, or the audit is whole", report, rows())
	}

	// So does the whole export, although a later batch was given just that.
	export := func(documents int) []string {
		return append([]string{"submit", volume(t, "E", 100, 100+documents, ""), "--matter", "whole"}, terms...)
	}
	oldest := ask[batchReport](p, export(4)...)
	p.ok(export(6)...)
	p.ok("delete", oldest.ID, "--yes")
	if report := ask[batchReport](p, export(6)...); report.Documents > 0 || report.Local != 4 || len(tableOf(t, p.ok("results", "whole"))) != 6 || !ask[batchReport](p, export(6)...).Existing {
		t.Errorf("after its first batch is deleted the export gives %+v, or too few rows, or its repeat another job", report)
	}

	// A copy's row is in doubt once its original's is.
	p.ok("owners", "merge", "owner0", "owner1")
	for _, row := range tableOf(t, p.exits(7, "", "results", name).stdout) {
		if isCorrected := row[0] == "A0"; row[0] == "B6" && !strings.HasPrefix(row[2], "unchecked") || isCorrected && row[2] != "" {
			t.Errorf("after the merge there is the row %q", row)
		}
	}
}

func withoutEntry(t *testing.T, path, prefix string) string {
	from, err := zip.OpenReader(path)
	must(t, err)
	var content strings.Builder
	to := zip.NewWriter(&content)
	for _, file := range from.File {
		if !strings.HasPrefix(file.Name, prefix) {
			must(t, to.Copy(file))
		}
	}
	must(t, to.Close())
	must(t, from.Close())
	return fileOf(t, "short.zip", content.String())
}
