package directory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// A lineage is a cluster over its incarnations, with what outlasts them.
type lineage struct {
	*State
	t *testing.T
	// lives has each incarnation's pieces of the register, the latest incarnation first.
	lives    [][][]Fact
	backups  [][]byte
	reserved uint32
	numbers  Numbers
}

func newLineage(t *testing.T) *lineage {
	l := &lineage{State: founded(t, 0), t: t, lives: make([][][]Fact, 1)}
	l.backUp()
	return l
}

func (l *lineage) backUp() { l.backups = append(l.backups, snapshotOf(l.t, l.State)) }

func (l *lineage) invite(name string, token any) Outcome {
	if len(l.accounts[Owner]) >= int(l.numbers.UpTo) || l.numbers == (Numbers{}) {
		l.numbers = Numbers{l.reserved, l.reserved + 3}
		l.reserved += 3
	}
	return l.Do(Command{Invite: &Invite{Role: Owner, Invitees: []Invitee{{name, hashOf(token)}}, Numbers: &l.numbers}})
}

// save writes a piece. One that is not confirmed may reach the store at any later time.
func (l *lineage) save(confirmed bool) (arrive func()) {
	facts, age := l.Facts(0), len(l.lives)
	arrive = func() { l.lives[len(l.lives)-age] = [][]Fact{facts} }
	if confirmed {
		arrive()
		do(l.t, l.State, Command{Saved: &Saved{Version: l.Version()}})
	}
	return arrive
}

func (l *lineage) restore(backup int, waived bool) {
	l.State, l.numbers = New(), Numbers{}
	if err := l.Restore(bytes.NewReader(l.backups[backup])); err != nil {
		l.t.Fatal(err)
	}
	if l.Restart(l.Layout(), nil); waived {
		l.WaiveRegister()
	}
	do(l.t, l.State, Command{Begin: &Begin{Life: uint32(len(l.lives))}})
	do(l.t, l.State, Command{Inherit: &Inherit{First: true}})
	for _, facts := range slices.Concat(l.lives...) {
		do(l.t, l.State, Command{Inherit: &Inherit{Facts: facts}})
	}
	do(l.t, l.State, Command{Inherit: &Inherit{Last: true}})
	l.lives = slices.Insert(l.lives, 0, nil)
}

func TestNumbersAndTheOrderOfLastingMergesSurviveAnyRestores(t *testing.T) {
	for seed := range uint64(200) {
		r, l := rand.New(rand.NewPCG(seed, 7)), newLineage(t)
		given, names := map[uint32]ident.Hash{}, []string{"nobody"}
		var shown []roster.Merge
		var late func()
		for step := range 120 {
			switch r.IntN(14) {
			case 0, 1, 2, 3:
				name := fmt.Sprint("n", r.IntN(60))
				if outcome := l.invite(name, step); outcome.Err == nil {
					if _, taken := given[outcome.IDs[0]]; taken {
						t.Fatalf("seed %d: number %d is given twice", seed, outcome.IDs[0])
					}
					given[outcome.IDs[0]], names = hashOf(step), append(names, name)
				}
			case 4, 5, 6, 7:
				l.Do(merging(l.State, names[r.IntN(len(names))], names[r.IntN(len(names))]))
			case 8, 9:
				l.save(true)
			case 10, 11:
				l.backUp()
			case 12:
				if late != nil {
					late()
				}
				late = l.save(false)
				fallthrough
			default:
				l.restore(r.IntN(len(l.backups)), false)
			}
			for i, a := range l.Accounts(Owner) {
				if !a.Vacant() && a.Hash != given[uint32(i+1)] {
					t.Fatalf("seed %d: number %d has gone to %s", seed, i+1, a.Name)
				}
			}
			if l.Closed() {
				continue
			}
			lasting := l.RegisterMerges(0)
			if len(lasting) < len(shown) || !slices.EqualFunc(lasting[:len(shown)], shown, slices.Equal) {
				t.Fatalf("seed %d, step %d: archives took %v, and now take %v", seed, step, shown, lasting)
			}
			if l.LastSaved() >= l.LastMerging() {
				shown = lasting
			}
		}
		l.save(true)
		var told roster.Roster
		for _, merge := range l.RegisterMerges(0) {
			told.Merge(merge)
		}
		if slices.ContainsFunc(l.Merges(), func(merge roster.Merge) bool { return !told.Implies(merge) }) {
			t.Fatalf("seed %d: archives take %v, which is less than %v", seed, told.Merges(), l.Merges())
		}
	}
}

func TestAnOwnerWhoseTwoInvitationsBothComeBackHasOneBudget(t *testing.T) {
	l := newLineage(t)
	first := l.invite("xena", 1).IDs[0]
	l.backUp()
	l.restore(0, false)
	second := l.invite("xena", 2).IDs[0]
	l.save(true)
	if l.restore(1, false); first == second || l.OwnerOf(ident.Enrollment(second)) != ident.Enrollment(first) || l.Enrollments() != 2 {
		t.Errorf("numbers %d and %d have the merges %v", first, second, l.Merges())
	}
}

func TestASecondRestoreDoesNotHideThatTheFirstGaveUpTheRegister(t *testing.T) {
	l := newLineage(t)
	do(t, l.State, binding(1, 10))
	l.backUp()
	l.restore(1, true)
	l.save(true)
	if l.restore(1, false); l.KnowsEveryRun(ident.Job{1}) {
		t.Error("the job's documents can be run again")
	}
}

func TestANumberThatAnEarlierReleaseGaveAgainIsNotTakenForTheReader(t *testing.T) {
	s := founded(t, 2)
	do(t, s, binding(1, 10))
	before := snapshotOf(t, s)
	s = restored(t, before)
	do(t, s, invitation(Owner, "yuri"))
	l := &lineage{State: s, t: t, lives: [][][]Fact{{s.Facts(0)}}, backups: [][]byte{before}}
	for range 2 {
		if knows := l.KnowsReaders(l.job(ident.Job{1})); !knows(2) || knows(3) {
			t.Errorf("the job vouches for owner 2: %t, and for yuri: %t", knows(2), knows(3))
		}
		l.restore(0, false)
	}
}
