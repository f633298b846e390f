package directory

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func TestOneSecretOpensOneBudget(t *testing.T) {
	s := founded(t, 0)
	do(t, s, invitation(Customer, "rival"))
	first := do(t, s, binding(1, 100))
	if again := do(t, s, binding(1, 100)); again.New || again.Version != first.Version || len(s.Jobs()) != 1 {
		t.Errorf("a repeated submit gave %+v after %+v", again, first)
	}
	otherTerms, otherCustomer := binding(1, 200), binding(1, 100)
	otherTerms.Bind.Order.Manifest, otherCustomer.Bind.Customer = hashOf("wider cap"), 2
	refused(t, s, ErrConflict, otherTerms)
	refused(t, s, ErrConflict, otherCustomer)

	do(t, s, Command{Delete: &Delete{Job: ident.Job{1}}})
	do(t, s, Command{Delete: &Delete{Job: ident.Job{1}, Purged: true}})
	refused(t, s, ErrConflict, binding(1, 100))
	if update := s.Update(s.Jobs()[0].Shard, 0); len(update.Open) != 0 || len(update.Drop) != 1 {
		t.Errorf("a shard that starts from nothing is told %+v of a deleted job", update)
	}
}

func TestAJobIsSubmittedOrAbandonedAndNeverBoth(t *testing.T) {
	s := founded(t, 0)
	abandoning := func(id byte) Command { return Command{Abandon: &Abandon{Customer: acme, Job: ident.Job{id}}} }
	do(t, s, binding(1, 100))
	refused(t, s, ErrConflict, abandoning(1))
	do(t, s, abandoning(2))
	refused(t, s, ErrConflict, binding(2, 100))
	refused(t, s, ErrNotFound, Command{Abandon: &Abandon{Customer: 99, Job: ident.Job{3}}})

	if do(t, s, caughtUp(s, s.Jobs()[0].Shard)); s.Jobs()[0].Order.WrappedSecret != nil {
		t.Error("the directory kept the secret of the job before the abandoned one")
	}
}

func TestTheSecretIsDroppedOnceItsShardHasIt(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(1, 100))
	shard := s.Jobs()[0].Shard
	do(t, s, caughtUp(s, shard+1))
	do(t, s, Command{Progress: &Progress{Shard: shard, Version: s.Version() - 1}})
	if open := s.Update(shard, 0).Open; len(open) != 1 || open[0].WrappedSecret == nil {
		t.Fatalf("the shard has not opened the job, and is told %+v", open)
	}
	if do(t, s, caughtUp(s, shard)); s.Jobs()[0].Order.WrappedSecret != nil {
		t.Error("the directory kept the secret")
	}
}

func TestNewJobsGoWhereThereIsRoom(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(0, 1_000_000))
	for id := range byte(20) {
		do(t, s, binding(id+1, 1000))
	}
	perShard := map[ident.Shard]int{}
	for _, j := range s.Jobs() {
		perShard[j.Shard]++
	}
	for shard, jobs := range perShard {
		if want := map[bool]int{true: 1, false: 4}[shard == s.Jobs()[0].Shard]; jobs != want {
			t.Errorf("shard %d has %d jobs, and not %d", shard, jobs, want)
		}
	}
	do(t, s, Command{Archive: &Archive{Job: ident.Job{0}, Key: "a"}})
	if do(t, s, binding(99, 1000)); s.Jobs()[21].Shard != s.Jobs()[0].Shard {
		t.Error("the room that an archived job left was not used")
	}
}

func TestAJobThatNoShardHasRoomForIsRefusedUntilOneEnds(t *testing.T) {
	s := founded(t, 0)
	for id := range byte(len(s.Layout().ReadyShards())) {
		do(t, s, binding(id, job.MaxGroups))
	}
	refused(t, s, ErrConflict, binding(99, job.MaxGroups))
	do(t, s, binding(0, job.MaxGroups)) // a repeat needs no room
	do(t, s, binding(98, MaxShardGroups-job.MaxGroups))
	do(t, s, Command{Archive: &Archive{Job: ident.Job{1}, Key: "a"}})
	do(t, s, binding(99, job.MaxGroups))
}

func TestTheFirstArchiveStands(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(1, 100))
	first := Command{Archive: &Archive{Job: ident.Job{1}, Key: "first"}}
	do(t, s, first)
	do(t, s, first)
	refused(t, s, ErrConflict, Command{Archive: &Archive{Job: ident.Job{1}, Key: "second"}})
	do(t, s, Command{Delete: &Delete{Job: ident.Job{1}}})
	refused(t, s, ErrConflict, first)
}

