package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/porttest"
)

// serve starts three ledgers and a placer, each with its role's credentials, and returns once they serve.
func (a *amazon) serve(ledgers, placers string) (stop func()) {
	var servers []*process
	start := func(role, config string) {
		server := a.person
		server.env = a.credentialsOf(role)
		servers = append(servers, server.start(role, "--config", config))
	}
	for i := range 3 {
		start("ledger", filepath.Join(ledgers, fmt.Sprint("ledger-", i+1)))
	}
	start("placer", filepath.Join(placers, "placer-1"))
	for _, name := range []string{"operator.token", "customer.token"} {
		token, err := os.ReadFile(filepath.Join(placers, name))
		must(a.t, err)
		eventually(a.t, func() (bool, any) {
			login := a.run("login", strings.TrimSpace(string(token)))
			return login.code == 0, login
		})
	}
	return func() {
		for _, server := range servers {
			server.interrupt()
		}
	}
}

// theWayBackWorksOnABucket takes the changelog's six steps, on a bucket that enforces each release's own policies.
func theWayBackWorksOnABucket(t *testing.T, old string) {
	oldPolicies, err := exec.Command("git", "show", fourthRelease+":docs/blob-stores.md").Output()
	must(t, err)
	a, founded, port := newBucket(t), filepath.Join(t.TempDir(), "servers"), porttest.Clusters.Reserve(t, 0, 4)
	a.program, a.env = old, a.credentialsOf("ledger")
	a.issueKeysAfter(oldPolicies, "1")
	a.ok("init", founded, "--blobs", a.location, "--placers", porttest.Loopback(port+3),
		"--ledgers", strings.Join([]string{porttest.Loopback(port), porttest.Loopback(port + 1), porttest.Loopback(port + 2)}, ","))
	// With no margin, no job waits for the owners of earlier steps.
	runJob := func(owners string, first int) string {
		defer stopAll(a.addWorkers(owners, 2))
		id := a.ok("submit", batchFrom(t, first), "--cap", "100%", "--no-combine", "--merge-margin", "1")
		a.awaitJob(id, archived)
		return id
	}
	stop := a.serve(founded, founded)
	ended := runJob("w", 0)
	labels := a.ok("results", ended)
	config, backup := filepath.Join(founded, "ledger-1"), filepath.Join(t.TempDir(), "backup")
	a.ok("backup", backup, "--config", config)
	stop()

	a.program = ""
	a.issueKeys("2")
	stop = a.serve(founded, founded)
	since := runJob("later", 20)
	decide := func() { a.ok("owners", "revoke", "w0") }
	decide()

	a.ok("results", since)
	a.ok("delete", since, "--yes")
	stop()
	a.issueKeysAfter(oldPolicies, "3")
	a.program = old
	restored := filepath.Join(t.TempDir(), "restored")
	a.ok("restore", backup, restored, "--config", config, "--register-lost")
	a.serve(restored, founded)
	decide()

	if again := a.ok("results", ended); again != labels {
		t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
	}
	a.ok("audit", ended)
	a.ok("audit", runJob("back", 40)) // Under today's policy, that release's placers could store none of it.
}

// batchFrom makes a folder of 20 documents whose IDs count from first. An ID that the fourth release sent counts as known.
func batchFrom(t *testing.T, first int) string {
	dir := t.TempDir()
	for i, text := range numbered(first, 20) {
		must(t, os.WriteFile(filepath.Join(dir, documentID(first+i)), []byte(text), 0o600))
	}
	return dir
}
