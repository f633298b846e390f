package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

const secondWitness, noWitness = "s3://second-witness", ""

func playWitnessed(t *testing.T, script func(*world)) {
	play(t, 3, func(w *world) {
		time.AfterFunc(15*time.Minute, func() { w.failf("the scene does not end") })
		w.plan.witnessed = true
		w.open()
		script(w)
	})
}

// choose changes the witness, and gives the logs time to take that up.
func (w *world) choose(location string) {
	w.demand(w.changeWitness(w.ledgers[0], location), "changing the witness")
	time.Sleep(5 * time.Second)
}

// expectRefusal demands that calls fail with a code, and that no key leaves.
func (w *world) expectRefusal(p past, code api.Code) {
	keys := p.fleet.keys()
	inTurn(w.returnTo(p))()
	time.Sleep(2 * muster.Patience)
	if _, err := w.customer.Jobs(w.ctx); client.CodeOf(err) != code || p.fleet.keys() != keys {
		w.failf("%d keys have left since the rollback, and a call gives %v", p.fleet.keys()-keys, err)
	}
}

// expectHeldUntilVouched demands that a job, old or new, is dealt only on the operator's word, across elections and restarts.
func (w *world) expectHeldUntilVouched(fleet keepers, j *client.Job, cause string) {
	keys := fleet.keys()
	fresh := must.Get(w.submit(w.ctx, w.customer))
	fleet.order((*agent.Agent).Resume)
	for _, restarted := range [][]*program{w.ledgers[:1], w.servers(), nil} {
		time.Sleep(muster.Patience + 15*time.Second)
		w.expectProblem(cause)
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); fleet.keys() != keys || !w.asksToVouch() || !strings.Contains(status.Reason, "cluster status") {
			w.failf("%d keys have left with no word from the operator, and the job says %q", fleet.keys()-keys, status.Reason)
		}
		killAll(restarted)()
	}
	w.demand(w.operator.Vouch(w.ctx), "vouching")
	w.awaitEnd(j)
	w.awaitEnd(fresh)
	w.awaitWhole()
}

// expectNoMuster demands that a cold start waits for nobody, though most owners are away.
func (w *world) expectNoMuster(present keepers) {
	w.addKeepers("absent", 9).kill()
	for _, servers := range [][]*program{w.ledgers, w.placers, w.servers()} {
		if took := w.timeToWork(present, func() { killAll(servers)() }); took > 5*time.Second {
			w.failf("after a restart of %s, jobs took %v", namesOf(servers), took)
		}
	}
	w.awaitWhole()
}

func TestWithAWitnessAColdStartWaitsForNoVolunteer(t *testing.T) {
	playWitnessed(t, func(w *world) {
		first := w.addKeepers("first", 2)
		upload := w.finish(w.customer)
		first.kill()
		w.expectNoMuster(w.addKeepers("owner", 6))
		killAll(w.servers())()
		began := time.Now()
		if w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job); time.Since(began) > muster.Patience/2 {
			w.failf("a rerun took %v", time.Since(began))
		}
	})
}

func TestAWitnessThatIsSetOrReplacedUnderLoadCountsAtOnce(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 6)
		for _, location := range []string{firstWitness, secondWitness, firstWitness, noWitness, secondWitness} {
			change := func() { w.demand(w.changeWitness(w.ledgers[1], location), "changing the witness") }
			if took := w.timeToWork(fleet, change); took > 5*time.Second {
				w.failf("after a change to %q, jobs took %v", location, took)
			}
			w.awaitWhole()
		}
		w.takeDown(w.witnessAt(firstWitness))
		w.expectNoMuster(fleet)
	})
}

func TestWithItsWitnessDroppedAClusterMustersAgain(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 11)
		w.choose(noWitness)
		fleet[5:].kill()
		if took := w.timeToWork(fleet[:5], func() { killAll(w.ledgers)() }); took < muster.Patience {
			w.failf("with five owners of eleven, jobs took %v", took)
		}
	})
}

// The directory writes nothing while a job's first cards are dealt, so only that shard's witness shows the loss.
func TestARollbackOfOneShardKeepsTheDirectoryClosed(t *testing.T) {
	playWitnessed(t, func(w *world) {
		p := w.notePast()
		shard := must.Get(w.customer.Status(w.ctx, p.job.ID())).Shard
		before := w.copyWitness(firstWitness)
		w.runOn(p)
		servers, _ := w.returnTo(p)
		for key, mark := range before { // It is as if the other logs had been idle.
			if !strings.HasSuffix(key, fmt.Sprint("witness-", shard)) {
				w.witnessAt(firstWitness).blobs[key] = mark
			}
		}
		servers()
		time.Sleep(10 * time.Second)
		if _, err := w.operator.Accounts(w.ctx, client.Owner); client.CodeOf(err) != client.RolledBack || w.health().Leader(layout.Directory) == 0 {
			w.failf("ledger %d leads the directory, and a call gives %v", w.health().Leader(layout.Directory), err)
		}
	})
}

func (w *world) copyWitness(location string) map[string][]byte {
	b := w.witnessAt(location)
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.blobs)
}

