package depot

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

var theJob, theTask = ident.Job{1}, ident.GroupTask(0)

// A rig is a job of one group, which owners 1 to its quorum hold, each on the machine with its number.
type rig struct {
	*Intake
	kernel kernel.Kernel
	end    context.CancelFunc
	// takenAt is when the last letter gave up its chunks.
	takenAt  time.Time
	unhosted bool
}

func (r *rig) Inspect(read func(*kernel.Kernel)) { read(&r.kernel) }
func (r *rig) Round() time.Duration              { return 0 }
func (r *rig) Hosted() bool                      { return !r.unhosted }

func withRig(t *testing.T, quorum uint32, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		r := &rig{end: end}
		r.Intake = must.Get(Open(&memoryStore{blobs: map[string][]byte{}}, t.TempDir(), slog.New(slog.DiscardHandler))).Intake(ctx, theJob, r)
		order := job.Order{ID: theJob, Terms: job.Terms{Groups: 1, Cap: 1, Checks: quorum - 1, Function: spec.Spec{Large: true}}}
		entry := kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(theJob, 0, 1, ident.Hash{}).
			Decided(kernel.Commands{}.SetLimit(theJob, 1).SetWindow(theJob, quorum))
		for owner := range quorum {
			entry = entry.Turn(&kernel.Turn{
				Machine: ident.Machine(owner + 1), Enrollment: ident.Enrollment(owner + 1), Seq: 1, Want: 1, Offers: []kernel.Offer{{Job: 1, Deck: kernel.Fresh, N: 1}},
			})
		}
		r.kernel.Apply(entry, false)
		test(t, r)
	})
}

type memoryStore struct {
	blob.Store
	blobs map[string][]byte
}

func (s *memoryStore) Put(_ context.Context, key string, r io.Reader, _ int64) (err error) {
	s.blobs[key], err = io.ReadAll(r)
	return err
}

func (r *rig) blobs() map[string][]byte { return r.store.(*memoryStore).blobs }

func (r *rig) spooled() int {
	synctest.Wait()
	r.spool.mu.Lock()
	defer r.spool.mu.Unlock()
	files, _ := os.ReadDir(r.spool.dir)
	return len(files) + int(r.spool.reserved+r.spool.borrowed) + len(r.spool.borrowers)
}

func (r *rig) send(owner int, stub []byte, chunk exchange.Chunk) (heard []exchange.Report, again []exchange.Unfinished) {
	letter := exchange.Request{Reports: []exchange.Report{{Job: theJob, Task: theTask, Sealed: stub, Chunk: &chunk}}}
	again = Receive(ident.Machine(owner), ident.Enrollment(owner), &letter, func(ident.Job) *Intake { return r.Intake }, func() { r.takenAt = time.Now() })
	return letter.Reports, again
}

func (r *rig) sendWhole(owner int, records string) []byte {
	stub := exchange.NewStub(nil, []byte(records))
	r.send(owner, stub, exchange.Chunk{Bytes: []byte(records)})
	return stub
}

func (r *rig) propose(owner int, stub []byte) {
	report := kernel.Report{Held: kernel.Held{Job: 1, Task: theTask}, Sealed: stub, Location: r.Locate(theTask, stub)}
	r.kernel.Apply(kernel.NewEntry(nil).Turn(&kernel.Turn{Machine: ident.Machine(owner), Enrollment: ident.Enrollment(owner), Reports: []kernel.Report{report}}), false)
}

func TestNobodyVotesWithADigestThatItHasOnlyLearned(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		stub := r.sendWhole(1, "the records")
		for _, chunk := range []exchange.Chunk{{}, {Offset: 11}, {Offset: 4, Bytes: []byte("records")}, {Offset: 1 << 31}, {Bytes: []byte("the records, and more")}} {
			if heard, again := r.send(2, stub, chunk); len(heard) != 0 || len(again) != 1 || again[0].Offset != 0 {
				t.Errorf("%+v gave %+v and %+v", chunk, heard, again)
			}
		}
		r.send(2, stub, exchange.Chunk{Bytes: []byte("any ")})
		for _, chunk := range []exchange.Chunk{{Offset: 4, Bytes: []byte("records")}, {Bytes: []byte("any records")}} {
			if heard, _ := r.send(2, stub, chunk); len(heard) != 1 || heard[0].Failure != exchange.BadOutput {
				t.Errorf("other records gave %+v", heard)
			}
		}
		if heard, again := r.send(3, stub, exchange.Chunk{Bytes: []byte("the")}); len(heard)+len(again)+len(r.blobs())+r.spooled() > 0 {
			t.Errorf("a stranger got %+v and %+v, or something is left", heard, again)
		}
	})
}

