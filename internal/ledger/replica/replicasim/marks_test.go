package replicasim

import (
	"strings"
	"testing"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
)

func (f *fixture) all() []replica.NodeID { return f.others(0) }

func (f *fixture) backUpAll() (backups []Backup) {
	for _, id := range f.all() {
		backups = append(backups, f.Backup(id, 0))
	}
	f.Run(0)
	return backups
}

func (f *fixture) rollBack(backups []Backup) {
	for _, b := range backups {
		f.Rollback(b)
	}
	for _, b := range backups {
		f.Start(b.node)
	}
}

func (f *fixture) image(t *testing.T, id replica.NodeID) (image Image) {
	t.Helper()
	f.TakeImage(id, func(taken Image) { image = taken })
	if !f.RunUntil(time.Second, func() bool { return image.node != 0 }) {
		t.Fatal("no image was taken", f.Err())
	}
	return image
}

// mustHalt offers commands for a while, and demands that none takes effect and that every running node says why.
func (f *fixture) mustHalt(t *testing.T, halt core.Halt) {
	t.Helper()
	confirmed, applied := f.confirmed, len(f.applied)
	defer f.load(5 * time.Millisecond)()
	f.Run(10 * time.Second)
	for _, id := range f.all() {
		if f.Up(id) && f.Status(id).Halt != halt || f.confirmed != confirmed || len(f.applied) != applied || f.Err() != nil {
			t.Fatalf("seed %d: want %q; %d more were applied: %v\n%s", f.options.Seed, halt, len(f.applied)-applied, f.Err(), f.Describe())
		}
	}
}

func TestReplicasThatAreAllRolledBackServeNothingUntilOneGoodDiskIsBackIfTheStoreHasLostItsLogs(t *testing.T) {
	rollAllBack(t, func(f *fixture, good []Backup) {
		f.store.lose("logs/")
		f.store.loseTail(0)
		f.mustHalt(t, core.RolledBack)
		f.rollBack(good[:1])
		if doubt := f.doubt(t); doubt != (replica.Doubt{}) {
			t.Errorf("seed %d: a good disk leaves the doubt %+v", f.options.Seed, doubt)
		}
	})
}

func TestReplicasThatAreAllRolledBackCatchUpFromTheStore(t *testing.T) {
	rollAllBack(t, func(f *fixture, _ []Backup) {
		if took := f.timeToConfirm(t); took > 5*time.Second || f.doubt(t).Why != replica.CaughtUp {
			t.Errorf("seed %d took %v, and has the doubt %+v", f.options.Seed, took, f.doubt(t))
		}
	})
}

// rollAllBack passes the disks that had everything to what follows.
func rollAllBack(t *testing.T, then func(f *fixture, good []Backup)) {
	for seed := range uint64(60) {
		size := 3 + 2*int(seed%2)
		f := newFixture(Options{Seed: seed, Nodes: size}, size)
		stop := f.load(5 * time.Millisecond)
		// Each node goes back to a moment of its own, by its disk or by an image.
		var goBack []func()
		for _, id := range f.all() {
			if f.Run(f.upTo(f.upTo(time.Second))); seed%3 == 0 || seed%3 == 1 && f.chance(0.5) {
				image := f.image(t, id)
				goBack = append(goBack, func() { f.ResumeImage(image) })
			} else {
				backup := f.Backup(id, 0)
				goBack = append(goBack, func() { f.rollBack([]Backup{backup}) })
			}
		}
		stop()
		f.mustSettle(t)
		f.timeToConfirm(t) // as little as one command is lost
		f.mustSettle(t)
		good := f.backUpAll()
		for _, back := range goBack {
			back()
		}
		then(f, good)
		f.mustSettle(t)
	}
}

// The resumed leader writes new commands over the positions of confirmed ones, and its log grows past the mark.
func TestALeaderResumedWithinItsTermConfirmsNothingTwice(t *testing.T) {
	for seed := range uint64(60) {
		f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
		f.timeToConfirm(t)
		f.mustSettle(t)
		leader := f.Leader()
		images := []Image{f.image(t, leader)}
		if seed%2 == 0 { // with a follower, it has a quorum for its second history
			images = append(images, f.image(t, f.others(leader)[0]))
		}
		for range 1 + seed%5 {
			f.send(leader)
		}
		f.Run(time.Millisecond + f.upTo(f.upTo(20*time.Millisecond))) // the third has the commands, marked or not
		for _, image := range images {
			f.ResumeImage(image)
		}
		for range 10 {
			f.send(leader)
		}
		f.Run(time.Second)
		f.timeToConfirm(t)
		f.mustSettle(t)
	}
}

func TestAMajorityThatReachesTheMarkRestartsWithoutTheRest(t *testing.T) {
	for seed := range uint64(40) {
		size := 3 + 2*int(seed%2)
		f := newFixture(Options{Seed: seed, Nodes: size}, size)
		f.load(3 * time.Millisecond)
		f.Run(time.Second + f.upTo(time.Second))
		for _, id := range f.all() {
			f.LosePower(id)
		}
		for _, i := range f.Rand.Perm(size)[:size/2+1] {
			f.Start(replica.NodeID(i + 1))
		}
		if took := f.timeToConfirm(t); took > 2*time.Second || f.Err() != nil {
			t.Errorf("seed %d took %v: %v", seed, took, f.Err())
		}
	}
}

