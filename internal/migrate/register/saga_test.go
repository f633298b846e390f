package register

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A branch is one incarnation's directory and register. One that has not begun a life plays release 7781b03.
type branch struct {
	*directory.State
	register writer
	oldLife  int
	saved    uint64
}

// A saga is a cluster over all its branches. Its matters are the default quota, and the standings of owners 1 and 2.
type saga struct {
	branch
	t     *testing.T
	dice  *rand.Rand
	store blob.Store
	// count numbers incarnations.
	count byte
	// allowed has, for each matter that the store has not lost, the last acknowledged ruling and those asked for since.
	allowed map[int][]int64
	unsaved map[int]bool
}

func newSaga(t *testing.T, seed uint64) *saga {
	s := &saga{t: t, dice: rand.New(rand.NewPCG(seed, 24)), store: newStore(t), allowed: map[int][]int64{}, unsaved: map[int]bool{}}
	s.State = directory.Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{1}, ident.Hash{2})
	s.register, s.count = registerOf(s.store, 1, 1), 1
	s.do(directory.Command{Invite: &directory.Invite{Role: directory.Owner, Invitees: []directory.Invitee{{Name: "1", Hash: ident.Hash{3}}, {Name: "2", Hash: ident.Hash{4}}}}})
	return s
}

func (s *saga) do(c directory.Command) { s.t.Helper(); check(s.t, s.Do(c).Err) }

func (s *saga) read(matter int) int64 {
	if matter == 0 {
		return s.Quota(0).Stored
	}
	return int64(s.Account(directory.Owner, uint32(matter)).Standing)
}

func (s *saga) decide() {
	matter := s.dice.IntN(3)
	if matter == 0 {
		s.do(directory.Command{Quota: &directory.SetQuota{By: 1, Seen: s.Version(), Stored: new(1 + s.dice.Int64N(1<<40))}})
	} else {
		other := directory.Suspended - directory.Standing(s.read(matter))
		s.do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: s.Version(), Standing: other, Role: directory.Owner, Names: []string{fmt.Sprint(matter)}}})
	}
	if s.unsaved[matter] = true; s.allowed[matter] != nil {
		s.allowed[matter] = append(s.allowed[matter], s.read(matter))
	}
}

func (s *saga) save() {
	from, to := s.saved, s.Version()
	if !s.HasBegun() {
		check(s.t, s.register.put(s.t.Context(), fmt.Sprintf("%s%s%d-%020d-%020d", s.register.own, thirdName, s.oldLife, to, 0), piece{thirdFormat, s.Facts(0)}))
	} else if to > from {
		check(s.t, s.register.Save(s.t.Context(), from, to, s.Facts(from)))
	}
	s.do(directory.Command{Saved: &directory.Saved{Version: to}})
	for matter := range s.unsaved {
		s.allowed[matter] = []int64{s.read(matter)}
	}
	clear(s.unsaved)
	s.saved = to
}

func (s *saga) backUp() []byte {
	var backup bytes.Buffer
	check(s.t, s.Snapshot()(&backup))
	return backup.Bytes()
}

func (s *saga) load(backup []byte) {
	s.count++
	s.branch = branch{State: directory.New(), register: registerOf(s.store, 1, s.count), oldLife: int(s.count)}
	check(s.t, s.Restore(bytes.NewReader(backup)))
	s.Restart(s.Layout(), nil)
	clear(s.unsaved)
}

func (s *saga) begin() {
	life := must.Get(s.register.lives.Claim(s.t.Context(), 1000))
	s.do(directory.Command{Begin: &directory.Begin{Life: life}})
}

// lead does what each new leader of a life does.
func (s *saga) lead() {
	s.register, s.saved = s.register.Begin(s.CurrentLife()), 0
	check(s.t, s.register.NoteOutlived(s.t.Context(), s.LastSaved()))
	s.save()
}

func (s *saga) restore(backup []byte, waived bool) {
	if s.load(backup); waived {
		s.WaiveRegister()
	}
	s.begin()
	s.do(directory.Command{Inherit: &directory.Inherit{First: true}})
	for facts, err := range s.register.Earlier(s.t.Context(), s.ExpectedRegister()) {
		check(s.t, err)
		s.do(directory.Command{Inherit: &directory.Inherit{Facts: facts}})
	}
	s.do(directory.Command{Inherit: &directory.Inherit{Last: true}})
	for matter, rulings := range s.allowed {
		if !slices.Contains(rulings, s.read(matter)) {
			s.t.Fatalf("in incarnation %d, matter %d is %d, and not among %v", s.count, matter, s.read(matter), rulings)
		}
	}
	s.lead()
}

