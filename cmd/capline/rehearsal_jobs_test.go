package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestARehearsalKeepsItsOwnJobsAndMergesApartFromTheRealOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs two clusters")
	}
	t.Parallel()
	home, trial := newSite(newPerson(t)), newSite(newPerson(t))
	home.ok("init", home.dir, "--blobs", t.TempDir(), "--ledgers", home.ledgers, "--placers", home.placer)
	stop := home.serve()
	home.ok("login", home.token("customer"))
	submit := func(p person, first int) string {
		id := p.ok("submit", folderOf(t, numbered(first, 40)), "--cap", "100%", "--no-combine")
		p.awaitJob(id, archived)
		return id
	}
	fleet := home.addWorkers("w", 6)
	ended := submit(home.person, 0)
	fingerprint, backup := ask[auditReport](home.person, "audit", ended).Cluster, filepath.Join(t.TempDir(), "backup")
	home.ok("backup", backup, "--config", home.config())
	stopAll(fleet)
	stop()

	trial.copyJobsOf(home.person)
	home.ok("restore", backup, trial.dir, "--config", home.config(), "--rehearsal", "--ledgers", trial.ledgers, "--placers", trial.placer)
	trial.serve()
	trial.ok("login", trial.ok("customers", "reissue", "default"))
	trial.addWorkers("tester", 2)
	own := submit(trial.person, 40) // It needs the whole cap, which it would not get if the real owners were waited for.

	trial.ok("audit", ended)
	trial.ok("owners", "merge", "w0", "w1")
	trial.exits(6, "only rehearses a restore", "audit", ended)

	bundle := filepath.Join(t.TempDir(), "bundle")
	signer := ask[auditReport](trial.person, "audit", own, "--save", bundle).Cluster
	trial.ok("audit", "--bundle", bundle, "--cluster", signer.String())
	if e := trial.exits(1, "signature check", "audit", "--bundle", bundle, "--cluster", fingerprint.String()); !strings.Contains(e.stdout, "only in a rehearsal") {
		t.Errorf("the audit does not give the cause: %s", e.stdout)
	}
}