func TestEmptyDisksAreRefilledOnlyFromALogThatReachesTheMark(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	survivor := f.Leader()
	old := f.Backup(survivor, 0)
	wipeOthers := func() {
		for _, id := range f.others(survivor) {
			f.Wipe(id)
			f.Start(id)
		}
	}
	wipeOthers()
	f.Run(2 * time.Second)
	f.timeToConfirm(t)
	f.mustSettle(t)

	wipeOthers()
	f.rollBack([]Backup{old})
	f.store.lose("logs/")
	f.store.loseTail(0)
	for range 2 { // a restart must not make an emptied disk look sound
		f.mustHalt(t, core.RolledBack)
		f.rollBack(f.backUpAll())
	}
}

// Before its first entry a mark says nothing of what the logs confirmed under a release without marks.
func TestUntilTheMarkHasAnEntryEveryVoterIsNeeded(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.Kill(3)
	if f.Run(time.Minute); f.Leader() != 0 || !strings.Contains(f.Status(1).Waiting, Member(3).Addr) {
		t.Fatal(f.Describe())
	}
	f.Wipe(2)
	f.Wipe(3)
	for range 2 { // a restart must not make an emptied disk look sound
		for _, id := range f.others(1) {
			f.Kill(id)
			f.Start(id)
		}
		if f.Run(time.Minute); f.Leader() != 0 || !strings.Contains(f.Status(2).Waiting, "a majority has lost data") {
			t.Fatal(f.Describe())
		}
	}
}

func TestAMissingMarkDoesNotPassForANewGroup(t *testing.T) {
	f := served(t, Options{Seed: 1})
	kept, away := f.store.contents(), f.others(f.Leader())[0]
	f.store.lose("") // with its receipt, so that only the disks know
	f.Kill(away)
	f.mustHalt(t, core.MarkLost)
	for _, id := range f.others(away) {
		f.Kill(id)
		f.Start(id)
	}
	f.mustHalt(t, core.MarkLost)
	f.store.objects = kept
	if doubt := f.doubt(t); doubt != (replica.Doubt{}) {
		t.Errorf("the mark is back, and leaves the doubt %+v", doubt)
	}
	f.mustSettle(t)
}

func TestAStoreThatAloneGoesBackLosesNothing(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	stop := f.load(5 * time.Millisecond)
	f.Run(time.Second)
	old := f.store.contents()
	f.Run(5 * time.Second)
	f.store.objects = old
	f.timeToConfirm(t)
	stop()
	f.mustSettle(t)
}

func TestTheLeadGoesToANodeThatReachesTheStore(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.CutFromStore(f.Leader())
	if took := f.timeToConfirm(t); took > 2500*time.Millisecond {
		t.Errorf("the others took over after %v", took)
	}
	f.Run(time.Second)
	for _, id := range f.all() {
		f.CutFromStore(id)
	}
	f.mustHalt(t, core.StoreDown)
	f.Heal()
	if took := f.timeToConfirm(t); took > time.Second {
		t.Errorf("the group served again after %v", took)
	}
}

func TestALeaderKeepsTheLeadWhileEveryNodesStoreIsAsSlow(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
		f.timeToConfirm(t)
		leader := f.Leader()
		f.Conditions.Store = 8 * time.Second
		for range 300 {
			if f.Run(100 * time.Millisecond); f.Leader() != leader {
				t.Fatalf("seed %d: node %d gave up the lead", seed, leader)
			}
		}
	}
}

func TestAnElectionFinishesOnAVerySlowStore(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
		f.Conditions.Store = 2500 * time.Millisecond
		if took := f.timeToConfirm(t); took > 15*time.Second {
			t.Errorf("seed %d took %v", seed, took)
		}
	}
}

func TestOneWriteOfTheMarkCoversManyCommands(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.Conditions.Store = 60 * time.Millisecond
	f.load(time.Millisecond)
	if f.Run(10 * time.Second); f.confirmed < 9000 || f.store.swaps > 400 {
		t.Errorf("%d commands took %d writes", f.confirmed, f.store.swaps)
	}
}

// Random faults found this: the resumed leader took acknowledgements of what it had forgotten for those of what it
// wrote instead, and marked entries that no other disk had.
func TestAResumedLeaderMarksOnlyWhatAQuorumHolds(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	leader := f.Leader()
	image := f.image(t, leader)
	f.Conditions.Latency = 20 * time.Millisecond
	f.send(leader)
	f.Run(30 * time.Millisecond) // the acknowledgements are on their way
	f.ResumeImage(image)
	f.send(leader)
	f.Run(15 * time.Millisecond)
	f.Wipe(leader)
	f.mustSettle(t)
}
