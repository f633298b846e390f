package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/transcript"
)

// The tests run these releases' real programs, on the same folders as today's.
const sixthRelease, fifthRelease, fourthRelease = "73d01d6", "7781b03", "59ac79b"

func TestTheWayBackToTheSixthReleaseWorks(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, sixthRelease)
	e, old := operator.foundEstate(), operator.program
	submit := func(first int, flags ...string) string {
		id := e.ok(append([]string{"submit", folderOf(t, numbered(first, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1"}, flags...)...)
		e.awaitJob(id, archived)
		return id
	}
	workers := e.addWorkers("w", 2)
	ended := submit(0)
	labels := e.ok("results", ended)
	stopAll(workers)
	backup, putListsBack, putProfileBack := e.backup(), keepCopy(t, filepath.Join(e.founded, "blobs", "archives", "sent")), keepCopy(t, e.home)

	e.upgrade()
	workers = e.addWorkers("later", 2)
	since := submit(20, "--other-matter", ended)
	e.ok("owners", "suspend", "w0")
	e.ok("owners", "unsuspend", "w0")
	e.ok("delete", since, "--yes")
	stopAll(workers)

	e.program = old
	e.restore(backup)
	e.awaitRefusal("--register-lost", "jobs")
	putListsBack()
	putProfileBack()
	e.restoreAndWait(backup, "--register-lost")
	e.expectOwners("w0:active w1:active")
	if again := e.ok("results", ended); again != labels {
		t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
	}
	e.ok("audit", ended)
	e.exits(6, "could take an owner past the cap", "rerun", ended)
	e.ok("owners", "suspend", "w0")
	workers = e.addWorkers("back", 2)
	fresh := submit(40)
	stopAll(workers)

	e.program = ""
	e.restoreAndWait(backup)
	e.expectOwners("w0:suspended w1:active later0:active later1:active back0:active back1:active")
	e.ok("audit", fresh)
}

func TestLedgersThatTheFifthReleaseRestoredOverDoNotServeAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, fifthRelease)
	e := operator.foundEstate()
	e.ok("invite", "alice")
	e.restoreAndWait(e.backup())
	e.ok("owners", "revoke", "alice")
	e.up.interrupt()

	e.program = ""
	stale := e.start("up", "--dir", e.founded)
	eventually(t, func() (bool, any) {
		status := e.run("cluster", "status", "--config", e.config())
		return strings.Contains(status.stdout, "has been restored since"), status
	})
	stale.interrupt()
	e.up = e.start("up", "--dir", e.running)
	e.up.awaitOutput()
	e.expectOwners("alice:revoked")
}

func keepCopy(t *testing.T, folder string) (putBack func()) {
	kept := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(kept, os.DirFS(folder)))
	return func() {
		must(t, os.RemoveAll(folder))
		must(t, os.Rename(kept, folder))
	}
}

func TestWithTheFourthRelease(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, fourthRelease)
	for name, claim := range map[string]func(*estate){
		"TheChangelogsWayBackWorks":                 theWayBackWorks,
		"WhatWasDecidedAfterTheWayBackStands":       whatWasDecidedAfterTheWayBackStands,
		"AnArchiveAheadOfTheRegisterOpensWhole":     anArchiveAheadOfTheRegisterOpensWhole,
		"ANumberThatItGaveTwiceOpensNoSecondBudget": aNumberGivenTwiceOpensNoSecondBudget,
		"ItsJobIsKnownToColleaguesOnceItIsDeleted":  itsJobIsKnownToColleaguesOnceItIsDeleted,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operator := newPerson(t)
			operator.program = old
			claim(operator.foundEstate())
		})
	}
	t.Run("TheChangelogsWayBackWorksOnABucket", func(t *testing.T) {
		t.Parallel()
		theWayBackWorksOnABucket(t, old)
	})
}

func archived(s jobStatus) bool { return s.Archived }

func stopAll(workers []worker) {
	for _, w := range workers {
		w.interrupt()
	}
}

// upgrade stops every server, and starts them on today's program.
func (e *estate) upgrade() {
	e.up.interrupt()
	e.program = ""
	e.up = e.start("up", "--dir", e.running)
	e.up.awaitOutput()
}

