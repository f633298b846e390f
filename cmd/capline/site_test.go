package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/porttest"
)

// A site is the folder and the addresses of three ledgers and a placer.
type site struct {
	person
	dir, ledgers, placer string
}

func newSite(p person) site {
	port := porttest.Clusters.Reserve(p.t, 0, 4)
	ledgers := []string{porttest.Loopback(port), porttest.Loopback(port + 1), porttest.Loopback(port + 2)}
	return site{p, filepath.Join(p.t.TempDir(), "servers"), strings.Join(ledgers, ","), porttest.Loopback(port + 3)}
}

func (s site) config() string { return filepath.Join(s.dir, "ledger-1") }

func (s site) token(role string) string {
	text, err := os.ReadFile(filepath.Join(s.dir, role+".token"))
	must(s.t, err)
	return strings.TrimSpace(string(text))
}

func (s site) serve() (stop func()) {
	var servers []*process
	for _, name := range []string{"ledger-1", "ledger-2", "ledger-3", "placer-1"} {
		role, _, _ := strings.Cut(name, "-")
		servers = append(servers, s.start(role, "--config", filepath.Join(s.dir, name), "--metrics", ""))
	}
	s.ok("login", s.token("operator"), "--patience", "2m")
	return func() {
		for _, server := range servers {
			server.interrupt()
		}
	}
}

// batchFrom makes a folder of 20 documents whose IDs count from first. An ID that the fourth release sent counts as known.
func batchFrom(t *testing.T, first int) string {
	dir := t.TempDir()
	for i, text := range numbered(first, 20) {
		must(t, os.WriteFile(filepath.Join(dir, documentID(first+i)), []byte(text), 0o600))
	}
	return dir
}
