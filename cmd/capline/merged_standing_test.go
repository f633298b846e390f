package main

import (
	"strings"
	"testing"
)

func TestAChangeOfStandingNamesTheMergedOwnersThatItReaches(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.ok("invite", "lost", "first", "second", "stranger")
	p.ok("owners", "revoke", "lost")
	p.ok("owners", "merge", "lost", "first", "second")
	for _, verb := range []string{"suspend", "unsuspend"} {
		if said := p.ok("owners", verb, "first"); !strings.HasSuffix(said, "merge: second.") {
			t.Errorf("%s says %q", verb, said)
		}
	}
	if said := p.ok("owners", "suspend", "lost", "stranger"); !strings.Contains(said, "Now suspended: stranger.") || !strings.Contains(said, "Still revoked, which is final: lost.") {
		t.Errorf("of a revoked name, suspend says %q", said)
	}
	if said := p.ok("owners", "revoke", "stranger"); strings.Contains(said, "merge") {
		t.Errorf("of an owner with one name, revoke says %q", said)
	}
}
