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
const fifthRelease, fourthRelease = "7781b03", "59ac79b"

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

func TestWithTheFourthRelease(t *testing.T) {
	t.Parallel()
	old := clustertest.Release(t, fourthRelease)
	for name, claim := range map[string]func(*estate){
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

func TestReissueSaysThatAnAccountOfTheFourthReleaseHasNoKeyUntilItsCustomerMakesOne(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, fourthRelease)
	e := operator.foundEstate()
	workers := e.addWorkers("w", 2)
	id := e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.awaitJob(id, archived)
	job := ask[jobStatus](e.person, "status", id).ID
	stopAll(workers)
	e.upgrade()
	reissued := e.exits(0, "has no key", "customers", "reissue", "default")
	e.ok("login", strings.TrimSpace(reissued.stdout))
	e.ok("login", "--share")

	reissued = e.run("customers", "reissue", "default")
	if strings.Contains(reissued.stderr, "has no key") {
		t.Errorf("once the customer has a key, the command says: %s", reissued.stderr)
	}
	if _, err := clientOf(t, strings.TrimSpace(reissued.stdout)).Transcript(t.Context(), job); err == nil {
		t.Error("the operator gets the transcript")
	}
}