func TestAMergeIsAcknowledgedOnlyWhenEveryShardHasIt(t *testing.T) {
	s := founded(t, 3)
	version := do(t, s, merging(s, "owner-1", "owner-2")).Version
	shards := s.Layout().ReadyShards()
	for i, shard := range shards {
		do(t, s, Command{Progress: &Progress{Shard: shard, Version: version - 1}})
		repeat := do(t, s, merging(s, "owner-2", "owner-1"))
		if pending := s.Following().Pending(shards, repeat.Version); s.Acknowledged(repeat.Version) || !slices.Equal(pending, shards[i:]) {
			t.Fatalf("with shards %v behind, %v are pending", shards[i:], pending)
		}
		do(t, s, caughtUp(s, shard))
	}
	if !s.Acknowledged(version) || len(s.Merges()) != 1 {
		t.Fatalf("acknowledged: %v, merges: %v", s.Acknowledged(version), s.Merges())
	}

	grown := s.Layout()
	grown.Version, grown.Groups = grown.Version+1, append(slices.Clone(grown.Groups), layout.Group{ID: 7, Members: []layout.NodeID{1, 2, 3}})
	do(t, s, Command{Layout: &grown})
	later := do(t, s, merging(s, "owner-2", "owner-3")).Version
	for _, shard := range shards {
		do(t, s, caughtUp(s, shard))
	}
	if !s.Acknowledged(version) || s.Acknowledged(later) || len(s.Update(7, 0).Merges) != 2 {
		t.Error("a new shard must leave old merges acknowledged, hold up new ones, and start with all")
	}
	if implied := do(t, s, merging(s, "owner-1", "owner-3")); implied.Version != later {
		t.Errorf("a merge that a pending chain implies waits for version %d, and not %d", implied.Version, later)
	}
}

func TestAReplayCannotUndoALaterChangeOrReachANewName(t *testing.T) {
	s := founded(t, 1)
	early := merging(s, "owner-1", "owner-2")
	refused(t, s, ErrNotFound, early)
	do(t, s, invitation(Owner, "owner-2"))
	refused(t, s, ErrNotFound, early)

	do(t, s, setting(s, Suspended, Owner, "owner-1"))
	reinstate := setting(s, Active, Owner, "owner-1")
	do(t, s, reinstate)
	do(t, s, setting(s, Suspended, Owner, "owner-1"))
	refused(t, s, ErrConflict, reinstate)
}

func TestAReplayCannotReachAnEnrollmentThroughALaterMerge(t *testing.T) {
	s := founded(t, 4)
	do(t, s, setting(s, Suspended, Owner, "owner-3", "owner-4"))
	revoke, reinstate := setting(s, Revoked, Owner, "owner-1"), setting(s, Active, Owner, "owner-3")
	do(t, s, revoke)
	do(t, s, reinstate)
	do(t, s, merging(s, "owner-1", "owner-2"))
	do(t, s, merging(s, "owner-3", "owner-4"))
	refused(t, s, ErrConflict, revoke)
	refused(t, s, ErrConflict, reinstate)
	do(t, s, setting(s, Active, Owner, "owner-3"))
}

func TestBarringAnOwnerBarsAllOfItsEnrollments(t *testing.T) {
	s := founded(t, 3)
	do(t, s, merging(s, "owner-1", "owner-3"))
	from := s.Version()
	do(t, s, setting(s, Revoked, Owner, "owner-3"))
	if got := s.Update(1, from).Enrollments; len(got) != 2 || got[0].ID != 1 || !got[0].Barred || got[1].ID != 3 || !got[1].Barred {
		t.Errorf("shards are told %+v", got)
	}
	refused(t, s, ErrBarred, Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf("new machine")}})
	refused(t, s, ErrConflict, setting(s, Active, Owner, "owner-1"))
	do(t, s, invitation(Owner, "owner-1"))
	if s.Admit(Owner, 1) == nil {
		t.Error("a replayed invitation brought a revoked owner back")
	}
}

func TestAnOwnerWhoWasInvitedAgainCanBeSuspendedAndReinstated(t *testing.T) {
	s := founded(t, 2)
	do(t, s, setting(s, Revoked, Owner, "owner-1"))
	do(t, s, merging(s, "owner-1", "owner-2"))
	do(t, s, setting(s, Suspended, Owner, "owner-2"))
	refused(t, s, ErrConflict, setting(s, Active, Owner, "owner-1"))
	do(t, s, setting(s, Active, Owner, "owner-2"))
	if first, second := s.Account(Owner, 1).Standing, s.Account(Owner, 2).Standing; first != Revoked || second != Active {
		t.Errorf("the old invitation is %s, and the new one %s", first, second)
	}
}

