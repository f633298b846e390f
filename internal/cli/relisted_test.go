package cli

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

// longTexts has so many of 120 words.
func longTexts(t *testing.T, seed uint64, count int) (texts []string) {
	m := &matter{t: t, dice: rand.New(rand.NewPCG(seed, 0))}
	for range count {
		texts = append(texts, m.words(120))
	}
	return texts
}

// tableOf has each text as change makes it. The first so many are one family.
func tableOf(t *testing.T, texts []string, members int, change func(string) string) string {
	return exportOf(t, len(texts), func(row int) (string, string) {
		return map[bool]string{true: "BOARD"}[row < members], change(texts[row])
	})
}

func paramsWith(t *testing.T, quotation string) string {
	path := filepath.Join(t.TempDir(), "params.json")
	noError(t, os.WriteFile(path, fmt.Appendf(nil, `{"prompt": "Is it like this? %s"}`, quotation), 0o600))
	return path
}

func firstHalf(text string) string { return text[:len(text)/2] }

func TestAnEarlierReleasesJobIsNamedUntilItsSubmitIsRepeatedAndIsThenKnownByTodaysRule(t *testing.T) {
	t.Parallel()
	const outdated = "An earlier capline recorded less"
	cluster := newIdleCustomer(t)
	for i, release := range []string{"73d01d6", "c84e5ac", "525c198"} {
		firm, texts := cluster.another(i), longTexts(t, 1, 60)
		first := []string{tableOf(t, texts, 0, strings.Clone), "--cap", "100%"}
		id := firm.submitWith(clustertest.Release(t, release), first...)
		another := func(seed uint64) string {
			var said strings.Builder
			input := edited(t, tableOf(t, longTexts(t, seed, 20), 0, strings.Clone), `"id":"D`, fmt.Sprintf(`"id":"M%d-`, seed))
			if code := Run(t.Context(), []string{"submit", input, "--cap", "100%", "--home", firm.home}, strings.NewReader(""), new(strings.Builder), &said); code != exitOK {
				t.Fatalf("another matter exits with %d: %s", code, said.String())
			}
			return said.String()
		}
		if said := another(2); !strings.Contains(said, outdated) || !strings.Contains(said, id[:10]) {
			t.Errorf("after %s it says: %s", release, said)
		}
		firm.runUntil(0, append([]string{"submit"}, first...)...)
		if said := another(3); strings.Contains(said, outdated) || firm.countJobs() != 3 {
			t.Errorf("once the submit of %s is repeated, there are %d jobs, and it says: %s", release, firm.countJobs(), said)
		}
		changed := underOtherIDs(t, tableOf(t, texts[:30], 0, func(text string) string { return "Classify: " + strings.ToUpper(firstHalf(text)) }))
		if said := firm.run(exitHeld, "submit", changed, "--cap", "100%"); !strings.Contains(said, "all of these documents") {
			t.Errorf("of a changed export after %s it says: %s", release, said)
		}
	}
}

func TestAColleaguesBatchKeepsAReplyToAKeptMailAndItsParametersMayQuoteNoPart(t *testing.T) {
	t.Parallel()
	firm, texts := newIdleCustomer(t), longTexts(t, 1, 100)
	colleague := firm.colleague()
	own := colleague.submit(edited(t, tableOf(t, longTexts(t, 3, 20), 0, strings.Clone), `"id":"D`, `"id":"C`), "--cap", "100%").ID.String()
	colleague.run(exitOK, "cancel", own)
	keeper := firm.submit(append(keepingLarge, tableOf(t, texts, 50, strings.Clone))...).ID
	for _, text := range []string{texts[7], texts[70]} {
		if said := colleague.run(exitUsage, "rerun", own, "--function", familyModule(t), "--result-bytes", "2500", "--params", paramsWith(t, text[200:500])); !strings.Contains(said, words.ShortID(keeper)) {
			t.Errorf("it says: %s", said)
		}
	}
	later := longTexts(t, 2, 40)
	later[5] += "\nAnn wrote:\n> " + texts[7][300:450]
	if batch := colleague.submit(append(keepingLarge, underOtherIDs(t, tableOf(t, later, 0, strings.Clone)))...); batch.Local != 1 || batch.Documents != 39 {
		t.Errorf("%d were kept, and %d sent", batch.Local, batch.Documents)
	}
}

func TestAnUploadOfTheLastReleaseIsMendedInItsOwnGroups(t *testing.T) {
	t.Parallel()
	firm, texts := newIdleCustomer(t), longTexts(t, 1, 20)
	// That release took half of these for copies. Earlier ones took none, and today's takes all.
	args := append(keepingLarge, exportOf(t, 200, func(row int) (string, string) {
		if row < 100 {
			return "BOARD", fmt.Sprint("note ", row)
		} else if row%2 == 0 {
			return "", fmt.Sprint(texts[row%20], " PRD", row)
		}
		return "", fmt.Sprint(texts[row%20], "\nSeite ", row, " der Vorlage")
	}))
	id := firm.submitWith(clustertest.Release(t, "525c198"), args...)
	noError(t, os.Remove(filepath.Join(firm.home, "jobs", id, "kept")))
	if again := firm.submit(args...); again.ID.String() != id {
		t.Errorf("after %s came %s", id, again.ID)
	}
}

