package main

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
)

// cursorOver yields its items once, as a database's rows do.
func cursorOver[T any](items []T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for len(items) > 0 {
			next := items[0]
			if items = items[1:]; !yield(next) {
				return
			}
		}
	}
}

func TestAnInputThatCanBeReadOnlyOnceIsStillKnown(t *testing.T) {
	t.Parallel()
	c, root := clientOf(t, newCluster(t).ok("invite", "--role", "customer", "firm")), t.TempDir()
	streamOf := func(texts []string) client.Input {
		rows := cursorOver(texts)
		return client.Input{Groups: len(texts), All: func(yield func([]client.Document, error) bool) {
			rows(func(text string) bool { return yield([]client.Document{{ID: text, Bytes: []byte(text)}}, nil) })
		}}
	}
	submit := func(in client.Input, sealFirst bool) error {
		job, err := client.NewJob(root, in, client.JobOptions{Cap: client.Percent(100)})
		must(t, err)
		if sealFirst {
			must(t, job.Seal(t.Context(), in, nil))
			in = client.Input{}
		}
		_, err = c.Submit(t.Context(), job, in, nil)
		return err
	}
	for i, sealFirst := range []bool{false, true} {
		texts := numbered(10*i, 10)
		must(t, submit(streamOf(texts), sealFirst))
		if _, refused := errors.AsType[*client.AlreadySent](submit(streamOf(texts), sealFirst)); !refused {
			t.Errorf("a stream was sent twice (sealed first: %v)", sealFirst)
		}
	}
}

// loseRegister stops the cluster, and restores it without the logs.
func (e *estate) loseRegister(backup string) {
	e.up.interrupt()
	must(e.t, os.RemoveAll(e.logs()))
	e.restoreAndWait(backup, "--register-lost")
}

func TestANewerBackupThatTurnsUpAfterTheRegisterWasLostAllowsNoRerun(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	workers, monday := e.addWorkers("w", 2), e.backup()
	submit := func(first int) string {
		id := e.ok("submit", folderOf(t, numbered(first, 10)), "--cap", "100%", "--no-combine")
		e.awaitJob(id, archived)
		return id
	}
	id := submit(0)
	labels, tuesday := e.ok("results", id), e.backup()
	e.awaitJob(e.ok("rerun", id), archived)

	// The new register soon has a higher version than the newer backup asks for.
	e.loseRegister(monday)
	e.exits(6, "stopped only this once", "submit", folderOf(t, numbered(20, 10)), "--cap", "100%")
	later := submit(10)
	for range 10 {
		e.ok("owners", "suspend", workers[0].name)
		e.ok("owners", "unsuspend", workers[0].name)
	}
	for range 2 {
		e.restoreAndWait(tuesday)
		e.exits(6, "could take an owner past the cap", "rerun", id, "--name", "again")
	}
	if again := e.ok("results", id); again != labels {
		t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
	}
	e.ok("rerun", later)
}

func TestACustomerWhomARestoreLostFindsWhatItSent(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	backup, input := e.backup(), folderOf(t, numbered(0, 10))
	ann := e.newCustomer("firm")
	ann.ok("submit", input, "--cap", "100%")
	e.loseRegister(backup)
	token := e.ok("invite", "--role", "customer", "firm")
	loggedIn(t, token).exits(6, "lacks the key", "submit", input, "--cap", "100%")
	ann.ok("login", token)
	loggedIn(t, ann.ok("login", "--share")).exits(6, "already has all of these documents", "submit", input, "--cap", "100%")
}

func TestAnUploadThatBrokeOffUnreadGivesWayToOtherTermsOnceItIsCancelled(t *testing.T) {
	t.Parallel()
	p, submit, first := newCluster(t).interruptedSubmit("firm", 0)
	other := append(submit, "--no-combine")
	p.exits(6, "its upload has not ended", other...)
	p.ok("cancel", first)
	p.ok(other...)
}

func itsJobIsKnownToColleaguesOnceItIsDeleted(e *estate) {
	e.addWorkers("w", 2)
	submit := []string{"submit", folderOf(e.t, numbered(0, 20)), "--cap", "100%", "--no-combine"}
	id := e.ok(slices.Concat(submit, []string{"--wait"})...)
	e.upgrade()
	e.ok("delete", id, "--yes")
	token, err := os.ReadFile(filepath.Join(e.founded, "servers", "customer.token"))
	must(e.t, err)
	loggedIn(e.t, strings.TrimSpace(string(token))).exits(6, "lacks the key", submit...)
	loggedIn(e.t, e.ok("login", "--share")).exits(6, "already sent", submit...)
}

func TestACustomerWhoIsInvitedAgainInAnotherCaseFindsWhatItSent(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	backup, input := e.backup(), folderOf(t, numbered(0, 10))
	e.newCustomer("Smith LLP").ok("submit", input, "--cap", "100%")
	e.loseRegister(backup)
	loggedIn(t, e.ok("invite", "--role", "customer", "smith  llp")).exits(6, "lacks the key", "submit", input, "--cap", "100%")
}
