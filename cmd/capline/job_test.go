package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/functiontest"
	"capline/internal/worker/function"
)

type summaryReport struct {
	Documents, Labelled int
	Summary             function.Summary
}

// checkLikeLocalRun runs a job on the cluster and with `capline try`, and returns the labels on which they agree.
func checkLikeLocalRun(p person, documents int, input ...string) [][]string {
	p.t.Helper()
	id := p.ok(append([]string{"submit", "--cap", "100%", "--wait", "--fresh-budget"}, input...)...)
	got, want := p.ok("results", id[:6]), p.ok(append([]string{"try"}, input...)...)
	if got != want {
		p.t.Fatalf("the cluster gave\n%s\nand a local run\n%s", got, want)
	}
	gotSum, wantSum := ask[summaryReport](p, "results", id, "--summary"), ask[summaryReport](p, append([]string{"try", "--summary"}, input...)...)
	if !reflect.DeepEqual(gotSum, wantSum) || gotSum.Labelled != documents {
		p.t.Fatalf("the cluster's summary of %d documents is %+v, and a local run's %+v", documents, gotSum, wantSum)
	}
	rows, err := csv.NewReader(strings.NewReader(got)).ReadAll()
	must(p.t, err)
	labels := map[string]bool{}
	for _, row := range rows[1:] {
		labels[row[1]] = true
	}
	if len(rows) != documents+1 || rows[0][0] != "id" || rows[0][1] != "label" || len(labels) < 2 {
		p.t.Fatalf("want a header and %d rows with several labels, got\n%s", documents, got)
	}
	return rows[1:]
}

func TestEveryKindOfInputGetsTheLabelsOfALocalRun(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 5)
	texts := documents(60)
	jsonl, spreadsheet, concordance := "", "\ufeffRef,Body\r\n", "þBEGDOCþ\x14þBEGATTACHþ\x14þTEXTþ\r\n"
	for i, text := range texts {
		jsonl += fmt.Sprintf(`{"id":%q,"text":%q}`+"\n", documentID(i), text)
		spreadsheet += fmt.Sprintf("%s,\"%s\"\r\n", documentID(i), text)
		concordance += fmt.Sprintf("þ%sþ\x14þ%sþ\x14þ%sþ\r\n", documentID(i), documentID(i/3*3), text)
	}

	want := checkLikeLocalRun(p, len(texts), folderOf(t, texts))
	for _, input := range [][]string{
		{fileOf(t, "mail.jsonl", jsonl), "--group-size", "2"},
		{fileOf(t, "mail.csv", spreadsheet), "--id-column", "Ref", "--text-column", "Body"},
		{fileOf(t, "mail.dat", concordance)},
	} {
		if got := checkLikeLocalRun(p, len(texts), input...); !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %v, and the folder %v", input[0], got, want)
		}
	}

	checkNowhereUnder(t, filepath.Join(p.home, "cluster"), marker, "exhibit-00")
	for _, w := range workers {
		checkNowhereUnder(t, w.home, marker, "exhibit-00")
	}
}

// checkNowhereUnder looks through a server's or a worker's files for text that must never be stored there.
func checkNowhereUnder(t *testing.T, dir string, secrets ...string) {
	t.Helper()
	read := 0
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // A folder, or a file that has just gone, holds nothing.
		read += len(data)
		for _, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s holds %q", path, secret)
			}
		}
		return nil
	}))
	if read == 0 {
		t.Errorf("there is nothing under %s", dir)
	}
}

func TestAModuleGetsTheLabelsOfALocalRun(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 4)
	module := fileOf(t, "topics.wasm", string(functiontest.Example(t)))
	checkLikeLocalRun(p, 20, folderOf(t, documents(20)), "--function", module)
}

func TestAJobRunsOnSeaweedFS(t *testing.T) {
	p := newCluster(t, "--blobs", blobtest.SeaweedFS(t))
	p.addWorkers("owner", 4)
	checkLikeLocalRun(p, 100, folderOf(t, documents(100)))
}

func TestAJobShortOfOwnersIsHeldUntilTheyJoin(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("early", 2)
	input := []string{folderOf(t, documents(100)), "--cap", "50%", "--no-combine"}

	plan := decode[client.Plan](t, p.exits(6, "held", append([]string{"plan", "--json"}, input...)...).stdout)
	id := p.ok(append([]string{"submit", "--name", "waiting"}, input...)...)
	held := p.awaitJob("waiting", func(s jobStatus) bool { return s.State == client.Held })
	if plan.OwnersMissing != 3 || held.OwnersMissing != 3 || held.Reads != 0 {
		t.Fatalf("want 3 owners missing and nothing read; planned %+v, got %+v", plan, held)
	}
	p.exits(7, "--partial", "results", id)
	if partial := p.ok("results", id, "--partial"); strings.Count(partial, ",,no result") != 100 {
		t.Fatalf("want 100 rows with no result, got\n%s", partial)
	}

	follow := p.start("status", id, "--follow", "--json")
	follow.awaitOutput()
	p.addWorkers("late", plan.OwnersMissing)
	var last jobStatus
	for last.State != client.Finished {
		last = decode[jobStatus](t, follow.awaitOutput())
	}
	if follow.wait() != 0 || !last.Lifted || last.LargestExposure > 10 || last.Accepted != 20 {
		t.Fatalf("want all 20 groups within the cap of 10, at a lifted limit; got %+v", last)
	}
	if text := p.ok("status", id); !strings.Contains(text, "LIFTED") {
		t.Errorf("the status does not show the lift:\n%s", text)
	}
}

