package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
)

// edit sets a field in a server's config, and returns what it was.
func (s site) edit(server, field string, value any) (was any) {
	path := filepath.Join(s.dir, server, "config.json")
	text, err := os.ReadFile(path)
	must(s.t, err)
	config := decode[map[string]any](s.t, string(text))
	was, config[field] = config[field], value
	text, err = json.Marshal(config)
	must(s.t, err)
	must(s.t, os.WriteFile(path, text, 0o600))
	return was
}

func TestAnUpgradeKeepsPlacersInAndThoseThatWereShutOutOut(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds an earlier release")
	}
	t.Parallel()
	s, ledgers := newSite(newPerson(t)), []string{"ledger-1", "ledger-2", "ledger-3"}
	s.program = clustertest.Release(t, "73d01d6")
	s.ok("init", s.dir, "--blobs", t.TempDir(), "--ledgers", s.ledgers, "--placers", s.placer)
	s.serve()()
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("rightful")))
	stolen := s.edit("placer-1", "token", "rightful")
	var stale any
	for _, ledger := range ledgers {
		stale = s.edit(ledger, "placer_token_hashes", []string{hash})
	}
	s.serve()()
	for _, ledger := range ledgers { // Whichever leads has an old copy of its config, and no note of what that was.
		s.edit(ledger, "placer_token_hashes", stale)
		must(t, os.Truncate(filepath.Join(s.dir, ledger, "data", "placer-tokens.json"), 0))
	}

	s.program = ""
	s.serve()
	want := fmt.Sprintf("NAME STANDING token-%.8s active token-%.8s revoked", hash, stale.([]any)[0])
	if listed := strings.Join(strings.Fields(s.ok("placers", "list")), " "); listed != want {
		t.Errorf("the placers are %q, and not %q", listed, want)
	}
	s.edit("placer-1", "token", stolen)
	s.exits(1, "refused this placer's token", "placer", "--config", filepath.Join(s.dir, "placer-1"), "--metrics", "")
}