func TestOneOperatorAlwaysRemains(t *testing.T) {
	s := founded(t, 0)
	do(t, s, invitation(Operator, "second"))
	refused(t, s, ErrConflict, setting(s, Revoked, Operator, "admin"))
	racing := setting(s, Revoked, Operator, "admin")
	racing.Standing.By = 2
	do(t, s, setting(s, Revoked, Operator, "second"))
	refused(t, s, ErrBarred, racing)
}

func TestAKeyIsOneMachineUntilItLeaves(t *testing.T) {
	s := founded(t, 2)
	enroll := Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf("key")}}
	first := do(t, s, enroll)
	do(t, s, Command{Presence: &SetPresence{Seen: []ident.Enrollment{1}}})
	if again := do(t, s, enroll); again.Machine != first.Machine || again.New {
		t.Errorf("the same key gave %+v and then %+v", first, again)
	}
	if _, seen, reachable := s.Census(); seen != 1 || reachable != 0 {
		t.Errorf("after a replayed enrollment %d owners are seen and %d reachable", seen, reachable)
	}
	refused(t, s, ErrNotFound, Command{Leave: &Leave{Enrollment: 2, Key: hashOf("key")}})
	do(t, s, Command{Leave: (*Leave)(enroll.Enroll)})
	refused(t, s, ErrBarred, enroll)
}

func TestOneBadNameSpoilsTheWholeBatch(t *testing.T) {
	s := founded(t, 1)
	for _, bad := range []string{"", " padded", "two\nlines", "\x1b[31m", "good", strings.Repeat("x", MaxName+1)} {
		refused(t, s, ErrInvalid, invitation(Owner, "good", bad))
	}
	taken := invitation(Owner, "good", "owner-1")
	taken.Invite.Invitees[1].Hash = hashOf("another token")
	refused(t, s, ErrConflict, taken)
	refused(t, s, ErrNotFound, setting(s, Suspended, Owner, "owner-1", "nobody"))
	refused(t, s, ErrInvalid, merging(s, "owner-1", "owner-1"))
}

func TestARestoreNeverReopensAJob(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(1, 100))
	kept := s.Jobs()[0].Shard
	copies := map[ident.Shard]Copy{kept: {Version: s.Version(), Jobs: map[ident.Job]uint64{{1}: 1}}}
	do(t, s, binding(2, 100))
	s.Restart(s.Layout(), copies)
	for _, shard := range s.Layout().ReadyShards() {
		if open := s.Update(shard, copies[shard].Version).Open; len(open) != 0 {
			t.Errorf("shard %d is told to open %+v", shard, open)
		}
	}
	if again := do(t, s, binding(2, 100)); again.New || s.Jobs()[0].Place != Live || s.Jobs()[1].Place != Lost {
		t.Errorf("the jobs are %+v", s.Jobs())
	}
}

func TestAShardSalvagedAheadOfItsDirectoryFollowsAgain(t *testing.T) {
	s := founded(t, 2)
	ahead := s.Version() + 5
	s.Restart(s.Layout(), map[ident.Shard]Copy{1: {Version: ahead}})
	do(t, s, merging(s, "owner-1", "owner-2"))
	if update := s.Update(1, ahead); update.To <= ahead || len(update.Enrollments) != 2 || len(update.Merges) != 1 {
		t.Errorf("the shard is told %+v", update)
	}
}

func TestAShardThatWasAheadHearsOfAMachinesRevocation(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		s := newSaga(t, 1)
		machine := s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}}).Machine
		backup := s.backUp()
		s.do(Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: Revoked, Machines: []ident.Machine{machine}}})
		if s.save(); inBackup {
			backup = s.backUp()
		}
		ahead := s.Version() + 5 // by another history's versions, which lack the revocation
		if err := s.Restore(bytes.NewReader(backup)); err != nil {
			t.Fatal(err)
		}
		s.Restart(s.Layout(), map[ident.Shard]Copy{1: {Version: ahead}})
		s.beginLife()
		s.do(Command{Inherit: &Inherit{First: true, Facts: slices.Concat(s.pieces...), Last: true}})
		if told := s.Update(1, ahead).Machines; len(told) != 1 || told[0].ID != machine || !told[0].Barred {
			t.Errorf("in the backup: %t; the shard is told %+v", inBackup, told)
		}
	}
}

func TestASnapshotOfAnotherVersionIsRefusedByName(t *testing.T) {
	data := snapshotOf(t, founded(t, 1))
	data[len(snapshotMagic)] = 99
	if err := New().Restore(bytes.NewReader(data)); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Errorf("Restore = %v", err)
	}
}
