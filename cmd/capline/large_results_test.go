package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/drill/embedder"
	"capline/internal/lab/functiontest"
)

// rowsSince returns a job's new rows without their heading, and where they end.
func (p person) rowsSince(id string, cursor client.Cursor) ([]string, client.News) {
	path := filepath.Join(p.t.TempDir(), "new.csv")
	news := ask[client.News](p, "results", id, "--since", string(cursor), "-o", path)
	text, err := os.ReadFile(path)
	must(p.t, err)
	return strings.Split(strings.TrimSpace(string(text)), "\n")[1:], news
}

func (p person) checkSinceGivesAll(id string) {
	if !slices.Equal(sortedLines(p.ok("results", id, "--since", "start")), sortedLines(p.ok("results", id))) {
		p.t.Errorf("job %s has other rows since its start than in all", id)
	}
}

func (e *estate) segmentBytes(id string) (total int64) {
	segments, _ := os.ReadDir(filepath.Join(e.founded, "blobs", "archives", "results", id))
	for _, segment := range segments {
		info, err := segment.Info()
		must(e.t, err)
		total += info.Size()
	}
	return total
}

func TestLargeResultsGoThroughAMergeARerunARestoreAnAuditAndADeletion(t *testing.T) {
	t.Parallel()
	e, texts := newEstate(t), numbered(0, 40)
	for i, size := range []int{900 << 10, 300 << 10, 200 << 10, 20 << 10} {
		texts[7*i] += " " + hexNoise(i, size)[:size]
	}
	folder, module := folderOf(t, texts), fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Alone)))
	want := e.ok("try", folder, "--function", module, "--result-bytes", "1048576")
	workers, backup := e.addWorkers("w", 8), e.backup()
	stored := func() int64 {
		return ask[struct{ Customers []client.Account }](e.person, "customers", "list").Customers[0].Stored.Used
	}

	submit := []string{"submit", folder, "--function", module, "--result-bytes", "400000", "--cap", "100%"}
	e.ok("customers", "quota", "default", "--stored", "10MiB")
	e.exits(6, "of your quota", submit...)
	e.ok("customers", "quota", "default", "--stored", "1GiB")
	first := e.ok(submit...)
	e.awaitJob(first, func(s jobStatus) bool { return s.Accepted > 0 })
	e.ok("owners", "merge", workers[0].name, workers[1].name, workers[2].name)
	e.awaitJob(first, archived)
	shown := e.exits(7, "1 in all", "results", first).stdout
	if !strings.Contains(shown, documentID(0)+",,the function's result was too large") || !strings.Contains(shown, texts[7]) {
		t.Error("the document that is past the limit did not fail alone, and say why")
	}
	second := e.ok("rerun", first, "--failed", "--result-bytes", "1048576", "--wait")
	e.awaitJob(second, archived)

	e.restoreAndWait(backup)
	if e.ok("results", second) != want || e.exits(7, "1 in all", "results", first).stdout != shown {
		t.Error("after a restore the rows are not those of a local run")
	}
	if e.ok("finish", first, folder, "--result-bytes", "1048576") != want {
		t.Error("finish gave other rows than a local run")
	}
	e.ok("audit", first)
	e.ok("audit", second)
	if both := e.segmentBytes(first) + e.segmentBytes(second); both < 40*400_000 || stored() < 40*400_000 {
		t.Errorf("the results take %d bytes, and the quota counts %d", both, stored())
	}
	for _, id := range []string{second, first} {
		if e.ok("delete", id, "--yes"); e.segmentBytes(id) > 0 {
			t.Error("a deleted job's results stay")
		}
	}
}

