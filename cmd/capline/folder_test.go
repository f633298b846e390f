package main

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/api"
)

// exportOf returns JSON Lines in which each text has the family that familyOf gives its row.
func exportOf(t *testing.T, texts []string, familyOf func(row int) string) string {
	var lines []string
	for i, text := range texts {
		lines = append(lines, fmt.Sprintf(`{"id":%q,"family":%q,"text":%q}`, documentID(i), familyOf(i), text))
	}
	return jsonlOf(t, lines)
}

// firstAreKin puts the first n rows in one family.
func firstAreKin(n int) func(int) string {
	return func(row int) string {
		if row < n {
			return documentID(0)
		}
		return ""
	}
}

func tableOf(t *testing.T, text string) [][]string {
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	must(t, err)
	return rows[min(1, len(rows)):]
}

func sortedLines(text string) []string { return slices.Sorted(strings.SplitSeq(text, "\n")) }

func (p person) folder(id string) string { return filepath.Join(p.home, "jobs", id) }

// interruptedSubmit leaves a job of about so many texts open, with none of its groups uploaded. It returns the command and the job.
func (p person) interruptedSubmit(name string, first int) (customer person, submit []string, id string) {
	token, err := api.ParseToken(p.ok("invite", name+"-probe"))
	must(p.t, err)
	link, texts := newMeteredLink(p.t, token.Addrs[0]), numbered(first, 8)
	link.allowance.Store(1 << 20)
	for i := range texts {
		texts[i] += hexNoise(i, 1<<19)
	}
	customer, submit = p.newCustomer(name, "--addr", link.addr), []string{"submit", folderOf(p.t, texts), "--cap", "100%"}
	running := customer.start(submit...)
	eventually(p.t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	running.kill()
	running.wait()
	link.allowance.Store(1 << 40)
	return customer, submit, ask[struct{ Jobs []jobStatus }](customer, "jobs").Jobs[0].ID.String()
}

func hexNoise(seed, bytes int) string {
	var text strings.Builder
	for x := uint64(seed) + 1; text.Len() < bytes; {
		x = x*6364136223846793005 + 1442695040888963407
		fmt.Fprintf(&text, "%x", x>>32)
	}
	return text.String()
}

func TestSubmitPutsBackWhateverAJobsFolderLacks(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 4)
	submit := []string{"submit", exportOf(t, numbered(0, 200), firstAreKin(150)), "--cap", "70%", "--no-combine", "--merge-margin", "1", "--large-families", "local"}
	id := p.ok(append(submit, "--wait")...)
	want := p.ok("results", id, "--with", "family")
	for _, lost := range [][]string{{"kept"}, {"roll"}, {"parts"}, {"local"}, {"origin"}, {"kept", "roll", "parts", "local", "origin", "outline", "sizes"}} {
		for _, name := range lost {
			must(t, os.RemoveAll(filepath.Join(p.folder(id), name)))
		}
		if e := p.run("results", id, "--with", "family"); e.code == 0 {
			t.Errorf("without %v, results gave %d rows as if they were all", lost, len(tableOf(t, e.stdout)))
		}
		if p.ok(submit...) != id || p.ok("results", id, "--with", "family") != want {
			t.Errorf("submit did not put back %v", lost)
		}
	}
}

func TestAnInterruptedUploadOutlastsAnotherLoginAndGivesWayOnceCancelled(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	firm, submit, id := p.interruptedSubmit("firm", 0)
	// Without its list in the profile, only the cluster can tell that the job is another's.
	must(t, os.RemoveAll(filepath.Join(firm.home, "sent", "lists")))
	firm.exits(1, "login that it began under", append(submit, "--token", p.ok("invite", "--role", "customer", "other"))...)
	firm.exits(6, "its upload has not ended", append(submit, "--no-combine")...)
	if done := ask[submitted](firm, submit...); done.ID.String() != id || done.Stored != done.Terms.Groups {
		t.Errorf("after %s came %+v", id, done)
	}

	firm, submit, id = p.interruptedSubmit("second", 100)
	firm.ok("cancel", id)
	if done := ask[submitted](firm, submit...); done.ID.String() == id || done.Stored != done.Terms.Groups {
		t.Errorf("after %s was cancelled came %+v", id, done)
	}
}

func TestACopyOfTheFolderKnowsAChangedDocument(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 40)
	input := exportOf(t, texts, firstAreKin(30))
	id := p.ok("submit", input, "--cap", "70%", "--large-families", "local")
	laptop := loggedIn(t, p.ok("login", "--share"))
	must(t, os.CopyFS(laptop.folder(id), os.DirFS(p.folder(id))))
	must(t, os.RemoveAll(filepath.Join(laptop.folder(id), "local")))
	for _, row := range []int{3, 33} {
		changed := slices.Clone(texts)
		changed[row] = "attorney privileged"
		must(t, os.RemoveAll(filepath.Join(laptop.folder(id), "local")))
		laptop.exits(2, documentID(row)+`" is not as it was`, "finish", id, exportOf(t, changed, firstAreKin(30)))
	}
	if got, want := laptop.ok("finish", id, input), p.ok("try", input); !slices.Equal(sortedLines(got), sortedLines(want)) {
		t.Errorf("finishing gave\n%s\nand a local run\n%s", got, want)
	}
}

func TestRowsAreInTheOrderOfTheInput(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	input := exportOf(t, numbered(0, 60), func(row int) string { return []string{"", "", fmt.Sprint("F", row%5)}[row%3] })
	id := p.ok("submit", input, "--cap", "100%")
	for _, args := range [][]string{{"try", input}, {"results", id, "--partial"}, {"finish", id, input}} {
		rows := tableOf(t, p.ok(args...))
		for i := range 60 {
			if rows[i][0] != documentID(i) {
				t.Fatalf("%s has %s in row %d", args[0], rows[i][0], i)
			}
		}
	}
}

func TestAJobThatWasCancelledDuringItsUploadIsFinishedWithNothingSent(t *testing.T) {
	t.Parallel()
	firm, submit, id := newCluster(t).interruptedSubmit("firm", 0)
	firm.ok("cancel", id)
	must(t, os.RemoveAll(filepath.Join(firm.folder(id), "parts")))
	firm.exits(2, "not as it was", "finish", id, folderOf(t, numbered(0, 8)))
	if got, want := firm.ok("finish", id, submit[1]), firm.ok("try", submit[1]); got != want || firm.countJobs() != 1 {
		t.Errorf("finishing gave\n%s\nand a local run\n%s", got, want)
	}
}
