package directory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A saga is a cluster over its lives under this release's rules, with what outlasts them.
type saga struct {
	*State
	t *testing.T
	// pieces has each life's last whole piece, the latest life first. Those before the upgrade have none.
	pieces [][]Fact
	life   uint32
}

func newSaga(t *testing.T, owners int) *saga {
	s := &saga{State: founded(t, owners), t: t}
	s.beginLife()
	s.save()
	return s
}

func (s *saga) do(c Command) Outcome {
	s.t.Helper()
	return do(s.t, s.State, c)
}

func (s *saga) beginLife() {
	s.life++
	s.do(Command{Begin: &Begin{Life: s.life}})
	s.pieces = slices.Insert(s.pieces, 0, nil)
}

func (s *saga) save() {
	s.pieces[0] = s.Facts(0)
	s.do(Command{Saved: &Saved{Version: s.Version()}})
}

func (s *saga) backUp() []byte { return snapshotOf(s.t, s.State) }

func (s *saga) load(backup []byte) {
	s.State = New()
	if err := s.Restore(bytes.NewReader(backup)); err != nil {
		s.t.Fatal(err)
	}
	s.Restart(s.Layout(), nil)
}

func (s *saga) restore(backup []byte) {
	if s.load(backup); len(s.pieces) == 0 {
		s.WaiveRegister()
	}
	s.beginLife()
	s.do(Command{Inherit: &Inherit{First: true}})
	for _, facts := range s.pieces {
		s.do(Command{Inherit: &Inherit{Facts: facts}})
		s.reread()
	}
	s.do(Command{Inherit: &Inherit{Last: true}})
	s.save()
}

// reread puts the state through a snapshot, as a replica that restarts does.
func (s *saga) reread() {
	if err := s.Restore(bytes.NewReader(s.backUp())); err != nil {
		s.t.Fatal(err)
	}
}

// goBack restores as an earlier release does, which passes over this one's pieces.
func (s *saga) goBack(backup []byte) {
	s.load(backup)
	s.do(Command{Inherit: &Inherit{Last: true}})
}

func (s *saga) invite(role Role, name string, token any) uint32 {
	return s.do(Command{Invite: &Invite{Role: role, Unlike: true, Invitees: []Invitee{{name, hashOf(token)}}}}).IDs[0]
}

// A matter is something that the operator rules on.
type matter struct {
	decide func(*saga, *rand.Rand)
	read   func(*State) any
}

func standingMatter(role Role, name string, machines ...ident.Machine) matter {
	return matter{func(s *saga, r *rand.Rand) {
		c := setting(s.State, Standing(r.IntN(2)), role, name)
		if c.Standing.Machines = machines; machines != nil {
			c.Standing.Names = nil
		}
		s.do(c)
	}, func(s *State) any {
		if machines != nil {
			return s.Machines()[0].Standing
		}
		return s.Account(role, 1).Standing
	}}
}

var matters = []matter{
	standingMatter(Owner, "owner-1"),
	standingMatter(Customer, "default"),
	standingMatter(Owner, "", 1),
	{func(s *saga, r *rand.Rand) { s.do(reissuing(s.State, Customer, "default", r.Uint64())) }, func(s *State) any { return s.Account(Customer, acme).Hash }},
	{func(s *saga, r *rand.Rand) {
		s.do(Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Name: "default", Stored: new(r.Int64N(2))}})
	}, func(s *State) any { return s.Quota(acme) }},
	{func(s *saga, r *rand.Rand) {
		next := s.Layout()
		next.Version, next.AddedPlacers = next.Version+1, []string{fmt.Sprint("placer:", 1+r.IntN(1<<15))}
		s.do(Command{Layout: &next})
	}, func(s *State) any { return strings.Join(s.Layout().AddedPlacers, " ") }},
}

