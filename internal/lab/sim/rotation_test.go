package sim

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/rotation"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

var rotationStorms = flag.Int("rotation-storms", 0, "how many storms the secret is rotated in")

// tryRotating runs the command once. It is killed as it makes its cut-th request of the store, if it gets so far.
func (w *world) tryRotating(dir string, config setup.LedgerConfig, cut int64) (rotation.Rotated, error) {
	ctx, kill := context.WithCancel(w.ctx)
	defer kill()
	command, ledgers := w.visitor("rotator"), w.dialLedgers()
	defer ledgers.Close()
	var requests atomic.Int64
	w.bucket.watch(func(h *host, _ access) {
		if h == command.host && requests.Add(1) == cut {
			kill()
		}
	})
	return rotation.Rotate(ctx, dir, config, rotation.Options{
		Store: setup.GuardStore(w.storeOf(command), config.Blobs, config.Vault().Root()), Ledgers: ledgers, Addrs: config.PublicPlacers,
	})
}

func (w *world) rotateSecret() (dir string, rotated rotation.Rotated) {
	dir = w.newFolder()
	rotated, err := w.tryRotating(dir, w.ledgers[0].config, 0)
	w.demand(err, "rotating")
	return dir, rotated
}

// useSecret changes the servers' configs, for their next start, and the operator's and the customer's tokens.
func (w *world) useSecret(dir string) {
	servers := filepath.Join(w.dir, "cluster")
	must.Get(rotation.Install(dir, servers))
	for _, p := range w.ledgers {
		opener := p.config.Opener
		p.config = must.Get(setup.LoadLedger(filepath.Join(servers, p.name)))
		p.config.Opener = opener
	}
	for _, p := range w.placers {
		config := must.Get(setup.LoadPlacer(filepath.Join(servers, p.name)))
		p.boot = func(running *process) func(context.Context) error { return w.bootPlacer(running, config) }
	}
	w.operator = w.connect("operator", filepath.Join(servers, setup.OperatorTokenName))
	token := must.Get(api.ParseToken(string(must.Get(os.ReadFile(filepath.Join(servers, setup.CustomerTokenName))))))
	token.Key = w.customer.Caller().Token().Key
	w.customer = w.patientClient(token.Encode())
}

func (w *world) patientClient(token string) *client.Client {
	return must.Get(client.New(token, client.Options{Dial: w.visitor("customer").dial, Patience: 2 * calmLimit}))
}

// carryKey puts the customer's key in its login, since the tokens that a rotation makes need it for audits.
func (w *world) carryKey() {
	w.customer = w.patientClient(must.Get(w.customer.SharedLogin(w.ctx, w.newFolder())))
}

func (w *world) restartWithSecret(dir string) {
	restart := killAll(w.servers())
	w.useSecret(dir)
	restart()
}

// expectShutOut has a token from before under the present keys, which are public.
func (w *world) expectShutOut(token api.Token) {
	token.Cluster = w.ledgers[0].config.Vault().Identity()
	if _, err := w.clientOf("thief", token.Encode()).WhoAmI(w.ctx); client.CodeOf(err) != client.Unauthorized {
		w.failf("rotation: a token from before it gets %v", err)
	}
}

func TestARotationThatIsKilledAtEachRequestLosesNothingThoughEveryDiskIsLostNext(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.carryKey()
		s := w.withSlices(slicedOwners)
		s.stalls.Store(true)
		j := s.submitSliced()
		s.until(j.ID(), "dealt", func(status client.JobStatus) bool { return status.Grants > 0 })
		stolen, dir := w.operator.Caller().Token(), w.newFolder()
		for cut := int64(1); ; cut++ {
			if rotated, err := w.tryRotating(dir, w.ledgers[0].config, cut); err == nil {
				w.say("the rotation ends within %d requests: %+v", cut, rotated)
				break
			} else if cut > 1000 {
				w.failf("rotation: it never ends: %v", err)
			}
			if cut%16 == 0 { // The operator starts the old ledgers again meanwhile.
				killAll(w.ledgers)()
				time.Sleep(2 * time.Second)
			}
		}
		if _, err := w.clientOf("thief", stolen.Encode()).WhoAmI(w.ctx); err == nil {
			w.failf("rotation: the old ledgers still answer")
		}
		restart := killAll(w.servers())
		w.useSecret(dir)
		w.wipeAll()
		restart()
		s.stalls.Store(false)
		if _, err := w.clientOf("operator", w.operator.Caller().Token().Encode()).WhoAmI(w.ctx); err != nil {
			w.failf("rotation: the cluster does not come back from the store: %v", err)
		}
		s.expectSound(j)
		w.expectShutOut(stolen)
		w.awaitWhole()
	})
}

