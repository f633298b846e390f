package directory

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

// anyCommand adds to randomCommand all else that gives a row a version.
func anyCommand(r *rand.Rand, s *State) Command {
	id, name := ident.Job{byte(r.IntN(24))}, fmt.Sprint("firm-", r.IntN(3))
	switch r.IntN(24) {
	case 0:
		return invitation(Customer, name)
	case 1:
		return Command{Reissue: &Reissue{By: admin, Seen: s.Version(), Role: Customer, Name: name, Hash: hashOf(r.Int())}}
	case 2, 3:
		return Command{Saved: &Saved{Version: s.Version()}}
	case 4:
		return Command{List: &AddList{Job: id}}
	case 5:
		return Command{Release: &Release{Job: id, Runs: 1}}
	case 6:
		return Command{Abandon: &Abandon{Customer: acme, Job: id}}
	case 7:
		return Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: Standing(r.IntN(2)), Machines: []ident.Machine{1 + ident.Machine(r.IntN(5))}}}
	case 8:
		return Command{Begin: &Begin{Life: 1}}
	}
	c := randomCommand(r, s)
	if c.Bind != nil {
		c.Bind.Registered, c.Bind.Listed, c.Bind.Customer, c.Bind.Order.InputBytes = true, r.IntN(2) == 0, 1+r.Uint32N(2), r.Uint64N(1000)
	}
	if c.Archive != nil {
		c.Archive.Work, c.Archive.Bytes, c.Archive.Tally = 1, r.Int64N(100), TallyOf(append(make([]uint64, 1+r.IntN(8)), 3))
	}
	return c
}

func TestTouchedRowsGiveWhatAPassOverAllWould(t *testing.T) {
	isResults := func(f Fact) bool { return f.Results != nil }
	for seed := range uint64(40) {
		r, s := rand.New(rand.NewPCG(seed, 2)), founded(t, 8)
		var results []uint64
		for range 300 {
			before := s.Version()
			s.Do(anyCommand(r, s))
			scanned := *s
			scanned.connect()
			scanned.forgetTouches()
			for _, from := range []uint64{before, before - r.Uint64N(8)} {
				shard := 1 + ident.Shard(r.IntN(6))
				if got, want := s.Update(shard, from), scanned.Update(shard, from); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d: the update is %+v, and not %+v", seed, got, want)
				}
				if got, want := slices.DeleteFunc(s.Facts(from), isResults), slices.DeleteFunc(scanned.Facts(from), isResults); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d: the facts are %+v, and not %+v", seed, got, want)
				}
			}
			for _, fact := range s.Facts(before) {
				results = fact.Results.Raise(results)
			}
			if !s.HasBegun() { // A life's first piece has all that came before it.
				results = slices.Clone(s.Results)
			} else if !bytes.Equal(TallyOf(results), TallyOf(s.Results)) {
				t.Fatalf("seed %d: the register has the results %v, and not %v", seed, results, s.Results)
			}
		}
	}
}

func TestTheIndexOfJobsAgreesWithAPassOverThem(t *testing.T) {
	for seed := range uint64(40) {
		r, s := rand.New(rand.NewPCG(seed, 3)), founded(t, 8)
		expect := func(what string, got iter.Seq[*Job], is func(*Job) bool) {
			byID := func(a, b *Job) int { return bytes.Compare(a.Order.ID[:], b.Order.ID[:]) }
			want := slices.DeleteFunc(slices.SortedFunc(s.AllJobs(), byID), func(j *Job) bool { return !is(j) })
			if !slices.Equal(slices.SortedFunc(got, byID), want) {
				t.Fatalf("seed %d: the %s jobs are wrong", seed, what)
			}
		}
		for range 300 {
			s.Do(anyCommand(r, s))
			size := r.Int64N(100)
			expect("live", s.LiveJobs(), func(j *Job) bool { return j.Place == Live })
			expect("deleting", s.DeletingJobs(), func(j *Job) bool { return j.Place == Deleting })
			expect("customer's", s.JobsBy(acme), func(j *Job) bool { return j.Customer == acme })
			expect("large", s.ArchivedOver(size), func(j *Job) bool { return j.Archive != nil && j.Archive.Bytes > size })
			var stored int64
			for j := range s.JobsBy(acme) {
				if j.Archive != nil {
					stored += j.Archive.Bytes + int64(j.Order.InputBytes)
				}
			}
			if s.StoredBy(acme) != stored {
				t.Fatalf("seed %d: %d bytes count as stored, and not %d", seed, s.StoredBy(acme), stored)
			}
		}
	}
}

func TestOneMachinesChangeIsFoundWithoutAPassOverTheFleet(t *testing.T) {
	s := founded(t, 50)
	for e := range ident.Enrollment(49) {
		do(t, s, Command{Enroll: &Enroll{Enrollment: e + 1}})
		do(t, s, binding(byte(e), 1))
	}
	before := s.Version()
	do(t, s, Command{Enroll: &Enroll{Enrollment: 50}})
	do(t, s, Command{Leave: &Leave{Enrollment: 7}})
	do(t, s, caughtUp(s, 1))
	owners, machines := slices.Collect(s.AccountsAfter(Owner, before)), slices.Collect(s.MachinesAfter(before))
	if jobs := slices.Collect(s.JobsAfter(before)); !slices.Equal(owners, []int{49}) || !slices.Equal(machines, []int{6}) || len(jobs) > 0 {
		t.Errorf("the owners %v, the machines %v and %d jobs are read", owners, machines, len(jobs))
	}
}

func TestTouchesAreBoundedAndNoneIsMissed(t *testing.T) {
	const rows = 3 * recentRows
	s, log := New(), new(touchLog)
	for row := range rows {
		s.nextVersion()
		s.touch(log, row)
	}
	if len(log.touches) > 2*recentRows {
		t.Errorf("%d touches are kept", len(log.touches))
	}
	for _, version := range []int{1, recentRows - 1, recentRows, recentRows + 1, rows - 1} {
		if got := slices.Collect(log.after(uint64(version), rows)); len(got) < rows-version {
			t.Errorf("after version %d, %d rows are read", version, len(got))
		}
	}
}
