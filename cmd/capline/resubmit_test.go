package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"capline/client"
)

type submitted struct {
	client.JobStatus
	Documents int
	Local     int `json:"local_documents"`
	Known     int `json:"known_documents"`
	Existing  bool
	Exposure  exposure
}

type exposure struct{ Most, Of client.Size }

// numbered returns different texts, whose numbers start at first.
func numbered(first, n int) []string {
	texts := documentsFrom(first, n) // Under the same ID, another number alone makes no new document.
	for i := range texts {
		texts[i] += fmt.Sprint(" number ", first+i)
	}
	return texts
}

// linesOf returns each text as a line of JSON Lines, under the ID that folderOf gives it.
func linesOf(texts []string) (lines []string) {
	for i, text := range texts {
		lines = append(lines, fmt.Sprintf(`{"id":%q,"text":%q}`, documentID(i), text))
	}
	return lines
}

func jsonlOf(t *testing.T, lines []string) string {
	return fileOf(t, "docs.jsonl", strings.Join(lines, "\n"))
}

func (p person) countJobs() int { return len(ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs) }

// refusesAgain checks that a submit sends nothing, and does not advise the way to send it anyway.
func (p person) refusesAgain(words string, args ...string) string {
	p.t.Helper()
	e := p.exits(6, words, append([]string{"submit"}, args...)...)
	if strings.Contains(e.stderr, "fresh") || strings.Contains(e.stderr, "new job") {
		p.t.Errorf("the refusal advises a fresh budget: %s", e.stderr)
	}
	return strings.TrimSpace(e.stdout)
}

func TestTheSameDocumentsNeverOpenASecondBudget(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 40)
	folder, lines := folderOf(t, texts), linesOf(texts)
	p.addWorkers("owner", 11)
	id := p.ok("submit", folder, "--cap", "50%", "--wait")

	slices.Reverse(lines)
	for _, again := range []string{folder, folderOf(t, texts), jsonlOf(t, lines)} {
		if got := ask[submitted](p, "submit", again, "--cap", "50%", "--name", "again"); got.ID.String() != id || !got.Existing {
			t.Errorf("%s gave %+v", again, got)
		}
	}
	nested := t.TempDir()
	must(t, os.Rename(folderOf(t, texts), filepath.Join(nested, "mail")))
	for _, args := range [][]string{
		{folder, "--cap", "100%"}, {folder, "--cap", "50%", "--cost", "2"}, {nested, "--cap", "50%"}, {jsonlOf(t, lines[:30]), "--cap", "50%", "--only-new"},
	} {
		if got := p.refusesAgain("capline rerun "+id[:10]+" --function NEW.wasm", args...); got != id {
			t.Errorf("%v names the job %q", args, got)
		}
	}
	if jobs := p.countJobs(); jobs != 1 {
		t.Fatalf("there are %d jobs", jobs)
	}

	p.ok("delete", id, "--yes")
	p.refusesAgain("deleted", folder, "--cap", "50%")
	checkNowhereUnder(t, filepath.Join(p.home, "sent"), marker, "exhibit-00")
	second := p.ok("submit", folder, "--cap", "50%", "--fresh-budget")
	if again := p.ok("submit", folder, "--cap", "50%"); second == id || again != second {
		t.Errorf("after %s came %s, and then %s", id, second, again)
	}

	// The profile's copy of a list is only a copy.
	record := filepath.Join(p.home, "sent", "lists", second)
	data, err := os.ReadFile(record)
	must(t, err)
	data[len(data)-20]++
	must(t, os.WriteFile(record, data, 0o600))
	if again := p.ok("submit", folder, "--cap", "50%"); again != second {
		t.Errorf("with a damaged list, %s was followed by %s", second, again)
	}
}

func TestSubmitsAtOnceOnDifferentTermsOpenOneJob(t *testing.T) {
	t.Parallel()
	p, folder := newCluster(t), folderOf(t, numbered(0, 40))
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() { p.run("submit", folder, "--cap", fmt.Sprint(50+i/2, "%")) })
	}
	all.Wait()
	p.run("submit", folder, "--cap", "50%") // The others may all have given way to each other.
	if jobs := p.countJobs(); jobs != 1 {
		t.Errorf("there are %d jobs", jobs)
	}
}

func TestAnAddedBatchSendsOnlyWhatIsNewInSmallerGroups(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 6)
	texts := append(numbered(0, 40), "")
	first := p.ok("submit", folderOf(t, texts), "--cap", "100%")

	// The batch has four new texts, a blank document, and an old text under a new ID.
	grown := folderOf(t, slices.Concat(texts, numbered(40, 4), []string{"", texts[3]}))
	args := []string{grown, "--cap", "50%", "--no-combine"}
	p.refusesAgain("42 in job "+first[:10], args...)
	args = append([]string{"submit", "--only-new", "--wait"}, args...)
	added := ask[submitted](p, args...)
	if added.Documents != 5 || added.Local != 1 || added.Known != 41 || added.Terms.Groups < 4 {
		t.Errorf("the batch is %+v", added)
	}
	local := strings.Split(p.ok("try", grown), "\n")
	if got, want := p.ok("results", added.ID.String()), strings.Join(slices.Delete(local, 1, 42), "\n"); got != want {
		t.Errorf("the batch gave\n%s\nand a local run\n%s", got, want)
	}
	if again := ask[submitted](p, args...); again.ID != added.ID {
		t.Errorf("the same command made job %s", again.ID)
	}
}