func TestAResultIsStoredOnceInWhateverOrderItsVotesArriveAndApply(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 1))
		quorum := 2 + dice.IntN(4)
		withRig(t, uint32(quorum), func(t *testing.T, r *rig) {
			var stub []byte
			sent := map[int]bool{}
			for proposed := map[int]bool{}; len(proposed) < quorum; {
				if owner := 1 + dice.IntN(quorum); !sent[owner] || dice.IntN(2) == 0 {
					stub, sent[owner] = r.sendWhole(owner, "records"), true
				} else if !proposed[owner] {
					r.propose(owner, stub)
					proposed[owner] = true
				}
				if len(sent) < quorum && len(r.blobs()) > 0 {
					t.Fatalf("seed %d: records were stored with no quorum", seed)
				}
			}
			if verdict := r.kernel.Job(theJob).Verdict(theTask); verdict != kernel.Accepted || len(r.blobs()) != 1 {
				t.Errorf("seed %d: the verdict is %d, with %d blobs", seed, verdict, len(r.blobs()))
			}
		})
	}
}

func TestOwnersInLeagueCannotFillTheStoreWithLiesThatTheyNeverVoteFor(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		for lie := range 50 {
			r.sendWhole(1+lie%2, string(rune('a'+lie)))
			r.sendWhole(2-lie%2, string(rune('a'+lie)))
		}
		if len(r.blobs()) > 2 {
			t.Errorf("they stored %d", len(r.blobs()))
		}
	})
}

func TestChunksMayBeRepeatedLostAndOutOfOrder(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		dice, records := rand.New(rand.NewPCG(1, 2)), make([]byte, 2000)
		must.Get(rand.NewChaCha8([32]byte{}).Read(records))
		stub := r.sendWhole(1, string(records))
		for heard, next := []exchange.Report(nil), 0; len(heard) == 0; {
			from := min(max(0, next+dice.IntN(101)-50), len(records))
			var again []exchange.Unfinished
			if heard, again = r.send(2, stub, exchange.Chunk{Offset: uint32(from), Bytes: records[from:min(from+dice.IntN(100), len(records))]}); len(again) > 0 {
				next = int(again[0].Offset)
			}
		}
		if stored := r.blobs()[r.Locate(theTask, stub).Segment().Key(theJob)]; !bytes.Equal(stored, records) || r.spooled() > 0 {
			t.Errorf("%d bytes were stored, and %d stay", len(stored), r.spooled())
		}
	})
}

func TestAnUploadLeavesTheDiskIfItStandsStillOrItsJobEnds(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		for _, end := range []func(){func() { time.Sleep(abandonedAfter) }, r.end} {
			r.send(1, exchange.NewStub(nil, []byte("records")), exchange.Chunk{Bytes: []byte("rec")})
			before := r.spooled()
			if end(); before == 0 || r.spooled() > 0 {
				t.Errorf("the spool went from %d to %d", before, r.spooled())
			}
		}
	})
}

func TestAMachineWhoseVoteCannotCountGetsNoRoomForAnUpload(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		trickled := exchange.NewStub(nil, []byte("records"))
		r.send(1, trickled, exchange.Chunk{Bytes: []byte("r")})
		r.merge()
		r.propose(2, r.sendWhole(2, "its owner's vote"))
		if heard, again := r.send(1, trickled, exchange.Chunk{Offset: 1, Bytes: []byte("e")}); len(heard)+len(again)+r.spooled() > 0 {
			t.Errorf("got %+v and %+v, and the spool has %d", heard, again, r.spooled())
		}
	})
}

