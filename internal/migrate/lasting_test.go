package migrate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// lifeInEachInherit is the version of the entries of release 7781b03.
const lifeInEachInherit = 4

// A lineage is a cluster of release 7781b03 over its incarnations, with what outlasts them.
type lineage struct {
	Directory
	// lives has each incarnation's pieces of the register, the latest incarnation first.
	lives    [][][]directory.Fact
	backups  [][]byte
	reserved uint32
	numbers  directory.Numbers
}

func newLineage() *lineage {
	l := &lineage{lives: make([][][]directory.Fact, 1)}
	l.State = directory.Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{1}, ident.Hash{2})
	l.backUp()
	return l
}

func (l *lineage) backUp() {
	var backup bytes.Buffer
	must.Get(0, l.Snapshot()(&backup))
	l.backups = append(l.backups, backup.Bytes())
}

func tokenOf(n int) ident.Hash { return ident.Hash{3, byte(n)} }

func (l *lineage) invite(name string, token int) directory.Outcome {
	if len(l.Accounts(directory.Owner)) >= int(l.numbers.UpTo) {
		l.numbers = directory.Numbers{After: l.reserved, UpTo: l.reserved + 3}
		l.reserved += 3
	}
	return l.Do(directory.Command{Invite: &directory.Invite{Invitees: []directory.Invitee{{Name: name, Hash: tokenOf(token)}}, Numbers: &l.numbers}})
}

// save writes a piece. One that is not confirmed may reach the store at any later time.
func (l *lineage) save(confirmed bool) (arrive func()) {
	facts, age := l.Facts(0), len(l.lives)
	arrive = func() { l.lives[len(l.lives)-age] = [][]directory.Fact{facts} }
	if confirmed {
		arrive()
		l.must(directory.Command{Saved: &directory.Saved{Version: l.Version()}})
	}
	return arrive
}

func (l *lineage) restore(backup int, waived bool) { l.restoreAs(uint32(len(l.lives)), backup, waived) }

// restoreAs plays a release before 7781b03 if life is zero.
func (l *lineage) restoreAs(life uint32, backup int, waived bool) {
	l.Directory, l.numbers = NewDirectory(), directory.Numbers{}
	must.Get(0, l.Restore(bytes.NewReader(l.backups[backup])))
	if l.Restart(l.Layout(), nil); waived {
		l.WaiveRegister()
	}
	for _, facts := range slices.Concat(l.lives...) {
		l.inheritAs(lifeInEachInherit, inherit{Inherit: directory.Inherit{Facts: facts}, Life: life})
	}
	l.inheritAs(lifeInEachInherit, inherit{Inherit: directory.Inherit{Last: true}, Life: life})
	l.lives = slices.Insert(l.lives, 0, nil)
}

func (l *lineage) bind() ident.Job {
	order := job.Order{ID: ident.Job{1}, Terms: job.Terms{Groups: 9, Cap: 9, Checks: 1, Weight: 1}}
	l.must(directory.Command{Bind: &directory.Bind{Customer: 1, Order: order}})
	return order.ID
}

func TestNumbersAndTheOrderOfLastingMergesSurviveAnyRestoresWithNoBegin(t *testing.T) {
	for seed := range uint64(200) {
		r, l := rand.New(rand.NewPCG(seed, 7)), newLineage()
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
					given[outcome.IDs[0]], names = tokenOf(step), append(names, name)
				}
			case 4, 5, 6, 7:
				l.Do(directory.Command{Merge: &directory.Merge{Seen: l.Version(), Names: []string{names[r.IntN(len(names))], names[r.IntN(len(names))]}}})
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
			for i, a := range l.Accounts(directory.Owner) {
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

func TestARestoreWithNoBeginGivesAnOwnerWhoseTwoInvitationsBothComeBackOneBudget(t *testing.T) {
	l := newLineage()
	first := l.invite("xena", 1).IDs[0]
	l.backUp()
	l.restore(0, false)
	second := l.invite("xena", 2).IDs[0]
	l.save(true)
	if l.restore(1, false); first == second || l.OwnerOf(ident.Enrollment(second)) != ident.Enrollment(first) || l.Enrollments() != 2 {
		t.Errorf("numbers %d and %d have the merges %v", first, second, l.Merges())
	}
}

func TestASecondRestoreWithNoBeginDoesNotHideThatTheFirstGaveUpTheRegister(t *testing.T) {
	l := newLineage()
	id := l.bind()
	l.backUp()
	l.restore(1, true)
	l.save(true)
	if l.restore(1, false); l.KnowsEveryRun(id) {
		t.Error("the job's documents can be run again")
	}
}

func TestANameOrNumberThatWasGivenOutTwiceBeforeLivesDoesNotMixTwoAccounts(t *testing.T) {
	l := newLineage()
	invite := func(name string, token int) {
		l.must(directory.Command{Invite: &directory.Invite{Invitees: []directory.Invitee{{Name: name, Hash: tokenOf(token)}}}})
	}
	invite("ann", 1)
	l.backUp()
	invite("carol", 2) // It reaches a later backup, and never the register.
	l.backUp()

	l.restoreAs(0, 1, false)
	invite("carol", 3)
	l.must(directory.Command{Merge: &directory.Merge{Seen: l.Version(), Names: []string{"carol", "ann"}}})
	l.must(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: l.Version(), Standing: directory.Revoked, Names: []string{"carol"}}})
	l.save(true)

	l.restoreAs(0, 2, false)
	_, original := l.Holder(tokenOf(2))
	_, other := l.Holder(tokenOf(3))
	if l.Admit(directory.Owner, original) != nil || l.OwnerOf(ident.Enrollment(original)) == 1 {
		t.Error("the first carol got what was decided about the second")
	}
	if second := l.Account(directory.Owner, other); l.Admit(directory.Owner, other) == nil || l.OwnerOf(ident.Enrollment(other)) != 1 || directory.CheckName(second.Name) != nil {
		t.Errorf("the second carol is %+v", second)
	}
}
