package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/customer/audit"
	"capline/internal/lab/functiontest"
)

func hungryModule(t *testing.T) string {
	return fileOf(t, "hungry.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/hungry")))
}

func TestASoundRowStaysWhateverRunsLater(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 10)
	p.addWorkers("owner", 3)
	texts[7] = "a feast"
	input := folderOf(t, texts)
	first := p.ok("submit", input, "--cap", "100%", "--no-combine", "--merge-margin", "1", "--function", hungryModule(t), "--function-memory", "64")
	before := tableOf(t, p.exits(7, "", "results", first, "--wait", "--with", "run").stdout)

	// Only the short document's line fits.
	second := p.ok("rerun", first, "--failed", "--function-memory", "256", "--result-bytes", "19", "--wait")
	shown := p.ok("results", second, "--with", "run")
	for i, row := range tableOf(t, shown) {
		if i != 7 && !slices.Equal(row, before[i]) || i == 7 && row[len(row)-1] != second {
			t.Errorf("the row %q has become %q", before[i], row)
		}
	}
	p.ok("finish", first, input, "--function-memory", "256")
	if now := p.ok("results", second, "--with", "run"); now != shown {
		t.Errorf("the rows were\n%s\nand are now\n%s", shown, now)
	}
}

func TestEveryCommandTellsOfAKeptDocumentThatFailed(t *testing.T) {
	t.Parallel()
	t.Run("with its family", func(t *testing.T) {
		checkToldOfAKeptDocument(t, hungryModule(t), "missing or in doubt for 50 documents")
	})
	t.Run("alone", func(t *testing.T) {
		checkToldOfAKeptDocument(t, fileOf(t, "alone.wasm", string(functiontest.Reactor(t, functiontest.Alone))), "1 in all")
	})
}

func checkToldOfAKeptDocument(t *testing.T, module, count string) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 60)
	p.addWorkers("owner", 5)
	texts[7] = "a feast"
	input := exportOf(t, texts, firstAreKin(50))
	id := strings.TrimSpace(p.exits(7, "failed on 1 document that ran on this machine", "submit", input, "--cap", "70%", "--no-combine", "--merge-margin", "1",
		"--large-families", "local", "--function", module, "--function-memory", "64", "--wait").stdout)
	var advice string
	for _, args := range [][]string{{"status", id, "--follow"}, {"results", id, "--partial"}, {"rerun", id, "--failed"}} {
		if advice = p.exits(7, count, args...).stderr; strings.Contains(advice, "capline rerun") {
			t.Errorf("%s advises a rerun: %s", args[0], advice)
		}
	}
	p.ok(append(advised(t, advice, "finish", "PATH", input), "--function-memory", "256")...)
	p.ok("status", id, "--follow")
}

func TestARerunHasTheDoubtsAboutTheRowsThatItTakesOver(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 10)
	p.addWorkers("early", 2)
	first := p.ok("submit", folderOf(t, texts), "--cap", "100%", "--no-combine", "--merge-margin", "1", "--function", hungryModule(t), "--function-memory", "64", "--wait")
	texts = numbered(100, 10)
	texts[7] = "a feast"
	p.addWorkers("third", 1)
	mended := p.ok("submit", folderOf(t, texts), "--cap", "100%", "--no-combine", "--merge-margin", "1", "--function", hungryModule(t), "--function-memory", "64")
	p.exits(7, "", "status", mended, "--follow")
	p.ok("owners", "suspend", "early0", "early1", "third0")
	p.addWorkers("late", 2)
	second := p.ok("rerun", mended, "--failed", "--function-memory", "256", "--wait")

	p.ok("owners", "merge", "early0", "early1", "third0")
	p.exits(7, "in doubt", "results", first, "--partial")
	p.exits(7, "in doubt for 5 documents", "status", second, "--follow")
	loggedIn(t, p.ok("login", "--share")).exits(7, "independent agreement", "status", second, "--follow")
	if report := ask[audit.Report](p, "audit", second); report.Verdict != audit.Qualified || len(report.Rerun.Doubted) != 1 {
		t.Errorf("the audit is %s, with %+v", report.Verdict, report.Rerun)
	}
}

func TestResultsExitsWith8OnlyIfItWroteTheRows(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 20)
	p.addWorkers("owner", 6)
	// This group can only be parked, so the job cannot end. Its time is short, since its copies can occupy every worker at once.
	texts[7] = "spin"
	module := fileOf(t, "probe.wasm", string(functiontest.Build(t, functiontest.Probe)))
	id := p.ok("submit", folderOf(t, texts), "--cap", "50%", "--docs-per-group", "1", "--no-combine", "--merge-margin", "1", "--function", module, "--function-time", "3s")
	p.awaitJob(id, func(s jobStatus) bool { return s.Accepted > 10 })
	p.ok("cancel", id)
	p.run("owners", "merge", "owner0", "owner1", "owner2", "owner3", "owner4", "owner5")
	output := filepath.Join(t.TempDir(), "labels.csv")
	p.exits(8, "more than the cap", append(advised(t, p.exits(7, "more than the cap", "results", id, "-o", output).stderr, "results"), "-o", output)...)
	_, err := os.Stat(output)
	must(t, err)
}

func TestAnOwnersNumberIsNotTakenForAnothersName(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 2)
	p.ok("invite", "1")
	id := p.ok("submit", folderOf(t, numbered(0, 10)), "--cap", "100%", "--no-combine", "--merge-margin", "1", "--wait")
	p.ok("delete", p.ok("rerun", id, "--wait"), "--yes")
	if given := ask[struct{ Given struct{ Groups []int } }](p, "audit", id, "--owner", "1").Given; len(given.Groups) == 0 {
		t.Error("the audit lists the groups of the owner who is named 1")
	}
	p.exits(2, "write number:3 for the owner of that name, or number:1", "given", id, "1")
	for number, documents := range map[int]int{1: 10, 3: 0} {
		p.exits(0, fmt.Sprintf("was given %d documents", documents), "given", id, fmt.Sprint("number:", number))
	}
}

func TestAMendedModuleStartsUnderTheJobsLimits(t *testing.T) {
	t.Parallel()
	// Each has 4,800 pages, which are 300 MiB.
	moduleOf := func(text string) string {
		return fileOf(t, "large.wasm", string(functiontest.Tiny{Text: text, Memory: "\x00\xc0\x25"}.Assemble()))
	}
	p, input, mended := newCluster(t), folderOf(t, numbered(0, 1)), moduleOf(`{"abi": 1} `)
	id := p.ok("submit", input, "--cap", "100%", "--function", moduleOf(`{"abi": 1}`), "--function-memory", "512")
	p.ok("cancel", id)
	p.ok("rerun", id, "--function", mended)
	if e := p.run("finish", id, input, "--function", mended); !strings.Contains(e.stderr, "Ran 1 group") {
		t.Errorf("finish gave %+v", e)
	}
}

func TestATimeLimitEndsWithTheFollowing(t *testing.T) {
	t.Parallel()
	p, input := newCluster(t), folderOf(t, numbered(0, 10))
	id := p.ok("submit", input, "--cap", "100%", "--function", hungryModule(t))
	p.ok("cancel", id)
	p.ok("finish", id, input)
	// One of these limits passes while the module is loaded, to count the rows.
	for limit, code := time.Millisecond, 9; code != 0; limit *= 2 {
		e := p.run("status", id, "--follow="+limit.String())
		if code = e.code; code != 0 && code != 9 {
			t.Fatalf("with %v it gave %+v", limit, e)
		}
	}
}