func TestNoChangeOfTheWitnessHidesARollback(t *testing.T) {
	playWitnessed(t, func(w *world) {
		p := w.notePast()
		w.runOn(p)
		w.expectRefusal(p, client.RolledBack)
		for _, location := range []string{noWitness, secondWitness} {
			if err := w.changeWitness(w.ledgers[0], location); client.CodeOf(err) != client.RolledBack {
				w.failf("a change to %q gives %v", location, err)
			}
		}
	})
}

// The former witness saw nothing of the lost time, so its marks would agree with the ledgers'.
func TestARollbackBringsBackNoFormerWitness(t *testing.T) {
	t.Parallel()
	for name, location := range map[string]string{"dropped": noWitness, "replaced": secondWitness} {
		t.Run(name, func(t *testing.T) {
			playWitnessed(t, func(w *world) {
				p := w.notePast()
				w.choose(location)
				w.runOn(p)
				w.expectRefusal(p, client.RolledBack)
				if err := w.changeWitness(w.ledgers[0], "s3://third-witness"); client.CodeOf(err) != client.RolledBack {
					w.failf("a further change gives %v", err)
				}
			})
		})
	}
	t.Run("dropped while it was down", func(t *testing.T) {
		playWitnessed(t, func(w *world) {
			p := w.notePast()
			mend := w.takeDown(w.witnessAt(firstWitness))
			w.choose(noWitness)
			w.demand(w.operator.Vouch(w.ctx), "vouching")
			w.runOn(p)
			killAll(w.ledgers)()
			mend()
			time.Sleep(2 * time.Minute)
			w.expectRefusal(p, client.RolledBack)
		})
	})
}

func TestAWitnessThatARollbackMadeTheClusterForgetStopsItOnceItIsNamedAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		p := w.notePast()
		w.choose(firstWitness)
		w.runOn(p)
		servers, _ := w.returnTo(p)
		servers()
		w.expectWitnessRefused(firstWitness)
		if _, err := w.customer.Jobs(w.ctx); client.CodeOf(err) != client.RolledBack {
			w.failf("a call gives %v", err)
		}
	})
}

func TestTheChoiceOutlastsAnyOneOfItsCopies(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 6)
		back := kill(w.ledgers[2])
		w.choose(secondWitness)
		back()
		w.awaitWhole()
		w.wipe(w.ledgers[0])()
		w.awaitWhole()
		w.bucket.mu.Lock()
		maps.DeleteFunc(w.bucket.blobs, func(key string, _ []byte) bool {
			return strings.HasPrefix(key, "clusters/") && strings.Contains(key, "/witness")
		})
		w.bucket.mu.Unlock()
		w.expectNoMuster(fleet)
		if posted, err := w.ledgers[0].config.PostedWitness(w.ctx, w.guardedStore()); posted.Location != secondWitness || w.health().Witness().Location != secondWitness {
			w.failf("the store has %+v (%v), and the ledgers %+v", posted, err, w.health().Witness())
		}
	})
}

func (w *world) guardedStore() *setup.Store {
	config := w.ledgers[0].config
	return setup.GuardStore(storeLine{w.visitor("reader"), w.bucket}, config.Blobs, config.Vault().Root())
}

func TestAFirstWitnessEndsNoMusterThatIsUnderWay(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		w.imageBeforeAJob(fleet)
		fleet[1:].kill()
		inTurn(fleet[:1].kill(), killAll(w.servers()))()
		newcomers := w.addKeepers("newcomer", 3)
		w.choose(firstWitness)
		killAll(w.servers())()
		if time.Sleep(muster.Patience + 15*time.Second); fleet.keys()+newcomers.keys() > 0 {
			w.failf("the job did not wait")
		}
		w.expectProblem("only 1 of the owners")
	})
}

func TestAnEmptyWitnessCountsOnlyAfterAMusterAndTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"while the ledgers run": false, "while they are stopped": true} {
		t.Run(name, func(t *testing.T) {
			playWitnessed(t, func(w *world) {
				fleet := w.addKeepers("owner", 6)
				_, j := w.imageBeforeAJob(fleet)
				restart := func() {}
				if restarts {
					restart = killAll(w.servers())
				}
				w.emptyWitness(firstWitness)
				restart()
				w.expectHeldUntilVouched(fleet, j, "the witness was empty")
				w.expectNoMuster(fleet)
			})
		})
	}
}

func TestAWitnessThatIsDownStopsTheClusterUntilItIsReplacedAndTheOperatorVouches(t *testing.T) {
	t.Parallel()
	for name, location := range map[string]string{"dropped": noWitness, "replaced": secondWitness} {
		t.Run(name, func(t *testing.T) {
			playWitnessed(t, func(w *world) {
				fleet := w.addKeepers("owner", 6)
				_, j := w.imageBeforeAJob(fleet)
				w.takeDown(w.witnessAt(firstWitness))
				fleet.order((*agent.Agent).Resume)
				if time.Sleep(muster.Patience); fleet.keys() > 0 {
					w.failf("keys left while the witness was down")
				}
				w.expectProblem("waits for the witness")
				w.choose(location)
				w.expectHeldUntilVouched(fleet, j, "could not be read")
			})
		})
	}
}