// The old ledgers can mend nothing once the directory's mark is taken, so the rotation must not wait for them to.
func TestARotationEndsThoughTheStoreLosesItsLogsAndMarksHalfWay(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.addKeepers("owner", 2)
		config, dir := w.ledgers[0].config, w.newFolder()
		allow := w.takeDown(w.witnessAt(firstWitness))
		if _, err := w.tryRotating(dir, config, 0); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
			w.failf("with the witness down, it gives %v", err)
		}
		allow()
		allow = w.refuse(refusal{prefix: "logs/"})
		if _, err := w.tryRotating(dir, config, 0); err == nil || !strings.Contains(err.Error(), "unfinished") {
			w.failf("with the logs refused, it gives %v", err)
		}
		allow()
		w.changeStore(func(blobs map[string][]byte) {
			maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return isUnder(key, "logs") || isUnder(key, "marks") })
		})
		_, err := w.tryRotating(dir, config, 0)
		w.demand(err, "repeating the rotation")
		w.restartWithSecret(dir)
		w.finish(w.customer)
		w.awaitWhole()
	})
}

// A witness that is not mounted looks empty. A rotation would void what it has, and the stamps that must then stand in for it.
func TestARotationChangesNothingWhileTheWitnessIsEmpty(t *testing.T) {
	playWitnessed(t, func(w *world) {
		restart, witness, dir := killAll(w.ledgers), w.witnessAt(firstWitness), w.newFolder()
		witness.mu.Lock()
		clear(witness.blobs)
		witness.mu.Unlock()
		if _, err := w.tryRotating(dir, w.ledgers[0].config, 0); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
			w.failf("with the witness empty, it gives %v", err)
		}
		restart()
		_, err := w.operator.WhoAmI(w.ctx)
		w.demand(err, "asking the ledgers")
		rotated, err := w.tryRotating(dir, w.ledgers[0].config, 0)
		if err != nil || !rotated.NeedsVouch {
			w.failf("once the ledgers have written the witness again, it gives %+v, %v", rotated, err)
		}
	})
}

func TestTheSecretIsRotatedTwiceInAStorm(t *testing.T) {
	t.Parallel()
	storms := *rotationStorms
	if os.Getenv(sceneVariable) != "" { // It runs only the one that it is named.
		storms = mostSlicedStorms
	}
	for seed := range uint64(storms) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playWitnessed(t, func(w *world) { w.withSlices(slicedOwners).rotateInAStorm(seed) })
		})
	}
}

func (s *slicedScene) rotateInAStorm(seed uint64) {
	s.plan.seed, s.plan.ending, s.plan.storm, s.plan.overload = witnessedSeeds+seed, allReturn, 20*time.Second, false
	idle := &program{world: s.world, host: s.visitor("bystander").host, boot: func(*process) func(context.Context) error { return context.Cause }}
	idle.start()
	s.machines = []*machine{{program: idle}} // It takes the faults that are meant for machines.
	s.carryKey()
	j, dice, storm := s.submitSliced(), s.plan.dice(streamOperator), s.newStorm()
	stolen := []api.Token{s.operator.Caller().Token(), s.customer.Caller().Token()}
	rotated := make(chan string, 1)
	rotate := func() {
		dir := s.newFolder()
		for config := s.ledgers[0].config; ; time.Sleep(time.Second) {
			if _, err := s.tryRotating(dir, config, dice.Int64N(200)); err == nil {
				rotated <- dir
				return
			}
		}
	}
	// Only the storm's goroutine may restart a server.
	due := 2
	takeUp := func(dir string) {
		s.restartWithSecret(dir)
		if due--; due > 0 {
			stolen = append(stolen, s.customer.Caller().Token())
			time.AfterFunc(between(dice, 0, 4*time.Second), rotate)
		}
	}
	time.AfterFunc(between(dice, 0, 4*time.Second), rotate)
	for at := time.Second; at < s.plan.storm; at += time.Second {
		storm.at(at, func() {
			if len(rotated) > 0 {
				takeUp(<-rotated)
			}
		})
	}
	for storm.run(); due > 0; {
		takeUp(<-rotated)
	}
	s.seeThrough(j)
	s.expectSound(j)
	s.expectNoAlarm()
	for _, token := range stolen {
		s.expectShutOut(token)
	}
}