func TestTheLastAcknowledgedRulingWinsWhateverIsRestored(t *testing.T) {
	for seed := range uint64(300) {
		r, s := rand.New(rand.NewPCG(seed, 11)), &saga{State: founded(t, 1), t: t}
		s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}})
		beforeUpgrade := s.backUp()
		s.beginLife()
		s.save()
		backups := [][]byte{beforeUpgrade}
		// allowed has, for each matter, the last acknowledged ruling and those asked for since. It lacks any that the store has lost.
		allowed, unsaved := map[int][]any{}, map[int]bool{}
		decide := func() {
			i := r.IntN(len(matters))
			if matters[i].decide(s, r); allowed[i] != nil {
				allowed[i] = append(allowed[i], matters[i].read(s.State))
			}
			unsaved[i] = true
		}
		for step := range 80 {
			switch r.IntN(20) {
			default:
				decide()
			case 0, 1, 2:
				s.save()
				for i := range unsaved {
					allowed[i] = []any{matters[i].read(s.State)}
				}
				clear(unsaved)
			case 3, 4, 5:
				backups = append(backups, s.backUp())
			case 6:
				s.goBack(beforeUpgrade)
				clear(allowed)
				clear(unsaved)
				for range r.IntN(4) {
					s.do(reissuing(s.State, Customer, "default", r.Uint64()))
					unsaved[3] = true
				}
				s.beginLife()
			case 7:
				s.pieces, allowed = nil, map[int][]any{}
				fallthrough
			case 8, 9, 10:
				s.restore(backups[r.IntN(len(backups))])
				clear(unsaved)
			}
			for i, rulings := range allowed {
				if got := matters[i].read(s.State); !slices.Contains(rulings, got) {
					t.Fatalf("seed %d, step %d: matter %d is %v, and not among %v", seed, step, i, got, rulings)
				}
			}
		}
	}
}

func TestARepeatedRulingIsRenewedOnceHoweverOftenItIsReplayed(t *testing.T) {
	s := newSaga(t, 1)
	for _, next := range []func() Command{
		func() Command { return setting(s.State, Suspended, Owner, "owner-1") },
		func() Command {
			return Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Stored: new(int64(7))}}
		},
	} {
		first := next()
		before := s.do(first).Version
		repeat := next()
		renewed := s.do(repeat).Version
		if s.do(first); renewed <= before || s.do(repeat).Version != renewed || s.Version() != renewed {
			t.Errorf("the ruling had version %d, its repeat %d, and the directory now has %d", before, renewed, s.Version())
		}
	}
}

// lostAndGivenAgain has a restore lose an invitation, which the backup that it returns has.
func lostAndGivenAgain(t *testing.T, role Role, first, second string) (s *saga, backup []byte) {
	s = newSaga(t, 0)
	early := s.backUp()
	s.invite(role, first, "first")
	backup = s.backUp()
	s.restore(early)
	s.skipNumbers(5)
	s.invite(role, second, "second")
	return s, backup
}

func TestAnOwnerWhoIsInvitedAgainUnderALikeNameIsOneOwnerWithOneStanding(t *testing.T) {
	for _, again := range []string{"Carol Ames", "carol  AMES"} {
		for _, standing := range []Standing{Active, Suspended, Revoked} {
			s, backup := lostAndGivenAgain(t, Owner, "Carol Ames", again)
			s.do(setting(s.State, standing, Owner, again))
			s.save()
			for range 2 {
				s.restore(backup)
				_, first := s.Holder(hashOf("first"))
				_, second := s.Holder(hashOf("second"))
				a, b := s.Account(Owner, first), s.Account(Owner, second)
				if s.OwnerOf(ident.Enrollment(second)) != ident.Enrollment(first) || a.Standing != standing || b.Standing != standing || b.Name != again || s.Enrollments() != 2 {
					t.Errorf("%q is %s and %q is %s, with the merges %v; both should be %s", a.Name, a.Standing, b.Name, b.Standing, s.Merges(), standing)
				}
			}
		}
	}
}

