package directory

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

func registeredBinding(id byte) Command {
	c := binding(id, 100)
	c.Bind.Registered = true
	return c
}

func TestAJobReachesItsShardOnlyOnceTheRegisterHasIt(t *testing.T) {
	s := founded(t, 1)
	shard, before := s.NextShard(), s.Version()
	first := do(t, s, registeredBinding(1))
	if again := do(t, s, registeredBinding(1)); again.New || again.Unsaved != first.Unsaved || s.LastFact() != first.Unsaved || s.NextShard() == shard {
		t.Errorf("the bindings gave %+v and %+v", first, again)
	}
	other := registeredBinding(1)
	other.Bind.Order.Manifest = hashOf("other")
	refused(t, s, ErrConflict, other)
	refused(t, s, ErrConflict, Command{Abandon: &Abandon{Customer: acme, Job: ident.Job{1}}})
	if facts := s.Facts(before); len(facts) != 1 || facts[0].Job.Order.WrappedSecret != nil {
		t.Errorf("the register is given %+v", facts)
	}
	do(t, s, Command{Saved: &Saved{Version: before}})
	do(t, s, caughtUp(s, shard))
	from := s.Version()
	if open := s.Update(shard, 0).Open; len(open) > 0 {
		t.Fatal("the shard opens it early")
	}
	if lost, _ := restored(t, snapshotOf(t, s)).Job(ident.Job{1}); lost.Place != Lost {
		t.Errorf("a restore makes it %+v", lost)
	}
	do(t, s, Command{Saved: &Saved{Version: first.Unsaved}})
	if open := s.Update(shard, from).Open; len(open) != 1 || open[0].WrappedSecret == nil {
		t.Errorf("the shard is told to open %+v", open)
	}
}

func TestARestoreKeepsTheLatestCopyOfAJobOrItsDeletionInAnyOrder(t *testing.T) {
	const copied = 50
	archived := func(work uint64) Fact {
		return Fact{Job: &JobFact{Order: binding(1, 100).Bind.Order, Customer: hashOf("acme"), Place: Archived, Archive: &Archive{Key: fmt.Sprint(work), Work: work}}}
	}
	deleted := archived(0)
	deleted.Job.Place, deleted.Job.Archive = Deleted, nil
	for name, test := range map[string]struct {
		facts []Fact
		place Place
		key   string
	}{
		"one that another restore cut short": {[]Fact{archived(copied - 1)}, Live, ""},
		"one that ties with the copy":        {[]Fact{archived(copied - 1), archived(copied)}, Archived, "50"},
		"the later of two":                   {[]Fact{archived(60), archived(70)}, Archived, "70"},
		"an earlier release's":               {[]Fact{archived(0), archived(70)}, Archived, "0"},
		"a deletion":                         {[]Fact{archived(70), deleted}, Deleting, ""},
	} {
		for range 2 {
			s := founded(t, 0)
			do(t, s, binding(1, 100))
			shard := s.Jobs()[0].Shard
			s.Restart(s.Layout(), map[ident.Shard]Copy{shard: {Version: s.Version(), Jobs: map[ident.Job]uint64{{1}: copied}}})
			slices.Reverse(test.facts)
			for _, fact := range test.facts {
				fact.Job.Order.WrappedSecret = nil
			}
			from := s.Version()
			do(t, s, Command{Inherit: &Inherit{Facts: test.facts, Last: true}})
			j, dropped := s.Jobs()[0], len(s.Update(shard, from).Drop) > 0
			if j.Place != test.place || j.Archive != nil && j.Archive.Key != test.key || dropped == (j.Place == Live) || j.Copied != 0 {
				t.Errorf("%s: the job is %+v with %+v, and dropped is %v", name, j, j.Archive, dropped)
			}
		}
	}
}

func TestAQuotaOutlastsARestoreAndNoReplayUndoesIt(t *testing.T) {
	s := founded(t, 0)
	backup := snapshotOf(t, s)
	do(t, s, invitation(Customer, "later"))
	first := Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Name: "later", Memory: new(int64(1)), Stored: new(int64(2)), Share: new(int64(3))}}
	if do(t, s, first); s.LastPressing() != s.Version() {
		t.Error("shards would not hear of the share")
	}
	old := s.Facts(0)
	do(t, s, Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Name: "later", Stored: new(int64)}})
	do(t, s, Command{Quota: &SetQuota{By: admin, Stored: new(int64(7))}})
	refused(t, s, ErrConflict, first)
	refused(t, s, ErrInvalid, Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Memory: new(int64(-1))}})
	refused(t, s, ErrInvalid, Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Share: new(int64(MaxShare + 1))}})
	for _, state := range []*State{s, restored(t, backup, s.Facts(0), old)} {
		if got := []Quota{state.Quota(acme), state.Quota(2)}; !slices.Equal(got, []Quota{{0, 7, 0}, {1, 7, 3}}) {
			t.Errorf("the quotas are %v", got)
		}
	}
}

func TestAnUpdateHasExactlyThePresencesThatChanged(t *testing.T) {
	const owners = 20
	r, s := rand.New(rand.NewPCG(1, 7)), founded(t, owners)
	for range 500 {
		some := func() []ident.Enrollment { return []ident.Enrollment{ident.Enrollment(1 + r.IntN(owners))} }
		do(t, s, Command{Presence: &SetPresence{Absent: some(), Seen: some(), Reachable: some()}})
		from := s.Version() - min(s.Version(), r.Uint64N(60))
		scanned := *s
		scanned.connect()
		scanned.forgetTouches() // which makes it look at every owner
		if got, want := s.Update(1, from), scanned.Update(1, from); !reflect.DeepEqual(got, want) {
			t.Fatalf("the update is %+v and not %+v", got, want)
		}
		if r.IntN(50) == 0 {
			s.forgetTouches()
		}
	}
}

func BenchmarkUpdate(b *testing.B) {
	const owners, changed = 220_000, 100
	s := founded(b, 0)
	for i := range owners {
		s.attend(ident.Enrollment(s.addAccount(Owner, Account{Name: ownerName(i), Hash: hashOf(i)})), roster.Reachable, 0)
	}
	from := s.Version()
	for i := range changed {
		s.attend(ident.Enrollment(1+i*2000), roster.Seen, 0)
	}
	for name, barring := range map[string]uint64{"presence": 0, "standing": s.Version()} {
		b.Run(name, func(b *testing.B) {
			s.Barring = barring
			for b.Loop() {
				s.Update(1, from)
			}
		})
	}
}

func TestARestoreDoesNotEndADeletionsWaitForPacks(t *testing.T) {
	for _, uploading := range []bool{false, true} {
		s := founded(t, 0)
		beforeJob := snapshotOf(t, s)
		do(t, s, binding(1, 100))
		beforeDeletion := snapshotOf(t, s)
		do(t, s, Command{Delete: &Delete{Job: ident.Job{1}, Registered: true, Uploading: uploading}})
		for i, backup := range [][]byte{beforeJob, beforeDeletion, snapshotOf(t, s)} {
			if j, _ := restored(t, backup, s.Facts(0)).Job(ident.Job{1}); j.Place != Deleting || j.Uploading != uploading {
				t.Errorf("backup %d makes a job with Uploading %t into %+v", i, uploading, j)
			}
		}
	}
}
