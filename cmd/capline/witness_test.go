package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
)

func TestInitOnSeveralHostsTakesOnlyAWitnessThatCannotGoBackWithThem(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	found := func(witness ...string) []string {
		return append([]string{"init", filepath.Join(t.TempDir(), "servers"), "--blobs", "s3://capline/main",
			"--ledgers", "l1.example:7400,l2.example:7400,l3.example:7400", "--placers", "p.example:443"}, witness...)
	}
	p.exits(2, "--witness none", found()...)
	p.exits(2, "blob store's bucket", found("--witness", "s3://capline/witness")...)
	p.exits(2, "on a ledger's disk", found("--witness", t.TempDir())...)
	p.ok(found("--witness", "none")...)
	p.ok(found("--witness", "s3://capline-witness")...)
}

// copyOf returns what puts some folders back as they are now.
func copyOf(t *testing.T, dirs ...string) (putBack func()) {
	kept := t.TempDir()
	for _, dir := range dirs {
		must(t, os.CopyFS(filepath.Join(kept, dir), os.DirFS(dir)))
	}
	return func() {
		for _, dir := range dirs {
			must(t, os.RemoveAll(dir))
			must(t, os.CopyFS(dir, os.DirFS(filepath.Join(kept, dir))))
		}
	}
}

// boot starts the servers, which need not come to serve.
func (s site) boot() {
	for _, name := range []string{"ledger-1", "ledger-2", "ledger-3", "placer-1"} {
		role, _, _ := strings.Cut(name, "-")
		s.start(role, "--config", filepath.Join(s.dir, name), "--metrics", "")
	}
}

func (s site) awaitProblem(words string) {
	s.t.Helper()
	eventually(s.t, func() (bool, any) {
		status := s.run("cluster", "status", "--config", s.config())
		return status.code == 1 && strings.Contains(status.stdout, words), status
	})
}

func TestAWitnessIsReplacedAndDroppedAndARollbackToItsTimeIsRefused(t *testing.T) {
	t.Parallel()
	s, blobs, first, second := newSite(newPerson(t)), t.TempDir(), t.TempDir(), t.TempDir()
	s.ok("init", s.dir, "--blobs", blobs, "--ledgers", s.ledgers, "--placers", s.placer, "--witness", first)
	s.serve()()
	putBack := copyOf(t, s.dir, blobs)
	stop := s.serve()
	s.exits(2, "one within the other", "cluster", "witness", filepath.Join(blobs, "witness"), "--config", s.config())
	s.exits(2, "a ledger's files", "cluster", "witness", filepath.Join(s.dir, "ledger-3", "witness"), "--config", s.config())
	for range 2 {
		s.ok("cluster", "witness", second, "--config", s.config())
	}
	if status := s.wholeStatus(); !strings.Contains(status, "Witness: "+second) {
		t.Errorf("the status says %s", status)
	}
	s.ok("cluster", "witness", "none", "--config", s.config())
	if shown := s.ok("cluster", "witness", "--config", s.config()); !strings.Contains(shown, "has no witness") {
		t.Errorf("after the drop it says %s", shown)
	}
	s.wholeStatus()
	stop()

	putBack()
	s.boot()
	s.awaitProblem("to before its witness was replaced or dropped")
	s.exits(1, "rolled back", "owners", "list")
	s.exits(1, "rolled back", "cluster", "witness", "none", "--config", s.config())
}

func TestTheOperatorsProfileNoticesAClusterThatHasForgottenItsWitness(t *testing.T) {
	t.Parallel()
	s, blobs, witness := newSite(newPerson(t)), t.TempDir(), t.TempDir()
	s.ok("init", s.dir, "--blobs", blobs, "--ledgers", s.ledgers, "--placers", s.placer)
	s.serve()()
	putBack := copyOf(t, s.dir, blobs)
	stop := s.serve()
	s.ok("cluster", "witness", witness, "--config", s.config())
	s.ok("invite", "lost")
	stop()

	putBack()
	s.boot()
	s.awaitProblem("have forgotten that you chose the witness " + witness)
	s.exits(1, "rolled back", "cluster", "witness", witness, "--config", s.config())
	s.exits(1, "rolled back", "owners", "list")
}

func TestAnEmptiedWitnessHoldsAJobUntilTheOperatorVouches(t *testing.T) {
	t.Parallel()
	s, witness := newSite(newPerson(t)), t.TempDir()
	s.ok("init", s.dir, "--blobs", t.TempDir(), "--ledgers", s.ledgers, "--placers", s.placer, "--witness", witness)
	s.serve()
	s.ok("login", s.token("customer"))
	s.addWorkers("owner", 3)
	must(t, os.Rename(filepath.Join(witness, "marks"), filepath.Join(t.TempDir(), "marks")))
	s.awaitProblem("the witness was empty. So nothing is dealt until the operator has run `capline cluster vouch`")
	id := ask[jobStatus](s.person, "submit", folderOf(t, documents(20)), "--cap", "100%", "--no-combine").ID.String()
	if status := s.awaitJob(id, func(j jobStatus) bool { return j.Reason != "" }); status.Grants > 0 {
		t.Errorf("the job has had %d grants", status.Grants)
	}
	s.ok("cluster", "vouch")
	s.awaitJob(id, func(j jobStatus) bool { return j.State == client.Finished })
	s.wholeStatus()
}
