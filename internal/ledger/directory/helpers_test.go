package directory

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

const admin, acme = 1, 1

func hashOf(parts ...any) ident.Hash { return sha256.Sum256(fmt.Append(nil, parts...)) }

func ownerName(i int) string { return fmt.Sprint("owner-", i) }

func invitation(role Role, names ...string) Command {
	invite := &Invite{Role: role}
	for _, name := range names {
		invite.Invitees = append(invite.Invitees, Invitee{name, hashOf(role, name)})
	}
	return Command{Invite: invite}
}

// founded returns a directory of six shards, with owners named from owner-1.
func founded(t testing.TB, owners int) *State {
	l, err := layout.New([]string{"a:1", "b:1", "c:1"}, 3)
	if err != nil {
		t.Fatal(err)
	}
	s := Found(l, hashOf("admin"), hashOf("acme"))
	for i := range owners {
		do(t, s, invitation(Owner, ownerName(i+1)))
	}
	return s
}

func do(t testing.TB, s *State, c Command) Outcome {
	t.Helper()
	outcome := s.Apply(Encode(c), true)[0]
	if outcome.Err != nil {
		t.Fatalf("%s: %v", Encode(c), outcome.Err)
	}
	return outcome
}

// refused asserts that a command is refused in the given way, and changes nothing.
func refused(t *testing.T, s *State, kind error, c Command) {
	t.Helper()
	before := snapshotOf(t, s)
	if err := s.Apply(Encode(c), true)[0].Err; !errors.Is(err, kind) {
		t.Errorf("%s gave %v, and not %v", Encode(c), err, kind)
	}
	if !bytes.Equal(before, snapshotOf(t, s)) {
		t.Errorf("%s was refused, yet changed the state", Encode(c))
	}
}

func snapshotOf(t testing.TB, s *State) []byte {
	var buf bytes.Buffer
	if err := s.Snapshot()(&buf); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func binding(id byte, groups uint32) Command {
	terms := job.Terms{Groups: groups, Cap: groups, Checks: 1, Weight: 1}
	return Command{Bind: &Bind{Customer: acme, Order: job.Order{ID: ident.Job{id}, Terms: terms, Manifest: hashOf(id), WrappedSecret: []byte("wrapped")}}}
}

func merging(s *State, names ...string) Command {
	return Command{Merge: &Merge{Seen: s.Version(), Names: names}}
}

func setting(s *State, standing Standing, role Role, names ...string) Command {
	return Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: standing, Role: role, Names: names}}
}

func caughtUp(s *State, shard ident.Shard) Command {
	return Command{Progress: &Progress{Shard: shard, Version: s.Version()}}
}
