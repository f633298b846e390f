package replicasim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/long"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/stored"
)

// loseTail takes the entries out of a group's head, and leaves its mark.
func (b *bucket) loseTail(group replica.GroupID) {
	head := logOf(group).Head(b)
	cell := must.Get(head.Load(never))
	must.Get(head.Swap(never, cell.Version, cell.Mark, stored.Run{}))
}

func (f *fixture) wipeAll() {
	for _, id := range f.all() {
		f.Wipe(id)
	}
	for _, id := range f.all() {
		f.Start(id)
	}
}

func eachStore(t *testing.T, test func(*testing.T, Options)) {
	for _, options := range []Options{{}, {Witness: true}, {Folder: true}, {Folder: true, Witness: true}} {
		t.Run(fmt.Sprintf("folder %v, witness %v", options.Folder, options.Witness), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				options.Seed = seed
				test(t, options)
			}
		})
	}
}

func runDisasters(options Options, voters int) (*fixture, error) {
	allowed := replica.CaughtUp | replica.MarkHealed
	if options.Witness {
		allowed = 0
	}
	f, _ := runFaults(options, voters, func(f *fixture) { f.Disasters(40 * time.Second) }, allowed)
	if f.Run(3 * limits.ScrubEvery); !f.storeHas(0, f.lastCommitted()) {
		f.Failf("the store is not healed: %q", f.store.keys(""))
	}
	return f, f.Err()
}

func TestNoConfirmedCommandIsLostThoughEitherWholeCopyIs(t *testing.T) {
	long.Test(t)
	for _, shape := range []struct{ voters, nodes int }{{3, 3}, {5, 5}, {3, 5}} {
		t.Run(fmt.Sprintf("%d of %d", shape.voters, shape.nodes), func(t *testing.T) {
			t.Parallel()
			var doubts replica.Cause
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				f, err := runDisasters(Options{Seed: seed, Nodes: shape.nodes, Witness: seed%2 == 0, Folder: seed%3 == 0}, shape.voters)
				if doubts |= f.doubts; err != nil {
					t.Error(err)
				}
			}
			if *seeds >= defaultSeeds && doubts != replica.CaughtUp|replica.MarkHealed {
				t.Errorf("the only doubts were that %v", doubts)
			}
		})
	}
}

func TestDisastersExposePlantedBugs(t *testing.T) {
	for name, bug := range map[string]Bug{"a head that drops what no segment has": UnstoredSegments, "a collection that takes too much": GreedyCollection} {
		caught := false
		for seed := uint64(1); seed <= defaultSeeds && !caught; seed++ {
			_, err := runDisasters(Options{Seed: seed, Nodes: 3, Bug: bug}, 3)
			if caught = err != nil; caught {
				t.Logf("%s: %.200v", name, err)
			}
		}
		if !caught {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestAGroupOutlastsTheLossOfEveryDiskFromItsFirstCommand(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		options.Nodes = 3
		f := newFixture(options, 3)
		f.timeToConfirm(t)
		stop := f.load(10 * time.Millisecond)
		for _, busyFor := range []time.Duration{0, time.Second, 8 * time.Second} {
			f.Run(busyFor)
			f.wipeAll()
			if took := f.timeToConfirm(t); took > 2500*time.Millisecond || f.doubt(t).Why != unlessWitnessed(f, replica.CaughtUp) {
				t.Errorf("seed %d took %v, and has the doubt %+v", options.Seed, took, f.doubt(t))
			}
			f.prove(t, f.doubt(t))
		}
		stop()
		f.mustSettle(t)
	})
}

func TestEmptyDisksWaitForEveryVoterBeforeTheyTrustTheStore(t *testing.T) {
	f := served(t, Options{Seed: 1})
	f.wipeAll()
	f.Kill(3)
	f.mustHalt(t, core.BehindMark)
	f.Start(3)
	f.timeToConfirm(t)
}

func TestOneEmptyDiskLeavesNoDoubt(t *testing.T) {
	f := served(t, Options{Seed: 1})
	for _, id := range f.all() {
		f.Kill(id)
	}
	f.Wipe(1)
	f.Start(1)
	f.Run(10 * time.Second)
	f.mustSettle(t)
	for _, id := range f.all() {
		if !f.RunUntil(10*time.Second, func() bool { return f.TransferLeadership(id) }) || f.doubt(t) != (replica.Doubt{}) {
			t.Fatalf("node %d does not lead, or has the doubt %+v", id, f.doubt(t))
		}
	}
}

// emptyDisksOnAnOldStore look just like a sound recovery.
func emptyDisksOnAnOldStore(t *testing.T, options Options) *fixture {
	f := served(t, options)
	old, history, highest := f.store.contents(), len(f.history), f.highest
	f.timeToConfirm(t)
	f.wipeAll()
	f.store.objects = old
	if !options.Witness {
		f.history, f.highest = f.history[:history], highest
	}
	return f
}

func TestEmptyDisksOnAnOldStoreAreStoppedByAWitnessOrLeadOnlyUnderADoubt(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		if f := emptyDisksOnAnOldStore(t, options); options.Witness {
			f.mustHalt(t, core.RolledBack)
		} else if !f.leadsOnlyInDoubt(t, replica.CaughtUp) {
			t.Errorf("seed %d: an answer came with no doubt", options.Seed)
		}
	})
	if emptyDisksOnAnOldStore(t, Options{Seed: 1, Bug: UnkeptDoubts}).leadsOnlyInDoubt(t, replica.CaughtUp) {
		t.Error("doubts that are not kept went unnoticed")
	}
}

