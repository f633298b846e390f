package shard_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
)

func stormy(seed uint64) (*shardtest.Fleet, []job.Terms) {
	f := shardtest.New(seed)
	f.Step, f.Work = 100*time.Millisecond, fixedWork(time.Duration(50+f.Rand.IntN(1500))*time.Millisecond)
	terms := []job.Terms{randomTerms(f.Rand), randomTerms(f.Rand)}
	enrollUneven(f, terms[0].Plan(0).OwnersNeeded+f.Rand.IntN(20))
	return f, terms
}

func snapshot(t testing.TB, s *shard.State) []byte {
	var buf bytes.Buffer
	if err := s.Snapshot()(&buf); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func TestEveryPromiseHoldsThroughAStormAndJobsFinishAfterIt(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, terms := stormy(seed)
			jobs := []*job.Job{f.Submit(terms[0]), f.Submit(terms[1])}
			f.Storm(20 * time.Second)
			for _, j := range jobs {
				finish(t, f, j, 0)
				checkResults(t, j)
				for _, exposure := range j.Exposures() {
					if seen := f.Exposure(j.Order().ID, exposure.Owner); seen != int(exposure.Groups) {
						t.Fatalf("owner %d read %d groups and was charged for %d", exposure.Owner, seen, exposure.Groups)
					}
				}
			}
		})
	}
}

func TestAReplicaThatKeepsRestoringSnapshotsStaysIdentical(t *testing.T) {
	for seed := range uint64(40) {
		f, terms := stormy(seed)
		replica, commands := shard.New(), 0
		f.Observe = func(command []byte) {
			if commands++; commands%23 != 0 {
				replica.Apply(command, false)
				return
			}
			// The command applies between the capture and the write, as it does in a ledger.
			var buf bytes.Buffer
			write := replica.Snapshot()
			replica.Apply(command, false)
			if err := write(&buf); err != nil || !bytes.Equal(buf.Bytes(), snapshot(t, f.Shard)) {
				t.Fatalf("seed %d: the replicas differ before command %d (%v)", seed, commands, err)
			}
			if err := replica.Restore(&buf); err != nil {
				t.Fatal(err)
			}
			replica.Apply(command, false)
		}
		f.Submit(terms[0])
		f.Submit(terms[1])
		f.Storm(20 * time.Second)
	}
}

// Tables are not copied for a snapshot, so this finds a change that does not set aside what it replaces.
func TestASnapshotKeepsItsMomentWhileTheStormGoesOn(t *testing.T) {
	for seed := range uint64(20) {
		f, terms := stormy(seed)
		var writers sync.WaitGroup
		var late []func()
		commands := 0
		f.Observe = func([]byte) {
			if commands++; commands%11 != 0 || commands > 400 {
				return
			}
			at, want, write := commands, snapshot(t, f.Shard), f.Shard.Snapshot()
			check := func() {
				var buf bytes.Buffer
				if err := write(&buf); err != nil || !bytes.Equal(buf.Bytes(), want) {
					t.Errorf("seed %d: the snapshot before command %d has changed (%v)", seed, at, err)
				}
			}
			if at%2 == 0 {
				writers.Go(check)
			} else {
				late = append(late, check)
			}
		}
		f.Submit(terms[0])
		f.Submit(terms[1])
		f.Storm(20 * time.Second)
		writers.Wait()
		for _, check := range late {
			check()
		}
	}
}

func FuzzRestore(f *testing.F) {
	fleet := shardtest.New(1)
	fleet.Enroll(8, 1)
	fleet.Submit(shardtest.Terms(5, 5))
	fleet.RunFor(400 * time.Millisecond)
	f.Add(snapshot(f, fleet.Shard))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := shard.New()
		if err := s.Restore(bytes.NewReader(data)); err != nil && len(s.Jobs()) > 0 {
			t.Error("a failed restore left state behind")
		}
	})
}