func theWayBackWorks(e *estate) {
	t, old := e.t, e.program
	workers := e.addWorkers("w", 4)
	ended := e.ok("submit", batchFrom(t, 0), "--cap", "100%", "--no-combine")
	e.awaitJob(ended, archived)
	labels := e.ok("results", ended)
	stopAll(workers)
	running := e.ok("submit", batchFrom(t, 20), "--cap", "100%", "--no-combine")
	backup := e.backup()

	e.upgrade()
	e.ok("cluster", "vouch") // The earlier fleet has gone.
	later := e.addWorkers("later", 6)
	e.ok("owners", "merge", "w0", "later0")
	e.awaitJob(running, archived)
	e.awaitJob(e.ok("rerun", ended, "--name", "again"), archived)
	e.awaitJob(e.ok("submit", batchFrom(t, 40), "--cap", "100%", "--no-combine"), archived)
	stopAll(later)

	e.program = old
	e.restore(backup)
	e.awaitRefusal("--register-lost", "jobs")
	e.restoreAndWait(backup, "--register-lost")
	e.expectOwners("w0:active w1:active w2:active w3:active")
	if again := e.ok("results", ended); again != labels {
		t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
	}
	e.ok("audit", ended)
	if status := ask[jobStatus](e.person, "status", running); !status.State.Ended() {
		t.Errorf("the job that was running at the backup is %s", status.State)
	}
	e.exits(6, "could take an owner past the cap", "rerun", ended, "--name", "once more")
	back := e.addWorkers("back", 4)
	// At half the cap these four have no read to spare, and that release may wait an hour for the four who are away.
	fresh := e.ok("submit", batchFrom(t, 60), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.awaitJob(fresh, archived)
	stopAll(back)

	// The two lives have given the same numbers to different owners, which a later restore finds out.
	e.upgrade()
	e.ok("audit", fresh)
	e.restoreAndWait(backup)
	for _, id := range []string{ended, fresh} {
		e.ok("results", id)
		e.exits(6, "could take an owner past the cap", "rerun", id, "--name", "yet again")
	}
}

// Today's program restores what the earlier one left, and has never run on it.
func whatWasDecidedAfterTheWayBackStands(e *estate) {
	old := e.program
	e.ok("invite", "alice")
	backup := e.backup()
	e.upgrade()
	e.ok("owners", "suspend", "alice")
	e.ok("owners", "unsuspend", "alice")
	e.ok("invite", "carol")
	e.program = old
	e.restoreAndWait(backup, "--register-lost")
	e.ok("owners", "suspend", "alice")
	e.ok("invite", "carol")
	e.ok("owners", "revoke", "carol")
	e.program = ""
	for range 2 {
		e.restoreAndWait(backup)
		if owners := e.owners(); !strings.Contains(owners, "alice:suspended") || strings.Contains(owners, ":active") {
			e.t.Errorf("the owners are %s", owners)
		}
	}
}

// archiveAheadOfTheRegister has a job archived with an owner, number 4, and a merge that the register lacks.
func (e *estate) archiveAheadOfTheRegister() (id, labels, backup string) {
	t := e.t
	workers := e.addWorkers("w", 1)
	e.ok("invite", "a", "b")
	backup = e.backup()
	id = e.ok("submit", folderOf(t, documents(20)), "--cap", "100%", "--no-combine")
	must(t, os.Rename(e.register(), e.register()+"-away"))
	must(t, os.WriteFile(e.register(), nil, 0o600))
	e.run("owners", "merge", "a", "b", "--patience", "1ms")
	workers = append(workers, e.addWorkers("xena", 1)...)
	e.awaitJob(id, archived)
	labels = e.ok("results", id)
	stopAll(workers)
	e.up.interrupt()
	must(t, os.Remove(e.register()))
	must(t, os.Rename(e.register()+"-away", e.register()))
	return id, labels, backup
}

func anArchiveAheadOfTheRegisterOpensWhole(e *estate) {
	t := e.t
	id, labels, backup := e.archiveAheadOfTheRegister()
	e.program = ""
	e.restoreAndWait(backup)
	if again := e.ok("results", id); again != labels {
		t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
	}
	e.ok("invite", "yuri", "xena0")
	if given := decode[client.Given](t, e.exits(7, "lost part of its record", "given", id, "yuri", "--json").stdout); len(given.Groups) > 0 {
		t.Errorf("a new owner was given %+v", given)
	}
	e.exits(6, "could take an owner past the cap", "rerun", id)

	// The archive takes this merge, though it has the place of the one that was lost.
	e.ok("owners", "merge", "w0", "yuri")
	owners := ask[struct{ Owners []client.Account }](e.person, "owners", "list").Owners
	yuri := owners[len(owners)-2]
	for range 2 {
		e.ok("audit", id)
		records, err := e.client().Transcript(t.Context(), ask[jobStatus](e.person, "status", id).ID)
		must(t, err)
		if merges := mergesIn(t, records.Records); merges != fmt.Sprintf("[2 3][1 %d]", yuri.ID) {
			t.Errorf("the transcript has the merges %s", merges)
		}
		e.restoreAndWait(backup)
	}
}

func aNumberGivenTwiceOpensNoSecondBudget(e *estate) {
	id, labels, backup := e.archiveAheadOfTheRegister()
	e.restoreAndWait(backup)
	e.ok("invite", "yuri", "xena0")
	e.ok("owners", "merge", "a", "b")
	e.program = ""
	e.restoreAndWait(backup)
	if again := e.ok("results", id); again != labels {
		e.t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
	}
	e.exits(6, "could take an owner past the cap", "rerun", id)
}

func (e *estate) client() *client.Client {
	token, err := os.ReadFile(filepath.Join(e.founded, "servers", "customer.token"))
	must(e.t, err)
	c, err := client.New(strings.TrimSpace(string(token)), client.Options{})
	must(e.t, err)
	e.t.Cleanup(c.Close)
	return c
}

func mergesIn(t *testing.T, records [][]byte) (merges string) {
	for _, record := range records {
		must(t, transcript.Read(record, func(event transcript.Event) error {
			if event.Kind == transcript.Merge {
				merges += fmt.Sprint(event.List)
			}
			return nil
		}))
	}
	return merges
}