func TestTheScrubberMendsAnyOnePieceThatIsLostOrCutShort(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		f := served(t, options)
		stop := f.load(20 * time.Millisecond)
		f.Run(2 * time.Second)
		stop()
		f.mustSettle(t)
		for round := range 6 {
			f.timeToConfirm(t)
			f.Run(7 * time.Second)
			keys := f.store.keys("logs/")
			if key := keys[f.Rand.IntN(len(keys))]; round%2 == 0 {
				f.store.lose(key)
			} else {
				f.store.write(key, f.store.objects[key].data[:20])
			}
			f.Run(limits.ScrubEvery + time.Second)
			if chain := f.Status(f.Leader()).Chain; !f.storeHas(0, f.lastCommitted()) || chain != (replica.ChainStatus{Checked: true}) {
				t.Fatalf("seed %d: %+v, and the store has %q", options.Seed, chain, f.store.keys("logs/"))
			}
		}
	})
}

func TestAnIdleGroupIsLeftWithOneSnapshotAndAnEmptyHead(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		f := served(t, options)
		stop := f.load(20 * time.Millisecond)
		f.Chaos(5 * time.Second)
		stop()
		f.mustSettle(t)
		f.Run(time.Minute + 4*limits.Settle)
		keys, head := f.store.keys("logs/"), must.Get(logOf(0).Head(f.store).Load(never))
		if len(keys) != 1 || len(head.Tail.Entries) != 0 || !f.storeHas(0, f.lastCommitted()) {
			t.Errorf("seed %d: the head has %d entries, and the store %q", options.Seed, len(head.Tail.Entries), keys)
		}
	})
}

// The store loses the writes of its last seconds, and keeps their deletions. What is left must lead to the head that is left.
func TestCollectionOutlastsAStoreThatLosesItsLastWrites(t *testing.T) {
	for _, bug := range []Bug{NoBug, HastyCollection} {
		f := served(t, Options{Seed: 1, Bug: bug})
		f.load(5 * time.Millisecond)
		broken := 0
		for range 10 {
			synced := f.store.contents()
			f.Run(limits.Settle - time.Second)
			present := f.store.objects
			maps.DeleteFunc(synced, func(key string, _ object) bool { return present[key].version == "" })
			if f.store.objects = synced; !f.storeHas(0, 0) {
				broken++
			}
			f.store.objects = present
		}
		if (broken == 0) != (bug == NoBug) {
			t.Errorf("with bug %d, %d cuts of 10 would have left no chain", bug, broken)
		}
	}
}

// refuse is for a bucket whose policy lacks a right to the logs.
func (f *fixture) refuse(puts, deletions bool) {
	f.Conditions.RefusesLogWrites, f.Conditions.RefusesLogDeletions = puts, deletions
}

func TestALeaderSaysWhenItsChainHasAHoleOrIsNotCollected(t *testing.T) {
	f := served(t, Options{Seed: 1})
	f.load(time.Second)
	chain := func() replica.ChainStatus { return f.Status(f.Leader()).Chain }
	f.refuse(true, false)
	f.store.lose("logs/")
	if f.Run(3 * time.Second); !strings.Contains(chain().Hole, errStore.Error()) {
		t.Errorf("with a hole: %+v", chain())
	}
	f.refuse(false, true)
	if f.Run(time.Minute + 4*limits.Settle); chain().Hole != "" || !strings.Contains(chain().Overdue, "deleting") {
		t.Errorf("with no deletions: %+v", chain())
	}
	f.refuse(false, false)
	if f.Run(3 * time.Second); chain() != (replica.ChainStatus{Checked: true}) {
		t.Errorf("with every right: %+v", chain())
	}
}

// A leader that is resumed with the store writes another entry to the head before the witness stops it.
func TestNoReplicaCatchesUpWithAHeadThatTheWitnessContradicts(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		options.Witness = true
		f := served(t, options)
		goBack := f.moment(t, true)
		f.send(f.Leader())
		f.Run(time.Second)
		good := f.backUpAll()
		goBack()
		f.send(f.Leader())
		f.Run(time.Second)
		f.wipeAll()
		f.mustHalt(t, core.RolledBack)
		f.store.lose("marks/")
		f.rollBack(good)
		f.timeToConfirm(t)
		f.mustSettle(t)
	})
}

func TestReportsThatArriveLateDoNotShowThatEveryLedgerIsBehind(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.mustSettle(t)
	leader := f.Leader()
	late := f.others(leader)[0]
	f.Conditions.Belated = late
	f.Run(10 * time.Second)
	before := f.Status(late).LastIndex
	f.send(leader)
	if f.Run(15 * time.Second); f.confirmed != 1 {
		t.Fatalf("%d commands were confirmed", f.confirmed)
	}
	if f.Status(late).LastIndex != before {
		t.Error("it caught up from the store, and so would have the cluster wait for its operator")
	}
	f.Conditions.Belated = 0
	f.mustSettle(t)
}
