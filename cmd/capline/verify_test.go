package main

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// contentsUnder returns the content of every file in some folders.
func contentsUnder(t *testing.T, dirs ...string) map[string]string {
	contents := map[string]string{}
	for _, dir := range dirs {
		must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			contents[path] = string(content)
			return err
		}))
	}
	return contents
}

func TestVerifyWritesNothingAndNamesEachDamagedFile(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.ok("invite", "alice", "bob")
	e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%")
	backup := e.backup()
	e.up.interrupt()

	before := contentsUnder(t, e.founded, backup, e.home)
	if said := e.ok("verify", backup, "--config", e.config()); !strings.Contains(said, "2 owners, 1 customer, 0 archived jobs and 1 running job") {
		t.Errorf("verify says: %s", said)
	}
	if !maps.Equal(before, contentsUnder(t, e.founded, backup, e.home)) {
		t.Error("verify has changed a file, or made one")
	}
	for path, content := range contentsUnder(t, backup) {
		if filepath.Base(path) == "backup.json" {
			continue
		}
		must(t, os.WriteFile(path, []byte(content[:len(content)-1]), 0o600))
		e.exits(1, filepath.Base(path)+" is damaged", "verify", backup, "--config", e.config())
		must(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

func TestARehearsalsConfigStartsNoServer(t *testing.T) {
	t.Parallel()
	s := newSite(newPerson(t))
	s.ok("init", s.dir, "--blobs", t.TempDir(), "--ledgers", s.ledgers, "--placers", s.placer)
	path := filepath.Join(s.config(), "config.json")
	config, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.Replace(string(config), "{", `{"rehearsal": {"reads": "/real"},`, 1)), 0o600))
	if started := s.run("ledger", "--config", path); started.code == 0 || !strings.Contains(started.stderr, "rehearsal") {
		t.Errorf("its ledger gives %+v", started)
	}
}

func TestABucketIsVerifiedAndRestoredWithNoBackup(t *testing.T) {
	t.Parallel()
	a := newAmazon(t)
	a.env = a.credentialsOf("ledger")
	a.ok("invite", "alice")
	for _, ledger := range a.cluster.Ledgers {
		ledger.Kill()
	}
	config, restored := filepath.Dir(a.cluster.Ledgers[0].Config), filepath.Join(t.TempDir(), "restored")
	a.ok("verify", a.location, "--config", config)
	a.ok("restore", a.location, restored, "--config", config)
	for i := range a.cluster.Ledgers {
		a.start("ledger", "--config", filepath.Join(restored, fmt.Sprint("ledger-", i+1)))
	}
	a.ok("cluster", "status", "--wait", "1m")
	if owners := a.ok("owners", "list"); !strings.Contains(owners, "alice") {
		t.Errorf("the owners are:\n%s", owners)
	}
}
