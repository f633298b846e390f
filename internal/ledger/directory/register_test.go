package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func reissuing(s *State, role Role, name string, token any) Command {
	return Command{Reissue: &Reissue{By: admin, Seen: s.Version(), Role: role, Name: name, Hash: hashOf(token)}}
}

// restored founds the next incarnation from a backup, whose shards had all followed it, and hands it pieces of the register.
func restored(t testing.TB, backup []byte, pieces ...[]Fact) *State {
	s := New()
	if err := s.Restore(bytes.NewReader(backup)); err != nil {
		t.Fatal(err)
	}
	s.Restart(s.Layout(), map[ident.Shard]Copy{1: {Version: s.Version()}})
	for _, facts := range pieces {
		do(t, s, Command{Inherit: &Inherit{Facts: facts}})
	}
	if !s.AwaitsRegister() {
		t.Fatal("the directory is open before the last piece")
	}
	do(t, s, Command{Inherit: &Inherit{Last: true}})
	return s
}

// decisions describes all that a restore must keep, with no name or number in it.
func decisions(s *State) map[string]string {
	all := map[string]string{}
	for role := range roleCount {
		for i, a := range s.accounts[role] {
			var merged []string
			if role == Owner {
				for _, e := range s.owners.Members(ident.Enrollment(i + 1)) {
					merged = append(merged, s.Account(Owner, uint32(e)).Hash.String())
				}
			}
			all[a.first().String()] = fmt.Sprint(role, a.Standing, a.Hash, slices.Sorted(slices.Values(merged)))
		}
	}
	for _, m := range s.machines {
		if m.Standing != Active {
			all[fmt.Sprint(s.Account(Owner, uint32(m.Enrollment)).Hash, m.Key)] = m.Standing.String()
		}
	}
	return all
}

func randomDecision(r *rand.Rand, s *State) Command {
	switch r.IntN(8) {
	case 0:
		return reissuing(s, Customer, "default", r.Uint64())
	case 1:
		return setting(s, Standing(r.IntN(2)), Customer, "default")
	case 2:
		c := setting(s, Standing(r.IntN(21)/10), Owner)
		c.Standing.Machines = []ident.Machine{ident.Machine(1 + r.IntN(6))}
		return c
	}
	return randomCommand(r, s)
}

func TestAnyBackupAndTheRegisterGiveBackEveryDecisionAfterAnyNumberOfRestores(t *testing.T) {
	for seed := range uint64(60) {
		r, s := rand.New(rand.NewPCG(seed, 5)), founded(t, 8)
		backups := [][]byte{snapshotOf(t, s)}
		var incarnations [][][]Fact
		for range 5 {
			pieces, saved := [][]Fact{s.Facts(0)}, s.Version()
			for range 40 {
				if s.Do(randomDecision(r, s)); s.LastFact() > saved {
					pieces, saved = append(pieces, s.Facts(saved)), s.Version()
				}
				if r.IntN(15) == 0 {
					backups = append(backups, snapshotOf(t, s))
				}
			}
			incarnations = append(incarnations, pieces)
			r.Shuffle(len(incarnations), func(i, j int) { incarnations[i], incarnations[j] = incarnations[j], incarnations[i] })
			want := decisions(s)
			s = restored(t, backups[r.IntN(len(backups))], slices.Concat(incarnations...)...)
			if got := decisions(s); !maps.Equal(got, want) {
				t.Fatalf("seed %d: restored\n%v\nand not\n%v", seed, got, want)
			}
			again := New()
			if err := again.Restore(bytes.NewReader(snapshotOf(t, s))); err != nil || !maps.Equal(decisions(again), want) || !maps.Equal(again.byHash, s.byHash) {
				t.Fatalf("seed %d: its snapshot reads back as another state: %v", seed, err)
			}
		}
	}
}

func TestAShardHearsOfAnInheritedStandingOlderThanItsOwnVersion(t *testing.T) {
	busy := founded(t, 1)
	do(t, busy, Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}})
	quiet := restored(t, snapshotOf(t, busy))
	bar := setting(quiet, Suspended, Owner, "owner-1")
	bar.Standing.Machines = []ident.Machine{1}
	do(t, quiet, bar)
	for id := range byte(20) {
		do(t, busy, binding(id, 1))
	}

	update := restored(t, snapshotOf(t, busy), quiet.Facts(0)).Update(1, busy.Version())
	if len(update.Enrollments) != 1 || !update.Enrollments[0].Barred || len(update.Machines) != 1 || !update.Machines[0].Barred {
		t.Errorf("the shard is told %+v", update)
	}
}

func TestADirectoryThatWasNotRestoredInheritsNothing(t *testing.T) {
	s := founded(t, 0)
	before := snapshotOf(t, s)
	if do(t, s, Command{Inherit: &Inherit{Facts: founded(t, 3).Facts(0), Last: true}}); !bytes.Equal(before, snapshotOf(t, s)) {
		t.Error("the state changed")
	}
}

func TestAReissueKeepsTheAccountAndNoReplayBringsATokenBack(t *testing.T) {
	s := founded(t, 1)
	second := reissuing(s, Customer, "default", "second")
	do(t, s, second)
	do(t, s, second)
	do(t, s, reissuing(s, Customer, "default", "third"))
	refused(t, s, ErrConflict, second)
	for token, want := range map[string]uint32{"acme": 0, "second": 0, "third": acme} {
		if _, id := s.Holder(hashOf(token)); id != want {
			t.Errorf("the token %s is account %d's", token, id)
		}
	}
	refused(t, s, ErrConflict, reissuing(s, Customer, "default", "acme"))
	refused(t, s, ErrConflict, reissuing(s, Customer, "default", "admin"))
	refused(t, s, ErrInvalid, reissuing(s, Owner, "owner-1", "fourth"))
	refused(t, s, ErrNotFound, reissuing(s, Customer, "nobody", "fourth"))
	do(t, s, setting(s, Revoked, Customer, "default"))
	refused(t, s, ErrConflict, reissuing(s, Customer, "default", "fourth"))
}

func FuzzInherit(f *testing.F) {
	r, s := rand.New(rand.NewPCG(1, 6)), founded(f, 3)
	backup := snapshotOf(f, s)
	for range 60 {
		s.Do(randomDecision(r, s))
	}
	seed, err := json.Marshal(s.Facts(0))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		var facts []Fact
		if json.Unmarshal(text, &facts) == nil && !slices.ContainsFunc(facts, func(f Fact) bool { return !f.wellFormed() }) {
			if err := New().Restore(bytes.NewReader(snapshotOf(t, restored(t, backup, facts)))); err != nil {
				t.Error(err)
			}
		}
	})
}