func TestOwnersWhoseLikeNamesStoodSideBySideStayApart(t *testing.T) {
	s := &saga{State: founded(t, 0), t: t}
	s.do(invitation(Owner, "Bob"))
	early := s.backUp()
	s.do(invitation(Owner, "bob"))
	s.beginLife()
	s.save()
	if s.restore(early); len(s.Merges()) > 0 || s.Account(Owner, 1).Name != "Bob" || s.Account(Owner, 2).Name != "bob" {
		t.Errorf("the owners are %+v, with the merges %v", s.Accounts(Owner), s.Merges())
	}
}

func TestACustomersFirstAccountKeepsItsWholeNameAndNoTokenThatWasReplaced(t *testing.T) {
	name := strings.Repeat("Example Legal, ", 12) + "litigation support"
	s, backup := lostAndGivenAgain(t, Customer, name, name)
	s.do(reissuing(s.State, Customer, name, "third"))
	s.do(Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Name: name, Stored: new(int64(7))}})
	s.save()
	s.restore(backup)
	s.reread()
	if _, id := s.Holder(hashOf("first")); id != 0 {
		t.Error("the first token works, though the name's was replaced")
	}
	if _, id := s.Holder(hashOf("third")); s.Account(Customer, id).Name != name {
		t.Errorf("the present token is that of %q", s.Account(Customer, id).Name)
	}
	for _, id := range []uint32{2, 3} {
		if s.InvitedAs(id) != name || s.Quota(id).Stored != 7 {
			t.Errorf("customer %d was invited as %q, and has %+v", id, s.InvitedAs(id), s.Quota(id))
		}
	}
}

func TestAReleaseIsVoidOnceAnotherLifeHasRunTheUploadAgain(t *testing.T) {
	for _, arrives := range []string{"never", "late", "and the rerun is lost"} {
		s := newSaga(t, 0)
		s.do(listing(1, nil))
		ending(t, s.State, 1)
		s.save()
		early := s.backUp()
		s.do(Command{Release: &Release{Job: input, Runs: 1}})
		late, piece := s.backUp(), s.Facts(0)
		s.restore(early)
		s.do(rerunning(2, 1, ident.Job{}))
		switch s.save(); arrives {
		case "late":
			s.pieces[1] = piece
		case "and the rerun is lost":
			s.pieces = nil
		}
		if s.restore(late); s.Released(input) {
			t.Errorf("where the release arrives %s, documents that were read may be sent again", arrives)
		}
	}
}

func TestAReleaseThatCoversEveryRunOutlastsARestore(t *testing.T) {
	s := newSaga(t, 0)
	s.do(listing(1, nil))
	ending(t, s.State, 1)
	early := s.backUp()
	s.do(rerunning(2, 1, ident.Job{}))
	ending(t, s.State, 2)
	s.do(Command{Release: &Release{Job: input, Runs: 2}})
	unsaved := s.backUp()
	s.save()
	for _, backup := range [][]byte{early, unsaved} {
		if s.restore(backup); !s.Released(input) {
			t.Error("the release is lost")
		}
	}
}

// mergedInOtherSteps makes owners 1 to 3 one, in some steps before the register is lost and in others after.
func mergedInOtherSteps(t *testing.T, before, after [][]string) (s *saga, backup []byte) {
	s = newSaga(t, 5)
	early := s.backUp()
	for _, names := range before {
		s.do(merging(s.State, names...))
	}
	backup, s.pieces = s.backUp(), nil
	s.restore(early)
	for _, names := range after {
		s.do(merging(s.State, names...))
	}
	return s, backup
}

var atOnce, oneByOne = [][]string{{"owner-1", "owner-2", "owner-3"}}, [][]string{{"owner-1", "owner-2"}, {"owner-1", "owner-3"}}

