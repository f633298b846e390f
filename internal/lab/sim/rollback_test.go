package sim

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// A keeper is a new owner's machine, which saves its identity and counts the keys that it gets.
type keeper struct {
	*program
	identity atomic.Pointer[agent.Identity]
	agent    atomic.Pointer[agent.Agent]
	keys     atomic.Int64
}

type keepers []*keeper

func (w *world) addKeepers(name string, owners int) (fleet keepers) {
	for i := range owners {
		token, _ := w.account(client.Owner, fmt.Sprint(name, i))
		fleet = append(fleet, w.addKeeper(fmt.Sprint(name, i), token))
	}
	time.Sleep(2 * time.Second)
	return fleet
}

func (w *world) addKeeper(name string, token api.Token) *keeper {
	k := &keeper{program: &program{world: w, host: w.network.addHost(name, 20*time.Millisecond)}}
	k.identity.Store(new(must.Get(agent.EnrollVia(w.ctx, w.visitor("enroller").dial, must.Get(agent.NewIdentity(token.Encode()))))))
	k.boot = func(p *process) func(context.Context) error {
		k.agent.Store(must.Get(agent.New(*k.identity.Load(), agent.Config{
			Loader: &w.loader, Dial: p.dial,
			Save:  func(identity agent.Identity) error { k.identity.Store(&identity); return nil },
			Hooks: agent.Hooks{Granted: func(_ time.Time, _ ident.Job, grants []exchange.Grant) { k.keys.Add(int64(len(grants))) }},
		})))
		return k.agent.Load().Run
	}
	k.start()
	return k
}

func (fleet keepers) order(do func(*agent.Agent)) {
	for _, k := range fleet {
		do(k.agent.Load())
	}
	time.Sleep(time.Second)
}

func (fleet keepers) keys() (n int64) {
	for _, k := range fleet {
		n += k.keys.Load()
	}
	return n
}

func (fleet keepers) kill() (restart func()) {
	var programs []*program
	for _, k := range fleet {
		programs = append(programs, k.program)
	}
	return killAll(programs)
}

func killAll(programs []*program) (restart func()) {
	var restarts []func()
	for _, p := range programs {
		restarts = append(restarts, kill(p))
	}
	time.Sleep(time.Second)
	return inTurn(restarts...)
}

// imageBeforeAJob takes an image in which a job has dealt nothing. The fleet is left paused.
func (w *world) imageBeforeAJob(fleet keepers) (image, *client.Job) {
	fleet.order((*agent.Agent).Pause)
	j := must.Get(w.submit(w.ctx, w.customer))
	time.Sleep(2 * time.Second)
	return w.takeImage(), j
}

func (w *world) awaitEnd(j *client.Job) {
	if status, err := w.customer.Wait(w.ctx, j.ID()); status.State != client.Finished {
		w.failf("a job is %s (%s): %v", status.State, status.Reason, err)
	}
	time.Sleep(3 * time.Second)
}

// expectStopped demands the verdict, and no key since the fleet had so many.
func (w *world) expectStopped(fleet keepers, keys int64) {
	w.awaitVerdict()
	time.Sleep(2 * muster.Patience)
	w.expectProblem("run `capline restore`")
	if _, err := w.customer.Jobs(w.ctx); client.CodeOf(err) != client.RolledBack || fleet.keys() != keys {
		w.failf("%d keys have left since the rollback, and a call gives %v", fleet.keys()-keys, err)
	}
}

func TestACheatWhoComesFirstAfterARollbackGetsNothingAndTheVerdictLasts(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		before, j := w.imageBeforeAJob(fleet)
		forgetful := fleet[0].identity.Load()
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		first, honest, keys := inTurn(fleet[:1].kill(), killAll(w.placers), w.putBack(before)), fleet[1:].kill(), fleet.keys()
		fleet[0].identity.Store(forgetful)
		first()
		time.Sleep(muster.Patience - 10*time.Second)
		honest()
		w.expectStopped(fleet, keys)
		fleet[1:].kill()
		killAll(w.servers())()
		w.expectStopped(fleet, keys)
	})
}

func TestAMachineThatTheDirectoryHasForgottenProvesARollback(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		before := w.takeImage()
		fleet := w.addKeepers("owner", 2)
		w.awaitEnd(w.finish(w.customer))
		// The machines stay at a placer that comes to the ledgers only once their muster, of nobody, is over.
		var fromFirst, fromLedgers [][2]*host
		for _, k := range fleet {
			fromFirst = append(fromFirst, [2]*host{k.host, w.placers[0].host})
		}
		for _, p := range w.ledgers {
			fromLedgers = append(fromLedgers, [2]*host{w.placers[1].host, p.host})
		}
		w.network.cut(fromFirst)
		time.Sleep(20 * time.Second)
		restart, heal := w.putBack(before), w.network.cut(fromLedgers)
		restart()
		time.Sleep(time.Second)
		heal()
		w.expectStopped(fleet, fleet.keys())
	})
}