// restoreAsEarlierRelease inherits only from that release's own pieces.
func (s *saga) restoreAsEarlierRelease(backup []byte) {
	s.load(backup)
	inherit := func(c directory.Inherit) {
		const earlierVersion = 4
		entry := codec.AppendBytes([]byte{earlierVersion}, must.Get(json.Marshal(directory.Command{Inherit: &c})))
		check(s.t, migrate.Directory{State: s.State}.Apply(entry, true)[0].Err)
	}
	inherit(directory.Inherit{First: true})
	for _, piece := range must.Get(s.register.spans(s.t.Context(), s.register.all)) {
		if !piece.lived {
			inherit(directory.Inherit{Facts: must.Get(s.register.load(s.t.Context(), piece.key, false))})
		}
	}
	inherit(directory.Inherit{Last: true})
}

// losePiece demands that a restore sees the loss of the newest piece, and then waives it.
func (s *saga) losePiece(backup []byte) {
	pieces := must.Get(s.register.spans(s.t.Context(), s.register.own))
	pieces = slices.DeleteFunc(pieces, func(piece span) bool { return !piece.lived })
	check(s.t, s.store.Delete(s.t.Context(), pieces[len(pieces)-1].key))
	if s.load(backup); s.register.Check(s.t.Context(), s.ExpectedRegister()) == nil {
		s.t.Fatal("the loss of a piece is not seen")
	}
	clear(s.allowed)
	s.restore(backup, true)
}

func TestTheLastAcknowledgedRulingWinsOverEveryBranchOfTheRegister(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSaga(t, seed)
			for range 4 {
				s.decide()
			}
			s.save()
			backups := [][]byte{s.backUp()}
			s.begin()
			s.lead()
			for range 40 {
				before, backup := s.branch, backups[s.dice.IntN(len(backups))]
				switch s.dice.IntN(16) {
				default:
					s.decide()
				case 0, 1, 2:
					s.save()
				case 3, 4:
					backups = append(backups, s.backUp())
				case 5, 6:
					s.restore(backup, false)
					if err := before.register.Save(t.Context(), 0, before.Version(), before.Facts(0)); !errors.Is(err, life.ErrSuperseded) {
						t.Fatalf("a life that returns saves with %v", err)
					}
				case 7:
					s.decide()
					s.save()
					s.losePiece(backup)
				}
			}
			s.restore(backups[0], false)
		})
	}
}

func (s *saga) setFirstOwner(standing directory.Standing) {
	s.do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: s.Version(), Standing: standing, Role: directory.Owner, Names: []string{"1"}}})
	s.save()
}

func TestARepeatedRulingWinsOverAnAbandonedWayBack(t *testing.T) {
	s := newSaga(t, 0)
	rule := func(standing directory.Standing, stored int64) {
		s.do(directory.Command{Quota: &directory.SetQuota{By: 1, Seen: s.Version(), Stored: &stored}})
		s.setFirstOwner(standing)
	}
	s.save()
	backup := s.backUp()
	s.begin()
	s.lead()
	rule(directory.Suspended, 7)
	upgraded := s.branch
	s.restoreAsEarlierRelease(backup)
	rule(directory.Suspended, 8)
	rule(directory.Active, 9)
	s.branch = upgraded
	s.lead()
	rule(directory.Suspended, 7)
	if s.restore(backup, false); s.read(0) != 7 || directory.Standing(s.read(1)) != directory.Suspended {
		t.Errorf("the quota is %d, and the owner is %s", s.read(0), directory.Standing(s.read(1)))
	}
}

func TestARestoreAfterTheWayBackSaysThatItCannotOrderTheRulings(t *testing.T) {
	s := newSaga(t, 0)
	s.setFirstOwner(directory.Suspended)
	backup := s.backUp()
	s.begin()
	s.lead()
	s.setFirstOwner(directory.Active)
	s.restoreAsEarlierRelease(backup)
	s.setFirstOwner(directory.Suspended) // It is so already, which that release does not record.
	s.load(backup)
	if err := s.register.Check(t.Context(), s.ExpectedRegister()); !errors.Is(err, ErrWentBack) {
		t.Fatalf("the restore would open with the abandoned upgrade's ruling: %v", err)
	}

	s.restore(backup, true)
	s.setFirstOwner(directory.Suspended)
	s.restore(backup, false)
	if standing := directory.Standing(s.read(1)); standing != directory.Suspended {
		t.Errorf("after the operator has repeated the ruling, a later restore leaves the owner %s", standing)
	}
}

func TestARestoreAfterTheWayBackToAReleaseWithoutTagsSaysSo(t *testing.T) {
	for _, c := range []struct {
		names    []string
		wentBack bool
	}{{[]string{fourthName, pieceName}, false}, {[]string{fourthName, pieceName, fourthName}, true}} {
		var keys []string
		for i, name := range c.names {
			keys = append(keys, fmt.Sprintf("register/c/%d/%s%d-9-0", i, name, i+1))
		}
		if got := wentBack(registerOf(newStore(t), 1, 1).others(keys)); got != c.wentBack {
			t.Errorf("%v gives %t", keys, got)
		}
	}
}
