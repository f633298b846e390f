package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestACustomerWhomTheRegisterLostHasItsAccountAgain(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	backup, input := e.backup(), folderOf(t, numbered(0, 10))
	ann := e.newCustomer("Smith LLP")
	ann.ok("submit", input, "--cap", "100%")
	names, err := filepath.Glob(filepath.Join(e.founded, "*", "archives", "sent", "*", "spellings"))
	if err != nil || len(names) != 1 {
		t.Fatalf("the store has its names in %q: %v", names, err)
	}
	must(t, os.WriteFile(filepath.Join(names[0], "00"), []byte("a damaged name stops no restore"), 0o600))

	e.loseRegister(backup)
	e.exits(0, "Smith LLP", "customers", "list")
	e.exits(0, "Smith LLP", "invite", "--role", "customer", "Smith and partners")
	token := e.ok("customers", "reissue", "Smith LLP")
	loggedIn(t, token).exits(6, "lacks the key", "submit", input, "--cap", "100%")
	ann.ok("login", token)
	loggedIn(t, ann.ok("login", "--share")).exits(6, "already has all of these documents", "submit", input, "--cap", "100%")
}