func (s *saga) archiveJob(id byte, tally ...uint64) {
	s.do(registeredBinding(id))
	s.save()
	s.do(Command{Archive: &Archive{Job: ident.Job{id}, Key: "key", Work: 1, Merges: len(s.Merges()), Status: new(job.Status), Tally: TallyOf(tally)}})
	s.save()
}

func TestAnArchiveOutlastsARestoreThatCountsFewerMerges(t *testing.T) {
	s, backup := mergedInOtherSteps(t, atOnce, oneByOne)
	s.archiveJob(1)
	if s.restore(backup); s.job(input).Place != Archived {
		t.Errorf("the job is %+v", s.job(input))
	}
}

func TestAKeptStatusNeverStandsAfterAMerge(t *testing.T) {
	for _, steps := range [][2][][]string{{atOnce, oneByOne}, {oneByOne, atOnce}} {
		s, backup := mergedInOtherSteps(t, steps[0], steps[1])
		s.archiveJob(1)
		s.restore(backup)
		if s.archiveJob(2); !s.MergedOwners(nil).KeptStatusStands(s.job(ident.Job{2})) {
			t.Error("a job that has every merge must be loaded")
		}
		s.do(merging(s.State, "owner-4", "owner-5"))
		for _, j := range s.Jobs() {
			if s.MergedOwners(nil).KeptStatusStands(&j) {
				t.Errorf("job %s hides the last merge", j.Order.ID)
			}
		}
	}
}

func TestOwnersCountsOfResultsOutlastRestoresAndAreNotDoubled(t *testing.T) {
	s := newSaga(t, 2)
	early := s.backUp()
	s.archiveJob(1, 0, 5, 7)
	late := s.backUp()
	s.restore(early)
	s.archiveJob(2, 0, 1)
	for _, backup := range [][]byte{late, early} {
		if s.restore(backup); s.ResultsOf(1) != 6 || s.ResultsOf(2) != 7 {
			t.Errorf("the counts are %v", s.Results)
		}
	}
}

func TestAJobWhoseEndIsInDoubtNeverRunsAgainUnlessItsArchiveIsFound(t *testing.T) {
	for _, archived := range []bool{false, true} {
		s := newSaga(t, 0)
		s.do(listing(1, nil))
		s.save()
		running := s.backUp()
		s.job(input).EndInDoubt = true // as in an earlier release's salvage
		salvaged := s.backUp()
		if archived {
			ending(t, s.State, 1)
			s.save()
		}
		for _, backup := range [][]byte{salvaged, running} {
			if s.restore(backup); s.KnowsEveryRun(input) != archived || s.job(input).EndUnconfirmed == archived {
				t.Errorf("where archived is %t, the job is %+v", archived, s.job(input))
			}
		}
	}
}

func TestAnInvitationThatAMachineHasUsedIsNotReissuedAfterARestore(t *testing.T) {
	s := newSaga(t, 1)
	backup, before := s.backUp(), s.Version()
	if s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}}); s.LastFact() <= before || len(s.Facts(before)) != 1 {
		t.Errorf("the register is given %+v", s.Facts(before))
	}
	s.save()
	s.restore(backup)
	s.restore(s.backUp())
	again := reissuing(s.State, Owner, "owner-1", "another")
	again.Reissue.Unused = true
	refused(t, s.State, ErrConflict, again)
}

func TestOwnersCountsOfOutvotedResultsOutlastRestores(t *testing.T) {
	s := newSaga(t, 2)
	backup := s.backUp()
	s.do(registeredBinding(1))
	s.save()
	s.do(Command{Archive: &Archive{Job: ident.Job{1}, Key: "key", Tally: TallyOf([]uint64{0, 5, 7}), Outvoted: TallyOf([]uint64{0, 0, 3})}})
	s.save()
	for range 2 {
		if s.restore(backup); s.OutvotedOf(1) != 0 || s.OutvotedOf(2) != 3 {
			t.Errorf("the counts are %v", s.Outvoted)
		}
	}
}