func TestEmbeddingsThatAMergePutsInDoubtAreMendedAfterARestore(t *testing.T) {
	t.Parallel()
	e, folder, module := newEstate(t), folderOf(t, numbered(0, 40)), fileOf(t, "f.wasm", string(embedder.Module(1536, 200_000)))
	want, twins := e.ok("try", folder, "--function", module), e.addWorkers("twin", 2)
	first := e.ok("submit", folder, "--function", module, "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.awaitJob(first, func(s jobStatus) bool { return s.Accepted > 0 })
	backup := e.backup()
	early, news := e.rowsSince(first, client.Start)
	e.awaitJob(first, archived)
	e.ok("owners", "merge", twins[0].name, twins[1].name)
	doubted := e.exits(7, "in doubt", "results", first).stdout

	e.restoreAndWait(backup)
	if e.exits(7, "in doubt", "results", first).stdout != doubted || strings.Count(doubted, "unchecked") != 40 {
		t.Error("the restore changed the rows, or some are not in doubt")
	}
	if rest := e.run("results", first, "--since", string(news.Cursor)).stdout; len(early)+strings.Count(rest, "unchecked") != 40 {
		t.Errorf("a cursor from before the restore gives %d rows after %d", strings.Count(rest, "unchecked"), len(early))
	}
	e.addWorkers("late", 2)
	e.ok("cluster", "vouch")
	second := e.ok("rerun", first, "--failed", "--wait")
	if e.ok("results", second) != want || e.ok("finish", first, folder) != want || e.ok("results", first) != want {
		t.Error("the rerun or finish gave other rows than a local run")
	}
	e.checkSinceGivesAll(second)
	e.ok("audit", first)
	e.ok("audit", second)
}

func TestSinceGivesEachRowOnceAsItComes(t *testing.T) {
	t.Parallel()
	p, module := newCluster(t), fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Alone)))
	inputs := [][]string{{folderOf(t, numbered(0, 3000))}, {folderOf(t, numbered(5000, 300)), "--function", module}}
	var ids []string
	var cursors []client.Cursor
	for _, input := range inputs {
		ids = append(ids, p.ok(append([]string{"submit", "--cap", "100%", "--docs-per-group", "1", "--fresh-budget"}, input...)...))
		rows, news := p.rowsSince(ids[len(ids)-1], client.Start)
		if cursors = append(cursors, news.Cursor); len(rows) > 0 || news.Ended {
			t.Fatalf("a job with no owners has %d rows: %+v", len(rows), news)
		}
	}
	p.addWorkers("w", 4)
	for i, id := range ids {
		var all []string
		news := client.News{Cursor: cursors[i]}
		eventually(t, func() (bool, any) {
			var rows []string
			rows, news = p.rowsSince(id, news.Cursor)
			all = append(all, rows...)
			return news.Ended, news
		})
		p.awaitJob(id, archived)
		again, _ := p.rowsSince(id, client.Start)
		none, last := p.rowsSince(id, news.Cursor)
		want := strings.Split(p.ok("results", id), "\n")[1:]
		if !slices.Equal(all, again) || !slices.Equal(slices.Sorted(slices.Values(all)), slices.Sorted(slices.Values(want))) || len(none) > 0 || !last.Ended {
			t.Errorf("of %d rows, %d came, %d came from the start, and %d after the end", len(want), len(all), len(again), len(none))
		}
	}
	for _, cursor := range []string{"", "0", string(cursors[1]), fmt.Sprint(cursors[0], "x")} {
		p.exits(2, "is no cursor", "results", ids[0], "--since", cursor)
	}
	p.exits(2, "one job", "results", ids[0], ids[1], "--since", "start")
}

func TestSinceLeavesNoDocumentOutInSilence(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	unread := p.ok("submit", folderOf(t, numbered(500, 20)), "--cap", "100%")
	p.ok("cancel", unread)
	p.exits(7, "was cancelled", "results", unread, "--since", "start")
	p.ok("results", unread, "--since", "start", "--partial")

	p.addWorkers("w", 4)
	kept := p.ok("submit", exportOf(t, numbered(0, 200), firstAreKin(150)), "--cap", "70%", "--no-combine", "--merge-margin", "1", "--large-families", "local", "--wait")
	p.checkSinceGivesAll(kept)
	_, news := p.rowsSince(kept, client.Start)
	if again, _ := p.rowsSince(kept, news.Cursor); len(again) > 0 {
		t.Errorf("%d rows came twice", len(again))
	}
}

func TestLongRowsThatWaitForTheirTurnOnDiskComeBackUnchanged(t *testing.T) {
	t.Parallel()
	const families = 60
	p, rows := newCluster(t), "id,family,text\n"
	for i := range 2 * families { // Each family's second row waits for all of the first, which is 60 MB.
		rows += fmt.Sprintf("d%d,f%d,text %[1]d\n", i, i%families)
	}
	p.addWorkers("w", 2)
	input := []string{fileOf(t, "in.csv", rows), "--function", fileOf(t, "f.wasm", string(embedder.Module(250_000, 250_000))), "--joined-families", "shared"}
	id := p.ok(append([]string{"submit", "--cap", "100%", "--wait"}, input...)...)
	if p.ok("results", id) != p.ok(append([]string{"try"}, input...)...) {
		t.Error("the rows are not those of a local run")
	}
}