func TestACancelledJobKeepsItsRecordAndADeletedOneIsGone(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	id := p.ok("submit", folderOf(t, documents(10)), "--cap", "100%")
	if status := ask[jobStatus](p, "cancel", id[:4]); status.State != client.Cancelled {
		t.Fatalf("the job is %s", status.State)
	}
	p.exits(7, "cancelled", "status", id, "--follow")
	p.exits(1, "capline rerun", "resume", id)
	p.ok("results", id, "--partial")

	p.exits(2, "--yes", "delete", id)
	p.ok("status", id)
	p.ok("delete", id, "--yes")
	p.exits(4, "", "status", id)
	for _, dir := range []string{filepath.Join(p.home, "jobs", id), filepath.Join(p.home, "cluster", "blobs", "jobs", id, "packs")} {
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%s still holds %v", dir, left)
		}
	}
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	good := folderOf(t, documents(10))
	for _, c := range []struct {
		code  int
		words string
		args  []string
	}{
		{2, "no documents", []string{t.TempDir()}},
		{2, "nowhere", []string{filepath.Join(good, "nowhere")}},
		{2, "line 2", []string{fileOf(t, "a.jsonl", `{"id":"a","text":"x"}`+"\n{oops\n")}},
		{2, "line 3", []string{fileOf(t, "a.csv", "id,text\na,x\na,y\n")}},
		{2, "gone.txt", []string{fileOf(t, "a.csv", "id,path\na,gone.txt\n")}},
		{2, "at most 100%", []string{good, "--cap", "0"}},
		{2, "at most 100%", []string{good, "--cap", "1.5"}},
		{2, "at most 100%", []string{good, "--cap", "NaN"}},
		{2, "checks", []string{good, "--checks", "9"}},
		{2, "--checks", []string{good, "--checks", "0"}},
		{2, "weight", []string{good, "--weight", "-1"}},
		{2, "--docs-per-group", []string{good, "--group-size", "0"}},
		{2, "module", []string{good, "--cap", "100%", "--function", fileOf(t, "f.wasm", "not wasm")}},
		{2, "empty", []string{good, "--cap", "100%", "--function", fileOf(t, "f.wasm", "")}},
		{2, "name", []string{good, "--cap", "100%", "--name", strings.Repeat("n", 500)}},
		{2, "--help", []string{good, "--no-such-flag"}},
		{3, "token", []string{good, "--cap", "100%", "--token", "capline-customer-garbled"}},
		{3, "customer", []string{good, "--cap", "100%", "--token", p.ok("invite", "alice")}},
		{6, "rounds down to 0", []string{good}},
	} {
		p.exits(c.code, c.words, append([]string{"submit"}, c.args...)...)
	}
	kept, _ := os.ReadDir(filepath.Join(p.home, "jobs"))
	if jobs := ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs; len(jobs) > 0 || len(kept) > 0 {
		t.Errorf("the cluster has the jobs %v, and the profile %v", jobs, kept)
	}
	failure := decode[map[string]any](t, p.exits(4, "", "status", "0123abcd", "--json").stderr)
	if failure["exit_code"] != 4.0 || failure["error"] == "" {
		t.Errorf("the error in JSON is %v", failure)
	}
	newPerson(t).exits(3, "capline login", "jobs")
}

func TestHostileIDsStayTextInSpreadsheetsAndTerminals(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 4)
	input := fileOf(t, "a.jsonl", `{"id":"=cmd|' /C calc'!A0","text":"x"}`+"\n"+`{"id":"b\u202etxt.exe","text":"y"}`+"\n")
	id := p.ok("submit", input, "--cap", "100%", "--wait")
	p.exits(2, "--guard-ids", "results", id)
	if table := p.ok("results", id, "--guard-ids"); !strings.Contains(table, "\n'=cmd|") {
		t.Errorf("the formula is not disarmed:\n%s", table)
	}
	lines := strings.Split(p.ok("results", id, "--json"), "\n")
	if first, second := decode[struct{ ID string }](t, lines[0]), decode[struct{ ID string }](t, lines[1]); first.ID != "=cmd|' /C calc'!A0" ||
		second.ID != "b\u202etxt.exe" || strings.Contains(lines[1], "\u202e") {
		t.Errorf("JSON Lines should be exact, with the override escaped: %q", lines)
	}
	if e := p.exits(2, "", "submit", "no\x1b]0;title\asuch"); strings.ContainsAny(e.stderr, "\x1b\a") {
		t.Errorf("an error passed on an escape: %q", e.stderr)
	}
}