// merge makes one owner of the first two.
func (r *rig) merge() {
	r.kernel.Apply(kernel.NewEntry(nil).Follow(&feed.Update{From: 1, To: 2, Merges: []roster.Merge{{1, 2}}}), false)
}

func TestAMergedOwnerCannotHaveALieStored(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		r.sendWhole(1, "a lie")
		r.merge()
		if r.sendWhole(2, "a lie"); len(r.blobs()) > 0 {
			t.Error("it was stored")
		}
	})
}

func TestARefusedChunkTakesNoMemoryWhileItsLetterWaits(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		r.spool.byOwner[1] = ownerSpoolBytes
		_, again := r.send(1, exchange.NewStub(nil, []byte("records")), exchange.Chunk{Bytes: []byte("rec")})
		if waited := time.Since(r.takenAt); len(again) != 1 || again[0].Offset != 0 || waited != patience {
			t.Errorf("got %+v, %v after the chunk was given up", again, waited)
		}
	})
}

// trickle has each of some owners send the first bytes of some records, and then keep its upload alive for a quarter of an hour.
func (r *rig) trickle(owners int, records []byte, first int) {
	stub := exchange.NewStub(nil, records)
	for end := first; end < first+15; end++ {
		for owner := range owners {
			r.send(owner+1, stub, exchange.Chunk{Bytes: records[:end]})
		}
		time.Sleep(time.Minute)
	}
}

// sendSteadily has each of some owners send a hundred bytes a second, and returns how long it was until all were heard.
func (r *rig) sendSteadily(owners []int, records []byte) time.Duration {
	began, stub, next := time.Now(), exchange.NewStub(nil, records), map[int]uint32{}
	for ; len(owners) > 0 && time.Since(began) < time.Hour; time.Sleep(time.Second) {
		owners = slices.DeleteFunc(owners, func(owner int) bool {
			heard, again := r.send(owner, stub, exchange.Chunk{Offset: next[owner], Bytes: records[next[owner]:][:100]})
			if len(again) > 0 {
				next[owner] = again[0].Offset
			}
			return len(heard) > 0
		})
	}
	return time.Since(began)
}

func TestManyOwnersWhoTrickleKeepNoOtherFromUploading(t *testing.T) {
	const league = 7
	for _, first := range []int{1, 500, 980} {
		withRig(t, league+1, func(t *testing.T, r *rig) {
			records := make([]byte, 1000)
			r.spool.most = league*int64(len(records)) + 900
			r.trickle(league, records, first)
			if took := r.sendSteadily([]int{league + 1}, records); took > 10*time.Second {
				t.Errorf("beside uploads that stand at %d bytes, one of ten seconds took %v", first, took)
			}
			if r.end(); r.spooled() > 0 {
				t.Errorf("the spool keeps %d", r.spooled())
			}
		})
	}
}

func TestUploadsThatDoNotFitTogetherAllEnd(t *testing.T) {
	withRig(t, 8, func(t *testing.T, r *rig) {
		records := make([]byte, 1000)
		r.spool.most = 2 * int64(len(records))
		if took := r.sendSteadily([]int{1, 2, 3, 4, 5, 6, 7, 8}, records); took >= time.Hour || len(r.blobs()) != 1 || r.spooled() > 0 {
			t.Errorf("after %v there are %d blobs, and the spool has %d", took, len(r.blobs()), r.spooled())
		}
	})
}

func TestTheSpoolNeverHoldsMoreThanItsBound(t *testing.T) {
	dice, s := rand.New(rand.NewPCG(3, 4)), newSpool(t.TempDir())
	s.most = 10_000
	var rooms [50]*room
	var written [len(rooms)]int64
	for range 20_000 {
		i := dice.IntN(len(rooms))
		drop := func() { rooms[i].release(); rooms[i], written[i] = nil, 0 }
		if rooms[i] == nil {
			rooms[i] = must.Get(s.open(ident.Enrollment(i), 1+dice.Int64N(3000), drop))
		}
		if size := written[i] + dice.Int64N(400); size > rooms[i].length {
			drop()
		} else if rooms[i].grow(size) {
			written[i] = size
		}
		var total int64
		for _, size := range written {
			total += size
		}
		if total > s.most {
			t.Fatalf("it holds %d", total)
		}
	}
}
