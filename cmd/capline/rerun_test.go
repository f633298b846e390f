package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"capline/client"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func TestRerunsShareOneCapThroughMergesAndDeletionsUntilItIsSpent(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	fleet, input := p.newLoggedFleet(16), folderOf(t, numbered(0, 200))
	first := p.ok("submit", input, "--group-size", "1", "--cap", "50%", "--no-combine", "--wait")
	want, pair := p.ok("try", input), []string{"o0", "o1"}
	// Each was dealt at most half the cap.
	p.ok(append([]string{"owners", "merge"}, pair...)...)

	// 15 owners have room for 1,500 reads, and a run takes 400 less those that are free.
	var last jobStatus
	var readsBefore uint64
	for run := 2; last.State != client.Held; run++ {
		if run > 2 {
			fleet.deleteFinished(p, last)
		}
		id := p.ok("rerun", first, "--name", fmt.Sprint("run-", run))
		last = p.awaitJob(id, func(s jobStatus) bool { return s.State != client.Running && s.Stored > 0 })
		if last.Reads < readsBefore || run > 12 {
			t.Fatalf("after %d reads, run %d is %+v", readsBefore, run, last)
		}
		if readsBefore = last.Reads; last.State == client.Finished && p.ok("results", id) != want {
			t.Errorf("the labels of run %d differ from a local run's", run)
		}
	}
	if last.Rerun.Earlier < 3 || last.Hold != job.HoldOwners || !strings.Contains(last.Reason, "more reads") || !strings.Contains(last.Reason, "earlier runs") {
		t.Errorf("the last run is %+v", last)
	}
	if said := p.ok("status", last.ID.String()); last.Grants == 0 && strings.Contains(said, "capline resume") {
		t.Errorf("a run that could not start even at the cap is told to give up its margin:\n%s", said)
	}
	fleet.checkExposure(p, first, pair)
	p.exits(6, "one run at a time", "rerun", first, "--cost", "2")

	fleet.grow(last.OwnersMissing)
	if p.ok("results", last.ID.String(), "--wait") != want {
		t.Error("the labels of the run that was held differ from a local run's")
	}
	largest := fleet.checkExposure(p, first, pair)
	if text := p.ok("audit", last.ID.String()); !strings.Contains(text, fmt.Sprintf("all earlier ones together is %d groups", largest)) {
		t.Errorf("the largest owner was given %d groups, and the audit says\n%s", largest, text)
	}

	p.exits(1, "--with-reruns", "delete", first, "--yes")
	p.ok("delete", first, "--yes", "--with-reruns")
	p.exits(6, "already sent", "submit", input, "--group-size", "1", "--cap", "50%")
	// Lists and usage outlast their jobs, and archives/owners has the accounts that a busy register was slow to take.
	lasting := regexp.MustCompile("/archives/(sent|owners|usage)/")
	must(t, filepath.WalkDir(filepath.Join(p.home, "cluster"), func(path string, entry os.DirEntry, _ error) error {
		if path = filepath.ToSlash(path); entry != nil && !entry.IsDir() && strings.Contains(path, "/archives/") && !lasting.MatchString(path) {
			t.Errorf("%s outlived the documents", path)
		}
		return nil
	}))
}

func TestARunThatIsDeletedMidwayAndLeadersThatDieLoseNoCharge(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	type server struct {
		Name string
		PID  int
	}
	servers := decode[struct{ Servers []server }](t, p.start("up", "--json").awaitOutput()).Servers
	fleet := p.newLoggedFleet(16)
	// The charges of so many groups come in more than one part.
	input := []string{fileOf(t, "mail.jsonl", strings.Join(linesOf(numbered(0, 4500)), "\n")), "--group-size", "1"}
	first := p.ok(append([]string{"submit", "--cap", "80%", "--no-combine", "--wait"}, input...)...)

	dropped := p.ok("rerun", first, "--cost", "20000")
	before := ask[jobStatus](p, "status", first).Reads
	p.awaitJob(dropped, func(s jobStatus) bool { return s.Reads > before+100 })
	p.ok("delete", dropped, "--yes")
	fleet.cutShort++
	fleet.checkExposure(p, first)

	p.ok("cancel", p.ok("rerun", first, "--name", "cancelled"))
	fleet.cutShort++

	// A group now takes five owners, and four are at work, so the run is midway when its leader dies.
	fleet.tell(4, "pause")
	waiting := p.start("rerun", first, "--checks", "4", "--wait")
	id := strings.TrimSpace(waiting.awaitOutput())
	shard := p.awaitJob(id, func(s jobStatus) bool { return s.Grants > 0 }).Shard
	leader := fmt.Sprint("ledger-", decode[layout.Health](t, p.wholeStatus("--json")).Leader(shard))
	process, err := os.FindProcess(servers[slices.IndexFunc(servers, func(s server) bool { return s.Name == leader })].PID)
	must(t, err)
	must(t, process.Kill())
	fleet.tell(4, "resume")
	if code := waiting.wait(); code != 0 {
		t.Fatalf("rerun --wait ended with code %d", code)
	}
	if p.ok("results", id) != p.ok(append([]string{"try"}, input...)...) {
		t.Error("the labels differ from a local run's")
	}
	fleet.checkExposure(p, first)
	p.ok("audit", id)
}

