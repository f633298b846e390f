package main

import (
	"fmt"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestAFailedDocumentIsNamedAndFinishedHere(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 6)
	texts := numbered(0, 100)
	texts[7] = "a feast"
	input, module := folderOf(t, texts), fileOf(t, "hungry.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/hungry")))
	id := p.ok("submit", input, "--cap", "100%", "--function", module, "--function-memory", "64")

	p.exits(7, "failed on documents in 1 group", "status", id, "--follow")
	table := p.exits(7, "\n  exhibit-0007.txt  ", "results", id, "--wait").stdout
	if want := fmt.Sprintf("id,label,problem,length,note\nexhibit-0000.txt,read,,%d,'=1+1\n", len(texts[0])); !strings.HasPrefix(table, want) || strings.Count(table, ",read,") != 99 {
		t.Errorf("the results are\n%s", table)
	}
	lines := strings.Split(p.exits(7, "", "results", id, "--json").stdout, "\n")
	if want := fmt.Sprintf(`{"id":"exhibit-0000.txt","label":"read","problem":"","length":%d,"note":"=1+1"}`, len(texts[0])); lines[0] != want || !strings.HasSuffix(lines[7], `"length":null,"note":null}`) {
		t.Errorf("the lines are %q", lines[:8])
	}
	reads := ask[jobStatus](p, "status", id).Reads

	p.exits(7, "exhibit-0007.txt", "finish", id, input)
	p.exits(2, "same fields", "finish", id, input, "--function", fileOf(t, "topics.wasm", string(functiontest.Example(t))))
	p.exits(2, "has no document", "finish", id, folderOf(t, texts[:3]))
	p.exits(2, "not as it was", "finish", id, folderOf(t, numbered(1, 100)), "--function-memory", "256")
	want := p.ok("try", input, "--function", module)
	if got := p.ok("finish", id, input, "--function-memory", "256"); got != want || p.ok("results", id) != want {
		t.Errorf("finishing gave\n%s\nand a local run\n%s", got, want)
	}
	if now := ask[jobStatus](p, "status", id).Reads; now != reads {
		t.Errorf("the reads rose from %d to %d", reads, now)
	}
}

func TestWaitingEndsAtItsLimitAndAJobThatNeverRanIsFinishedHere(t *testing.T) {
	t.Parallel()
	p, input := newCluster(t), folderOf(t, numbered(0, 20))
	id := strings.TrimSpace(p.exits(9, "time limit", "submit", input, "--cap", "100%", "--wait", "200ms").stdout)
	p.exits(9, "the job goes on", "results", id, "--wait=200ms")
	p.exits(9, "the job goes on", "status", id, "--follow=200ms")
	p.exits(2, "unit", "results", id, "--wait=1")
	p.ok("results", id, "--wait=200ms", "--partial")

	p.ok("cancel", id)
	p.exits(7, "cancelled", "results", id)
	if got, want := p.ok("finish", id, input), p.ok("try", input); got != want || p.ok("results", id) != want {
		t.Errorf("finishing gave\n%s\nand a local run\n%s", got, want)
	}
}

func TestAParkedGroupIsGivenUpAndNamed(t *testing.T) { checkGivingUp(t, 20) }

// A fleet may have fewer owners than a task may have readers.
func TestAGroupThatEveryOwnerFailedIsParked(t *testing.T) { checkGivingUp(t, 10) }

func checkGivingUp(t *testing.T, owners int) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", owners)
	texts := numbered(0, 30)
	texts[7] = "spin"
	module := fileOf(t, "probe.wasm", string(functiontest.Build(t, functiontest.Probe)))
	id := p.ok("submit", folderOf(t, texts), "--cap", "100%", "--group-size", "1", "--no-combine", "--function", module, "--function-time", "1s")
	if held := p.exits(6, "parked", "status", id, "--follow").stdout; !strings.Contains(held, "capline finish") {
		t.Errorf("the status does not say how to finish:\n%s", held)
	}
	p.ok("resume", id, "--give-up")
	p.exits(7, "failed on 1 document:\n  exhibit-0007.txt  ", "results", id, "--wait")
}
