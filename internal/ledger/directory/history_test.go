package directory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// randomCommand draws from few names and numbers, so that commands collide and many are refused.
func randomCommand(r *rand.Rand, s *State) Command {
	owner, id := 1+r.IntN(14), byte(r.IntN(24))
	machine := Enroll{Enrollment: ident.Enrollment(owner), Key: hashOf(r.IntN(4))}
	switch r.IntN(12) {
	case 0:
		return invitation(Owner, ownerName(owner))
	case 1, 2:
		return Command{Enroll: &machine}
	case 3:
		return Command{Leave: (*Leave)(&machine)}
	case 4:
		return setting(s, Standing(r.IntN(21)/10), Owner, ownerName(owner))
	case 5:
		return Command{Presence: &SetPresence{NowMs: r.Uint64N(1000), Seen: []ident.Enrollment{machine.Enrollment}}}
	case 6:
		return merging(s, ownerName(owner), ownerName(1+r.IntN(14)))
	case 7, 8, 9:
		return binding(id, 1+r.Uint32N(50))
	case 10:
		return Command{Archive: &Archive{Job: ident.Job{id}, Key: fmt.Sprint(r.IntN(2))}}
	}
	return Command{Delete: &Delete{Job: ident.Job{id}, Purged: r.IntN(2) == 0}}
}

func TestAReplicaFromAnySnapshotEndsTheSame(t *testing.T) {
	for seed := range uint64(50) {
		r, s, replica := rand.New(rand.NewPCG(seed, 1)), founded(t, 8), founded(t, 8)
		for range 200 {
			entry := Encode(randomCommand(r, s), randomCommand(r, s), caughtUp(s, ident.Shard(r.IntN(8))))
			want := snapshotOf(t, s)
			write := s.Snapshot()
			outcomes := s.Apply(entry, true)
			if r.IntN(10) == 0 {
				var late bytes.Buffer
				if err := write(&late); err != nil || !bytes.Equal(late.Bytes(), want) {
					t.Fatalf("seed %d: a later entry leaked into a snapshot (%v)", seed, err)
				}
				if err := replica.Restore(&late); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			if got := replica.Apply(entry, false); fmt.Sprint(got) != fmt.Sprint(outcomes) || !bytes.Equal(snapshotOf(t, replica), snapshotOf(t, s)) {
				t.Fatalf("seed %d: the replicas differ after %s", seed, entry)
			}
		}
	}
}

func TestShardsThatFollowAtAnyPaceHoldWhatIsAcknowledged(t *testing.T) {
	for seed := range uint64(50) {
		r, s := rand.New(rand.NewPCG(seed, 2)), founded(t, 8)
		shards := map[ident.Shard]*kernel.Kernel{}
		for _, id := range s.Layout().ReadyShards() {
			shards[id] = new(kernel.Kernel)
		}
		// Updates and reports of progress arrive late, twice and out of order.
		var inFlight []func()
		send := func(id ident.Shard) {
			update, progress := s.Update(id, shards[id].Version()), Progress{Shard: id, Version: shards[id].Version()}
			inFlight = append(inFlight, func() { do(t, s, Command{Progress: &progress}) }, func() {
				shards[id].Apply(kernel.NewEntry(nil).Follow(&update), false)
			})
		}
		for range 400 {
			s.Do(randomCommand(r, s))
			send(ident.Shard(1 + r.IntN(len(shards))))
			for range 3 {
				inFlight[max(0, len(inFlight)-1-r.IntN(12))]()
			}
			for i, merge := range s.MergeRecords() {
				for id, follower := range shards {
					if s.Acknowledged(merge.Version) && follower.MergeCount() <= i {
						t.Fatalf("seed %d: merge %d is acknowledged, and shard %d lacks it", seed, i, id)
					}
				}
			}
		}
		for id, follower := range shards {
			send(id)
			inFlight[len(inFlight)-1]()
			for _, j := range s.Jobs() {
				if held := follower.Job(j.Order.ID) != nil; held != (j.Shard == id && j.Place == Live) || follower.MergeCount() != len(s.Merges()) {
					t.Fatalf("seed %d: shard %d holds %+v: %v", seed, id, j, held)
				}
			}
		}
	}
}

func FuzzRestore(f *testing.F) {
	r, s := rand.New(rand.NewPCG(1, 3)), founded(f, 8)
	for range 30 {
		s.Do(randomCommand(r, s))
	}
	f.Add(snapshotOf(f, s))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s := New(); s.Restore(bytes.NewReader(data)) == nil {
			s.Update(1, 0)
			s.Census()
			if err := New().Restore(bytes.NewReader(snapshotOf(t, s))); err != nil {
				t.Error(err)
			}
		}
	})
}

func FuzzCommands(f *testing.F) {
	r, s := rand.New(rand.NewPCG(1, 4)), founded(f, 8)
	for range 20 {
		f.Add(Encode(randomCommand(r, s), randomCommand(r, s), caughtUp(s, 1)))
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		if _, err := Decode(entry); err == nil {
			s := founded(t, 8)
			s.Apply(entry, true)
			if err := New().Restore(bytes.NewReader(snapshotOf(t, s))); err != nil {
				t.Error(err)
			}
		}
	})
}

// BenchmarkLargestFleet times each step that holds up the apply goroutine, at 220,000 owners and 400,000 machines.
func BenchmarkLargestFleet(b *testing.B) {
	s := founded(b, 220_000)
	enrolled := 0
	enroll := func(s *State) {
		enrolled++
		do(b, s, Command{Enroll: &Enroll{Enrollment: ident.Enrollment(1 + enrolled%220_000), Key: hashOf(enrolled)}})
	}
	for range 400_000 {
		enroll(s)
	}
	data := snapshotOf(b, s)
	b.Logf("the snapshot has %d bytes", len(data))
	scratch := New()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"capture", func() { s.Snapshot() }},
		{"restore", func() { _ = scratch.Restore(bytes.NewReader(data)) }},
		{"new-facts", func() { s.Facts(s.Version() - 1) }},
		{"all-facts", func() { s.Facts(0) }},
		{"census", func() { s.Census() }},
		{"idle-update", func() { s.Update(1, s.Version()) }},
		{"update-after-presence", func() { s.Update(1, s.Attending-1) }},
		{"enroll", func() { enroll(s) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