func TestAfterARestoreOnlyDocumentsWhoseReadersAreKnownRunAgain(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	fleet := e.newLoggedFleet(12)
	submit := func(first int) string {
		return e.ok("submit", folderOf(t, numbered(first, 100)), "--group-size", "1", "--cap", "80%", "--no-combine", "--wait")
	}
	// A job that asks for more owners than it can have stays live.
	stuck := []string{"--checks", "4", "--merge-margin", "4"}
	known, cut, unseen := submit(0), submit(100), submit(200)
	e.ok(append([]string{"rerun", cut}, stuck...)...)
	backup := e.backup()

	fleet.deleteFinished(e.person, ask[jobStatus](e.person, "rerun", known, "--wait"))
	e.ok(append([]string{"rerun", unseen}, stuck...)...)
	e.restoreAndWait(backup)

	for _, input := range []string{cut, unseen} {
		e.exits(6, "who read what", "rerun", input)
		e.exits(7, "may have been given more", "given", input, "o0")
	}
	e.ok("cluster", "vouch")
	e.ok("audit", e.ok("rerun", known, "--wait"))
	fleet.checkExposure(e.person, known)

	e.restoreAndWait(backup, "--register-lost")
	e.exits(6, "without a whole record", "rerun", known, "--cost", "2")
}

func TestACancelledJobIsCompletedByARerunAndThenHere(t *testing.T) {
	t.Parallel()
	p, input := newCluster(t), folderOf(t, numbered(0, 60))
	want := p.ok("try", input)

	// With no owner, the first run and its rerun do nothing.
	first := p.ok("submit", input, "--cap", "100%")
	p.exits(6, "has not ended", "rerun", first, "--failed")
	p.ok("cancel", first)
	idle := p.ok("rerun", first, "--failed")
	// An audit passes over a run that ended before it took over the charges.
	p.awaitJob(idle, func(s jobStatus) bool { return s.Stored > 0 })
	p.ok("cancel", idle)
	p.addWorkers("owner", 4)
	whole := p.ok("rerun", idle, "--failed", "--wait")
	if p.ok("results", whole) != want || p.ok("finish", idle, input) != want {
		t.Error("the completed results differ from a local run's")
	}
	p.exits(1, whole, "delete", idle, "--yes")
	if text := p.ok("audit", whole); !strings.Contains(text, "in all 3 runs together") {
		t.Errorf("the audit says\n%s", text)
	}
	must(t, os.RemoveAll(filepath.Join(p.home, "jobs", first)))
	p.exits(4, "needs the folder", "results", whole)
}

func TestTheSummaryOfACompletedJobAddsUpBothRuns(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 60)
	p.addWorkers("owner", 4)
	texts[7] = "Subject: a line that is too long for a small record\n\nan invoice"
	input := []string{folderOf(t, texts), "--function", fileOf(t, "topics.wasm", string(functiontest.Example(t)))}
	p.exits(7, "in 1 group", append([]string{"submit", "--cap", "100%", "--name", "tight", "--result-bytes", "40", "--wait"}, input...)...)
	id := p.ok(append([]string{"rerun", "tight", "--failed", "--wait"}, input[1:]...)...)
	got, want := ask[summaryReport](p, "results", id, "--summary"), ask[summaryReport](p, append([]string{"try", "--summary"}, input...)...)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the summary is %+v, and a local run's %+v", got, want)
	}
}

func TestOfRerunsFromManyMachinesAtOnceOneIsLive(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	first := p.ok("submit", folderOf(t, numbered(0, 60)), "--cap", "100%")
	p.ok("cancel", first)
	token, err := os.ReadFile(filepath.Join(p.home, "cluster", "servers", "customer.token"))
	must(t, err)
	var machines []person
	for range 4 {
		machine := newPerson(t)
		machine.ok("login", strings.TrimSpace(string(token)))
		must(t, os.CopyFS(filepath.Join(machine.home, "jobs"), os.DirFS(filepath.Join(p.home, "jobs"))))
		machines = append(machines, machine, machine)
	}
	exits := make([]exit, len(machines))
	var running sync.WaitGroup
	for i, machine := range machines {
		running.Go(func() { exits[i] = machine.run("rerun", first) })
	}
	running.Wait()
	// With no owner, the run that wins stays live. Both commands of its machine return it.
	won := slices.DeleteFunc(slices.Clone(exits), func(e exit) bool { return e.code == 6 && strings.Contains(e.stderr, "one run at a time") })
	if jobs := ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs; len(jobs) != 2 || len(won) != 2 || won[0].code != 0 || won[0].stdout != won[1].stdout {
		t.Errorf("there are %d jobs after %+v", len(jobs), exits)
	}
}