func TestWhatTheLastReleaseKeptIsKnownByItsPassagesOnceItsSubmitIsRepeated(t *testing.T) {
	t.Parallel()
	firm, texts := newIdleCustomer(t), longTexts(t, 1, 100)
	first := append(keepingLarge, tableOf(t, texts, 50, strings.Clone))
	id := firm.submitWith(clustertest.Release(t, "525c198"), first...)
	firm.submit(first...)
	firm.run(exitOK, "delete", id, "--yes")
	later := longTexts(t, 2, 40)
	later[5] += "\nAnn wrote:\n> " + texts[7][300:450]
	batch := append(keepingLarge, underOtherIDs(t, tableOf(t, later, 0, strings.Clone)))
	quoting := append([]string{"submit", "--function", familyModule(t), "--result-bytes", "2500", "--params", paramsWith(t, texts[9][200:500])}, batch...)
	if said := firm.run(exitUsage, quoting...); !strings.Contains(said, "the parameters quote") {
		t.Errorf("it says: %s", said)
	}
	if job := firm.submit(batch...); job.Local != 1 {
		t.Errorf("%d were kept", job.Local)
	}
}

// completedJob has the last release keep the first 50 of 100 texts. It returns that submit, and a batch with one reply to a kept text.
func completedJob(t *testing.T, firm idleCustomer) (id string, first, batch []string) {
	texts, later := longTexts(t, 1, 100), longTexts(t, 2, 40)
	first = append(keepingLarge, tableOf(t, texts, 50, strings.Clone))
	id = firm.submitWith(clustertest.Release(t, "525c198"), first...)
	later[5] += "\nAnn wrote:\n> " + texts[7][300:450]
	return id, first, append(keepingLarge, underOtherIDs(t, tableOf(t, later, 0, strings.Clone)))
}

func TestACompletedRecordHoldsInEveryProfile(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	for i, isDeleted := range []bool{false, true} {
		firm := cluster.another(i)
		id, first, batch := completedJob(t, firm)
		colleague := firm.colleague() // Its login is older than the repeat.
		if isDeleted {
			firm.run(exitOK, "delete", id, "--yes")
		}
		firm.runUntil(0, append([]string{"submit"}, first...)...)
		quoting := append([]string{"submit", "--function", familyModule(t), "--result-bytes", "2500", "--params", paramsWith(t, longTexts(t, 1, 100)[9][200:500])}, batch...)
		if said := colleague.run(exitUsage, quoting...); !strings.Contains(said, "the parameters quote") {
			t.Errorf("it says: %s", said)
		}
		if job := colleague.submit(batch...); job.Local != 1 {
			t.Errorf("a colleague's batch keeps %d of 1 reply", job.Local)
		}
		if files, _ := filepath.Glob(filepath.Join(colleague.home, "sent", "relisted", id)); len(files) != 1 {
			t.Errorf("the colleague has %v", files)
		}
	}
}

func TestADamagedCompletedRecordStopsAColleagueUntilTheSubmitIsRepeated(t *testing.T) {
	t.Parallel()
	dir, blobs := t.TempDir(), t.TempDir()
	operator, err := client.New(clustertest.Start(t, localcluster.Options{Dir: dir, Blobs: blobs}).OperatorToken, client.Options{})
	noError(t, err)
	t.Cleanup(operator.Close)
	firm := idleCustomer{t: t, operator: operator}.another("firm")
	id, first, batch := completedJob(t, firm)
	colleague := firm.colleague()
	stored := func() []string {
		heads, _ := filepath.Glob(filepath.Join(blobs, "archives/sent/*/*/heads/*", id+".*"))
		return heads
	}
	firm.submit(first...)
	firm.submit(first...)
	if len(stored()) != 1 {
		t.Fatalf("after two repeats the store has %v", stored())
	}
	sealed, err := os.ReadFile(stored()[0])
	noError(t, err)
	if bytes.Contains(sealed, []byte(`"documents"`)) {
		t.Error("the store can read it")
	}
	clustertest.DropCopies(t, localcluster.Home(dir)) // or a ledger would mend the record
	sealed[len(sealed)/2] ^= 1
	noError(t, os.WriteFile(stored()[0], sealed, 0o600))
	if said := colleague.run(exitFailed, append([]string{"submit"}, batch...)...); !strings.Contains(said, "repeat that job's submit") {
		t.Errorf("it says: %s", said)
	}
	firm.submit(first...)
	if job := colleague.submit(batch...); job.Local != 1 {
		t.Errorf("a colleague's batch keeps %d of 1 reply", job.Local)
	}
}
