package replicasim

import (
	"strings"
	"testing"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/stored"
)

// served returns a group of three that has confirmed a command, and whose replicas have all seen the marks.
func served(t *testing.T, options Options) *fixture {
	t.Helper()
	options.Nodes = 3
	f := newFixture(options, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	f.Run(2 * time.Second)
	return f
}

// moment returns a function that puts the store and every replica back, by their images or their disks.
func (f *fixture) moment(t *testing.T, running bool) (goBack func()) {
	t.Helper()
	var images []Image
	for _, id := range f.all() {
		images = append(images, f.image(t, id))
	}
	disks, store := f.backUpAll(), f.store.contents()
	return func() {
		if f.store.objects = store; !running {
			f.rollBack(disks)
			return
		}
		for _, image := range images {
			f.ResumeImage(image)
		}
	}
}

func (f *fixture) doubt(t *testing.T) replica.Doubt {
	t.Helper()
	f.timeToConfirm(t)
	return f.replicas[f.Leader()].doubt
}

func (f *fixture) prove(t *testing.T, doubt replica.Doubt) {
	t.Helper()
	if !f.RunUntil(10*time.Second, func() bool { return f.Prove(doubt) }) {
		t.Fatal("the doubt was not settled", f.Err(), f.Describe())
	}
}

func TestAWitnessStopsReplicasThatWentBackWithTheStore(t *testing.T) {
	for seed := range uint64(20) {
		f := served(t, Options{Seed: seed, Witness: true})
		goBack := f.moment(t, seed%2 == 0)
		f.timeToConfirm(t) // as little as one command is lost
		goBack()
		answers := f.poll(5 * time.Millisecond)
		f.mustHalt(t, core.RolledBack)
		if why := f.Status(1).Waiting; *answers != 0 || !strings.Contains(why, "the witness shows") {
			t.Errorf("seed %d: %d reads were answered, and it says: %s", seed, *answers, why)
		}
	}
}

func TestTheSameRollbackLosesEntriesIfTheWitnessIsUnheeded(t *testing.T) {
	f := served(t, Options{Seed: 1, Witness: true, Bug: UnheededWitness})
	goBack := f.moment(t, false)
	f.timeToConfirm(t)
	goBack()
	f.load(5 * time.Millisecond)
	if f.Run(10 * time.Second); f.Err() == nil {
		t.Error("the loss went unnoticed")
	}
}

func TestNothingIsAnsweredWhileTheWitnessIsDown(t *testing.T) {
	f := served(t, Options{Seed: 1, Witness: true})
	for _, id := range f.all() {
		f.CutFromWitness(id)
	}
	answers := f.poll(5 * time.Millisecond)
	if f.mustHalt(t, core.WitnessDown); *answers != 0 {
		t.Errorf("%d reads were answered", *answers)
	}
	f.Heal()
	if took := f.timeToConfirm(t); took > time.Second || f.doubt(t) != (replica.Doubt{}) {
		t.Errorf("the group served again after %v, with the doubt %v", took, f.doubt(t))
	}
}

func TestTheLeadGoesToANodeThatReachesTheWitness(t *testing.T) {
	f := served(t, Options{Seed: 1, Witness: true})
	f.CutFromWitness(f.Leader())
	if took := f.timeToConfirm(t); took > 2500*time.Millisecond {
		t.Errorf("the others took over after %v", took)
	}
}

func TestAWitnessProvesAGroupWhoseHeadIsLostOrOld(t *testing.T) {
	f := served(t, Options{Seed: 1, Witness: true})
	old := f.store.contents()
	f.Kill(f.others(f.Leader())[0])
	for _, harm := range []func(){func() { f.store.lose("marks/") }, func() { f.store.objects = old }} {
		f.timeToConfirm(t)
		harm()
		if doubt := f.doubt(t); doubt != (replica.Doubt{}) || !f.Status(f.Leader()).Witnessed {
			t.Errorf("%+v", f.Status(f.Leader()))
		}
	}
	f.mustSettle(t)
}

func TestAnEmptyWitnessLeavesADoubtThatOnlyAProofEnds(t *testing.T) {
	for seed := range uint64(10) {
		f := served(t, Options{Seed: seed, Witness: true})
		before := f.store.contents()
		f.witness.lose("")
		first := f.doubt(t)
		f.mustSettle(t)
		f.Run(2 * time.Second)
		for i, upset := range []func(){
			func() { f.Kill(f.Leader()) },
			func() { f.rollBack(f.backUpAll()) },
		} {
			upset()
			if doubt := f.doubt(t); first.Why != replica.WitnessEmpty || doubt != first {
				t.Fatalf("seed %d: the doubt %+v was %+v after upset %d", seed, first, doubt, i)
			}
			f.mustSettle(t)
		}

		f.store.objects = before
		f.witness.lose("")
		second := f.doubt(t)
		if f.RunUntil(time.Second, func() bool { return f.Prove(first) }) {
			t.Fatalf("seed %d: a proof of %+v settled %+v", seed, first, second)
		}
		f.prove(t, second)
		for range 3 {
			f.Kill(f.Leader())
			if doubt := f.doubt(t); doubt != (replica.Doubt{}) {
				t.Fatalf("seed %d: %+v stands after its proof", seed, doubt)
			}
			f.mustSettle(t)
		}
	}
}

func TestADoubtOutlastsAStoreThatGoesBackToBeforeIt(t *testing.T) {
	f := served(t, Options{Seed: 1, Witness: true})
	f.setting = stored.Setting{Number: 1, Forced: true}
	if doubt := f.doubt(t); doubt.Why != replica.WitnessForced {
		t.Fatalf("the doubt is %+v", doubt)
	}
	f.mustSettle(t)
	f.Run(2 * time.Second)
	head := logOf(0).Head(f.store)
	cell, _ := head.Load(never)
	cell.Raised = replica.Doubt{}
	if _, err := head.Swap(never, cell.Version, cell.Mark, cell.Tail); err != nil {
		t.Fatal(err)
	}
	f.rollBack(f.backUpAll())
	if doubt := f.doubt(t); doubt.Why != replica.WitnessForced {
		t.Errorf("the doubt is %+v", doubt)
	}
}

func TestANewGroupIsProvenEvenUnderAForcedWitness(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.setting = stored.Setting{Number: 7, HasStore: true, Forced: true}
	if doubt := f.doubt(t); doubt != (replica.Doubt{}) || f.Status(f.Leader()).Witness != 7 {
		t.Errorf("%+v", f.Status(f.Leader()))
	}
}

func TestTheHeadDoesNotWaitForTheWitness(t *testing.T) {
	f := served(t, Options{Seed: 1, Witness: true})
	f.Conditions.Store = 60 * time.Millisecond
	before := f.witness.writes
	f.load(time.Millisecond)
	// In turn, the two would take 60 ms on average.
	if f.Run(10 * time.Second); f.confirmed < 9000 || f.witness.writes-before < 220 {
		t.Errorf("%d commands took %d writes", f.confirmed, f.witness.writes-before)
	}
}