func TestStampsThatAnEarlierSecretForgesStopNothing(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 3)
		stolen := w.ledgers[0].config
		dir, rotated := w.rotateSecret()
		w.restartWithSecret(dir)
		if w.finish(w.customer); rotated.NeedsVouch {
			w.failf("a cluster that had heard its machines asks the operator to vouch")
		}
		restart, vault := fleet[:1].kill(), stolen.Vault()
		forged := *fleet[0].identity.Load()
		forged.Stamps = agent.Stamps{}
		for _, shard := range stolen.Layout.ReadyShards() {
			forged.Stamps[shard] = exchange.EndStamp(vault.ProveEnds([]ident.Hash{stolen.Incarnation})[stolen.Incarnation])
		}
		vault.RaiseWatermark(forged.Watermark.Version+1000, forged.Watermark.Epoch, false)
		forged.Watermark = vault.Watermark()
		fleet[0].identity.Store(&forged)
		restart()
		time.Sleep(15 * time.Second)
		if w.hasVerdict() {
			w.failf("rotation: the earlier secret has stopped the cluster")
		}
		w.finish(w.customer)
	})
}

// The machines' stamps would have proved the rollback, and the rotation voids them.
func TestARotationDoesNotHideARollbackThatMachinesHadYetToShow(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		p := w.notePast()
		w.runOn(p)
		machines, keys := p.fleet.kill(), p.fleet.keys()
		inTurn(killAll(w.placers), w.putBack(p.image))()
		time.Sleep(10 * time.Second)
		dir, rotated := w.rotateSecret()
		w.restartWithSecret(dir)
		machines()
		time.Sleep(muster.Patience + 10*time.Second)
		if p.fleet.keys() != keys || !rotated.NeedsVouch || !w.asksToVouch() {
			w.failf("rotation: %d keys of a job that had finished have left again, after %+v", p.fleet.keys()-keys, rotated)
		}
	})
}

func TestAStoreFromBeforeARotationIsMendedAndAClusterFromBeforeIsRefused(t *testing.T) {
	playWitnessed(t, func(w *world) {
		p := w.notePast()
		stolen := w.operator.Caller().Token()
		dir, _ := w.rotateSecret()
		if _, err := w.tryRotating(w.newFolder(), w.ledgers[0].config, 0); client.CodeOf(err) != client.Conflict {
			w.failf("rotation: a second one from the same config gives %v", err)
		}
		w.restartWithSecret(dir)
		w.awaitWhole()
		w.takeStoreBack(p.blobs)
		w.runOn(p)
		w.awaitWhole()
		w.expectShutOut(stolen)

		keys := p.fleet.keys()
		inTurn(w.returnTo(p))() // with the configs and the machines' pins of that time
		time.Sleep(5 * time.Second)
		if _, err := w.clientOf("thief", stolen.Encode()).WhoAmI(w.ctx); err == nil || p.fleet.keys() != keys {
			w.failf("rotation: the cluster from before it has dealt %d keys, and a call gives %v", p.fleet.keys()-keys, err)
		}
		w.restartWithSecret(dir)
		time.Sleep(5 * time.Second)
		if _, err := w.clientOf("operator", w.operator.Caller().Token().Encode()).WhoAmI(w.ctx); err == nil || p.fleet.keys() != keys {
			w.failf("rotation: the disks and the store from before it have dealt %d keys, and a call gives %v", p.fleet.keys()-keys, err)
		}
	})
}

// With no witness, the thief's copy of the disks and the store is a cluster that serves.
func TestAMachineThatHasPinnedTheSuccessorNeverWorksForTheEarlierCluster(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		p := w.notePast()
		dir, _ := w.rotateSecret()
		w.restartWithSecret(dir)
		w.runOn(p)
		machines, keys := p.fleet.kill(), p.fleet.keys()
		inTurn(killAll(w.placers), w.putBack(p.image), machines)()
		stayedAway := must.Get(agent.New(*p.identities[0], agent.Config{Loader: &w.loader, Dial: w.visitor("away").dial}))
		go func() { _ = stayedAway.Run(w.ctx) }()
		time.Sleep(20 * time.Second)
		if p.fleet.keys() != keys || p.fleet[0].agent.Load().Stats().Placer != "" {
			w.failf("rotation: machines have gone back to the earlier authority")
		}
		if stayedAway.Stats().Placer == "" {
			w.failf("the earlier cluster does not serve, so the scene shows nothing")
		}
	})
}
