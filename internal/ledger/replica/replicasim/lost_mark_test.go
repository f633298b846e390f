package replicasim

import (
	"testing"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
)

func TestAGroupWhoseLogsAreAllSoundOutlastsTheLossOfItsMark(t *testing.T) {
	for _, lost := range []string{"marks/", ""} {
		for _, witness := range []bool{false, true} {
			f := served(t, Options{Seed: 1, Witness: witness})
			f.store.lose(lost)
			took := f.timeToConfirm(t)
			if want := unlessWitnessed(f, replica.MarkHealed); took > 2*time.Second || f.doubt(t).Why != want || !f.storeHas(0, f.lastCommitted()) {
				t.Errorf("without %q it took %v, and has the doubt %+v; the store has %q", lost, took, f.doubt(t), f.store.keys(""))
			}
			f.mustSettle(t)
		}
	}
}

func unlessWitnessed(f *fixture, cause replica.Cause) replica.Cause {
	if f.setting.HasStore {
		return 0
	}
	return cause
}

// goBackAndLoseTheMark leaves the replicas just as those above.
func goBackAndLoseTheMark(t *testing.T, options Options) *fixture {
	f := served(t, options)
	goBack, history, highest := f.moment(t, true), len(f.history), f.highest
	f.timeToConfirm(t)
	goBack()
	f.store.lose("marks/")
	if !options.Witness { // Nothing can know of what was lost, so the check of histories must forget it too.
		f.history, f.highest = f.history[:history], highest
	}
	return f
}

func TestAGroupThatHasGoneBackStaysStoppedIfItsMarkIsLost(t *testing.T) {
	goBackAndLoseTheMark(t, Options{Seed: 1, Witness: true}).mustHalt(t, core.RolledBack)
}

func TestWithNoWitnessThatGroupLeadsOnlyUnderADoubt(t *testing.T) {
	for _, bug := range []Bug{NoBug, UnkeptDoubts} {
		f := goBackAndLoseTheMark(t, Options{Seed: 1, Bug: bug})
		if unproven := f.leadsOnlyInDoubt(t, replica.MarkHealed); unproven != (bug == NoBug) {
			t.Errorf("with bug %d, every answer came under a doubt: %v", bug, unproven)
		}
	}
}

// leadsOnlyInDoubt reports whether every command and read that is answered, through an election and a restart, comes with that cause.
func (f *fixture) leadsOnlyInDoubt(t *testing.T, cause replica.Cause) bool {
	t.Helper()
	answered, sure := 0, 0
	defer f.Every(5*time.Millisecond, func() {
		for _, id := range f.all() {
			count := func(err error) {
				if err != nil {
					return
				}
				if answered++; f.replicas[id].doubt.Why&cause == 0 {
					sure++
				}
			}
			f.Read(id, count)
			f.Propose(id, []byte("probe"), func(_ replica.Applied[uint64], err error) { count(err) })
		}
	})()
	for _, upset := range []func(){func() {}, func() { f.Kill(f.Leader()) }, func() { f.rollBack(f.backUpAll()) }} {
		upset()
		before := answered
		if f.Run(5 * time.Second); answered == before || f.Err() != nil {
			t.Fatalf("nothing was answered: %v\n%s", f.Err(), f.Describe())
		}
	}
	return sure == 0
}

func TestOnlyTheBestOfAllVotersLogsHealsAMark(t *testing.T) {
	for seed := range uint64(20) {
		f := served(t, Options{Seed: seed})
		best := f.others(f.Leader())[seed%2]
		var images []Image
		for _, id := range f.others(best) {
			images = append(images, f.image(t, id))
		}
		f.timeToConfirm(t)
		f.mustSettle(t)
		f.Kill(best)
		for _, image := range images {
			f.ResumeImage(image)
		}
		f.store.lose("marks/")
		if f.Run(10 * time.Second); f.Leader() != 0 || f.Status(f.others(best)[0]).Halt != core.MarkLost {
			t.Fatal(f.Describe())
		}
		f.Start(best)
		f.timeToConfirm(t)
		f.mustSettle(t)
	}
}

func TestOldOrEmptyDisksHealALostMarkOnlyAfterTakingAllThatTheStoreStillHas(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		f := served(t, options)
		old := f.backUpAll()
		for _, harmDisks := range []func(){func() { f.rollBack(old) }, f.wipeAll} {
			f.timeToConfirm(t)
			f.Run(10 * time.Second) // The head's last entries spill.
			harmDisks()
			f.store.lose("marks/")
			doubt := f.doubt(t)
			if doubt.Why != unlessWitnessed(f, replica.CaughtUp|replica.MarkHealed) {
				t.Errorf("seed %d has the doubt %+v", options.Seed, doubt)
			}
			f.prove(t, doubt)
			f.mustSettle(t)
		}
	})
}

func TestOneDiskIsEnoughToHealAnEmptyStore(t *testing.T) {
	eachStore(t, func(t *testing.T, options Options) {
		f := served(t, options)
		for _, id := range f.others(f.Leader()) {
			f.Wipe(id)
			f.Start(id)
		}
		f.store.lose("")
		if doubt := f.doubt(t); doubt.Why != unlessWitnessed(f, replica.MarkHealed) {
			t.Errorf("seed %d has the doubt %+v", options.Seed, doubt)
		}
		f.mustSettle(t)
	})
}