// The operator is wrong, and the cheat is there first.
func TestTheOperatorsWordDoesNotCutTheMusterShort(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 5)
		before, j := w.imageBeforeAJob(fleet)
		forgetful := fleet[0].identity.Load()
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		first, honest, keys := inTurn(fleet[:1].kill(), killAll(w.placers), w.putBack(before)), fleet[1:].kill(), fleet.keys()
		fleet[0].identity.Store(forgetful)
		w.emptyWitness(firstWitness)
		first()
		time.Sleep(5 * time.Second)
		w.demand(w.operator.Vouch(w.ctx), "vouching")
		time.Sleep(muster.Patience - 20*time.Second)
		honest()
		w.expectStopped(fleet, keys)
	})
}

func TestARecoveryNeedsNoFleetButAMinuteAndTheOperatorsWord(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 5)
		_, j := w.imageBeforeAJob(fleet)
		fleet.kill()
		restart := killAll(w.servers())
		w.emptyWitness(firstWitness)
		restart()
		w.addKeepers("newcomer", 5)
		w.demand(w.operator.Vouch(w.ctx), "vouching")
		w.awaitEnd(j)
		w.awaitWhole()
	})
}

// No process can be copied here, so the host that resumes is started on the past while the witness is held there too.
// It is then warm, with its links open and its leaders in place, when the witness turns out to have gone on.
func TestAWitnessStopsAHostThatResumesFromASnapshotWithItsStoreAndPlacers(t *testing.T) {
	playWitnessed(t, func(w *world) {
		p := w.notePast()
		then := w.copyWitness(firstWitness)
		for range 8 { // The lost time has more elections than the start will.
			killAll(w.ledgers)()
			time.Sleep(5 * time.Second)
		}
		w.runOn(p)
		servers, machines := w.returnTo(p)
		later, keys := w.copyWitness(firstWitness), p.fleet.keys()
		w.fillWitness(firstWitness, then)
		servers()
		w.awaitWhole()
		time.Sleep(5 * time.Second)

		w.fillWitness(firstWitness, later)
		machines()
		_, err := w.customer.Status(w.ctx, p.job.ID())
		if time.Sleep(muster.Patience); client.CodeOf(err) != client.RolledBack || p.fleet.keys() != keys {
			w.failf("%d keys have left, and the first call gave %v", p.fleet.keys()-keys, err)
		}
	})
}

func (w *world) wipeAll() {
	var restarts []func()
	for _, p := range w.ledgers {
		restarts = append(restarts, w.wipe(p))
	}
	inTurn(restarts...)()
}

func TestLedgersOnEmptyDisksAndTheirFirstConfigsFindTheLatestWitnessAndGoOn(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 6)
		w.choose(secondWitness)
		if took := w.timeToWork(fleet, w.wipeAll); took > 10*time.Second {
			w.failf("jobs took %v", took)
		}
		w.awaitWhole()
	})
}

func TestWithNoWitnessARecoveryFromOneCopyWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	for cause, fault := range map[string]func(*world){
		"caught up": (*world).wipeAll,
		"lost a mark": func(w *world) {
			w.bucket.mu.Lock()
			defer w.bucket.mu.Unlock()
			maps.DeleteFunc(w.bucket.blobs, func(key string, _ []byte) bool { return isUnder(key, "marks") && strings.HasSuffix(key, "/6") })
		},
	} {
		t.Run(cause, func(t *testing.T) {
			play(t, 3, func(w *world) {
				w.open()
				fleet := w.addKeepers("owner", 6)
				_, j := w.imageBeforeAJob(fleet)
				fault(w)
				time.Sleep(10 * time.Second)
				w.expectHeldUntilVouched(fleet, j, cause)
			})
		})
	}
}

func TestTheClusterIsNotWholeWhileTheStoreLacksALog(t *testing.T) {
	playWitnessed(t, func(w *world) {
		mend := w.refuse(refusal{prefix: "logs/"})
		w.dropLogs()
		killAll(w.ledgers)()
		time.Sleep(20 * time.Second)
		w.expectProblem("lacks a part of its log")
		mend()
		w.awaitWhole()
		w.wipeAll()
		w.awaitWhole()
	})
}

func TestTheSameWitnessUnderAnotherNameLosesNoMark(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 6)
		for _, location := range []string{firstWitness + "?region=other", firstWitness + "?endpoint=https://alias.example"} {
			until := time.Now().Add(2 * time.Second)
			w.bucket.watch(func(_ *host, a access) { // One shard takes the choice up late.
				if a.writes && isUnder(a.key, "marks") && strings.HasSuffix(a.key, "/3") {
					time.Sleep(time.Until(until))
				}
			})
			w.choose(location)
			if time.Sleep(10 * time.Second); w.asksToVouch() || len(w.health().Witness().Unreleased) > 0 {
				w.failf("after the change to %s the status says %q, and %+v", location, w.health().Problems(), w.health().Witness())
			}
		}
		w.expectNoMuster(fleet)
	})
}
