package main

import (
	"testing"

	"capline/internal/lab/clustertest"
)

// The register has gained fields and kept its version, so that release must take from it just what it knows.
func TestTheSeventhReleaseReadsTodaysRegisterAndAddsToIt(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, "c84e5ac")
	e, old := operator.foundEstate(), operator.program
	e.ok("invite", "alice")
	backup := e.backup()

	e.upgrade()
	e.ok("invite", "bob")
	e.ok("owners", "revoke", "alice")
	id := e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%")

	e.program = old
	e.restoreAndWait(backup)
	e.expectOwners("alice:revoked bob:active")
	e.ok("status", id)
	e.ok("owners", "suspend", "bob")

	e.program = ""
	e.restoreAndWait(backup)
	e.expectOwners("alice:revoked bob:suspended")
	e.ok("status", id)
}