func TestARollbackToBeforeARestoreIsProved(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		before, j := w.imageBeforeAJob(fleet)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		w.backUp()
		w.restoreFrom(0)
		w.awaitEnd(w.finish(w.customer))
		keys := fleet.keys()
		inTurn(fleet.kill(), killAll(w.placers), w.putBack(before))()
		w.expectStopped(fleet, keys)
	})
}

func (w *world) restoreFrom(backup int) {
	restart := killAll(w.ledgers)
	w.install(w.backups[backup])
	restart()
	w.awaitWhole()
}

// The first backup is from before the verdict, so only the register can tell of that.
func TestAfterARollbackAndAnyRestoreNoEarlierUploadRunsOrIsSentAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		profile := w.newFolder()
		send := func(text string) (*client.Job, error) {
			input := client.InputOf([][]client.Document{{{ID: text, Bytes: []byte(text)}}})
			j := must.Get(client.NewJob(profile, input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
			_, err := w.customer.Submit(w.ctx, j, input, nil)
			return j, err
		}
		archived := w.finish(w.customer)
		fleet.order((*agent.Agent).Pause)
		running := must.Get(send("read only in the history that is lost"))
		w.backUp()
		before, waiting := w.imageBeforeAJob(fleet)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(running)
		w.awaitEnd(must.Get(send("listed only in the history that is lost")))

		back := fleet.kill()
		w.putBack(before)()
		w.demand(w.customer.Delete(w.ctx, running.ID()), "deleting a job that seems unread")
		back()
		w.expectStopped(fleet, fleet.keys())
		w.backUp()
		for backup := range 2 {
			w.restoreFrom(backup)
			for _, j := range []*client.Job{archived, waiting} {
				if _, err := w.customer.Rerun(w.ctx, j, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
					w.failf("backup %d: a rerun gives %v", backup, err)
				}
			}
			for _, text := range []string{"read only in the history that is lost", "listed only in the history that is lost"} {
				if _, err := send(text); client.CodeOf(err) != client.Refused {
					w.failf("backup %d: sending what was %s gives %v", backup, text, err)
				}
			}
			if status := must.Get(w.customer.Status(w.ctx, waiting.ID())); status.State != client.Cancelled {
				w.failf("backup %d: a job that was running is %s", backup, status.State)
			}
			if backup == 0 { // The second restore loses nothing more.
				w.expectStoppedOnce()
			}
			later := w.finish(w.customer)
			w.awaitEnd(later)
			_, err := w.customer.Rerun(w.ctx, later, client.RerunOptions{})
			w.demand(err, "running a later upload again")
		}
	})
}

// timeToWork gives each shard a job, and returns how long after a fault all have finished.
func (w *world) timeToWork(fleet keepers, fault func()) time.Duration {
	fleet.order((*agent.Agent).Pause)
	var waiting []*client.Job
	for range w.ledgers[0].config.Layout.ReadyShards() {
		waiting = append(waiting, must.Get(w.submit(w.ctx, w.customer)))
	}
	fault()
	began := time.Now()
	fleet.order((*agent.Agent).Resume)
	for slices.ContainsFunc(waiting, func(j *client.Job) bool { return must.Get(w.customer.Status(w.ctx, j.ID())).State != client.Finished }) {
		time.Sleep(50 * time.Millisecond)
	}
	w.say("the jobs took %v", time.Since(began))
	return time.Since(began)
}

// The times are the simulation's, which no load on the machine changes.
func TestARestartWaitsOnlyForAFleetThatIsAway(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 11)
		for _, servers := range [][]*program{w.ledgers, w.placers, w.servers()} {
			if took := w.timeToWork(fleet, func() { killAll(servers)() }); took > 5*time.Second {
				w.failf("after a restart of %s, jobs took %v", namesOf(servers), took)
			}
		}
		fleet[5:].kill()
		if took := w.timeToWork(fleet[:5], func() { killAll(w.ledgers)() }); took < muster.Patience || took > muster.Patience+15*time.Second {
			w.failf("with five owners of eleven, jobs took %v", took)
		}
	})
}

func TestAnElectionDoesNotWaitForOwnersWhoAreAway(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 11)
		fleet[5:].kill()
		for _, p := range w.servers() {
			var restart func()
			for _, fault := range []func(){func() { restart = kill(p) }, func() { restart(); time.Sleep(3 * time.Second) }} {
				if took := w.timeToWork(fleet[:5], fault); took > 5*time.Second {
					w.failf("around a restart of %s, jobs took %v", p.name, took)
				}
			}
		}
	})
}

func TestAfterARollbackNoTagWaitsForAWatermarkToTakeIt(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		first := func() client.Account { return must.Get(w.operator.Accounts(w.ctx, client.Owner))[0] }
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: []string{first().Name}, Give: []string{theTag}}))
		w.backUp()
		before := w.takeImage()
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: []string{first().Name}, Take: []string{theTag}}))
		w.finish(w.customer)
		back := fleet.kill()
		w.putBack(before)()
		back()
		w.expectStopped(fleet, fleet.keys())
		fleet.kill()
		if w.restoreFrom(0); len(first().Tags) > 0 {
			w.failf("an owner has %q again", first().Tags)
		}
	})
}
