package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/ledger/muster"
	"capline/internal/worker/agent"
)

// forgetWitness takes a cluster back to before its first witness.
// Each restart then raises the terms, so that its logs seem later than the witness's marks.
func (w *world) forgetWitness() (_ past, startMachines func()) {
	w.open()
	p := w.notePast()
	w.choose(firstWitness)
	w.runOn(p)
	servers, machines := w.returnTo(p)
	servers()
	for range 6 {
		time.Sleep(10 * time.Second)
		killAll(w.ledgers)()
	}
	time.Sleep(10 * time.Second)
	return p, machines
}

func TestAForgottenWitnessShowsTheRollbackHoweverManyElectionsHaveCome(t *testing.T) {
	play(t, 3, func(w *world) {
		w.forgetWitness()
		for range 2 {
			if err := w.changeWitness(w.ledgers[0], firstWitness); client.CodeOf(err) != client.RolledBack {
				w.failf("naming it again gives %v", err)
			}
		}
	})
}

// expectRolledBack demands that calls fail and that no key leaves, though machines ask, and also after a restart.
func (w *world) expectRolledBack(p past, startMachines func()) {
	keys := p.fleet.keys()
	startMachines()
	for _, wait := range []time.Duration{muster.Patience + 15*time.Second, 0} {
		if _, err := w.customer.Jobs(w.ctx); client.CodeOf(err) != client.RolledBack {
			w.failf("a call gives %v", err)
		}
		time.Sleep(wait)
		killAll(w.servers())()
	}
	if p.fleet.keys() != keys {
		w.failf("%d keys have left", p.fleet.keys()-keys)
	}
}

func (w *world) expectWitnessRefused(location string) {
	if err := w.changeWitness(w.ledgers[0], location); client.CodeOf(err) != client.RolledBack {
		w.failf("naming it again gives %v", err)
	}
}

func TestAForgottenWitnessThatShowsARollbackStopsTheCluster(t *testing.T) {
	t.Parallel()
	for name, between := range map[string][]string{"at once": nil, "after other choices": {secondWitness, noWitness}} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				p, machines := w.forgetWitness()
				for _, location := range between {
					w.choose(location)
				}
				before := w.copyWitness(firstWitness)
				w.expectWitnessRefused(firstWitness)
				w.expectRolledBack(p, machines)
				after := w.copyWitness(firstWitness)
				for key, mark := range before {
					if strings.Contains(key, "/witness-") && !bytes.Equal(after[key], mark) {
						w.failf("the witness has lost its mark %s, which the latest disks need", key)
					}
				}
			})
		})
	}
}

func TestAForgottenWitnessStopsADirectoryThatHadNoLeaderWhenItWasNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		p, machines := w.forgetWitness()
		back := killAll(w.ledgers[1:])
		w.expectWitnessRefused(firstWitness)
		back()
		time.Sleep(10 * time.Second)
		w.expectRolledBack(p, machines)
	})
}

// dropUnread starts the servers on the past while their witness is down, and has the operator drop that and vouch.
// The logs then go past all that the witness has, in terms.
func (w *world) dropUnread(p past) (mend, machines func()) {
	servers, machines := w.returnTo(p)
	mend = w.takeDown(w.witnessAt(firstWitness))
	servers()
	w.choose(noWitness)
	w.demand(w.operator.Vouch(w.ctx), "vouching")
	for range 6 {
		killAll(w.ledgers)()
		time.Sleep(5 * time.Second)
	}
	return mend, machines
}

func TestAWitnessThatWasDroppedUnreadStopsTheClusterIfItShowsARollback(t *testing.T) {
	t.Parallel()
	for name, reveal := range map[string]func(w *world, mend func()){
		"named again after another": func(w *world, mend func()) {
			w.choose(secondWitness)
			mend()
			w.expectWitnessRefused(firstWitness)
		},
		"merely back": func(_ *world, mend func()) {
			mend()
			time.Sleep(2 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWitnessed(t, func(w *world) {
				p := w.notePast()
				w.runOn(p)
				mend, machines := w.dropUnread(p)
				reveal(w, mend)
				w.expectRolledBack(p, machines)
			})
		})
	}
}

func TestAWitnessThatWasDroppedUnreadCanBeNamedAgainIfNothingWasLost(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 6)
		_, j := w.imageBeforeAJob(fleet)
		fleet.order((*agent.Agent).Resume)
		for range 2 {
			mend := w.takeDown(w.witnessAt(firstWitness))
			w.choose(noWitness)
			w.demand(w.operator.Vouch(w.ctx), "vouching")
			w.awaitEnd(j)
			mend()
			w.choose(firstWitness)
			w.awaitEnd(w.finish(w.customer))
			w.awaitWhole()
		}
	})
}

// It may have the true history, which would be refused once it was released.
func TestAWitnessThatWasDroppedUnreadIsReleasedOnlyOnTheOperatorsWord(t *testing.T) {
	playWitnessed(t, func(w *world) {
		unreleased := func() int { return len(w.health().Nodes[0].Witness.Unreleased) }
		mend := w.takeDown(w.witnessAt(firstWitness))
		w.choose(noWitness)
		mend()
		time.Sleep(3 * time.Minute)
		if unreleased() != 1 {
			w.failf("it was released while the history was in doubt")
		}
		w.demand(w.operator.Vouch(w.ctx), "vouching")
		time.Sleep(time.Minute)
		if unreleased() != 0 {
			w.failf("it is never released")
		}
	})
}
