package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/worker/agent"
)

// A past is all that servers and machines keep, at a moment when a job has dealt nothing.
type past struct {
	image
	fleet      keepers
	identities []*agent.Identity
	job        *client.Job
}

func (w *world) notePast() past {
	p := past{fleet: w.addKeepers("owner", 2)}
	p.image, p.job = w.imageBeforeAJob(p.fleet)
	for _, k := range p.fleet {
		p.identities = append(p.identities, k.identity.Load())
	}
	return p
}

// runOn finishes the job.
func (w *world) runOn(p past) {
	p.fleet.order((*agent.Agent).Resume)
	w.awaitEnd(p.job)
}

// returnTo stops every server and machine, and returns what starts each kind on the files of the past.
func (w *world) returnTo(p past) (servers, machines func()) {
	machines = p.fleet.kill()
	servers = inTurn(killAll(w.placers), w.putBack(p.image))
	for i, identity := range p.identities {
		p.fleet[i].identity.Store(identity)
	}
	return servers, machines
}

// conduct starts a cluster on the files of the past, and says what it does. If ranOn, it had finished a job since, and taken another.
func (w *world) conduct(ranOn bool) (deeds []string) {
	p := w.notePast()
	if ranOn {
		w.runOn(p)
		w.awaitEnd(w.finish(w.customer))
	}
	servers, machines := w.returnTo(p)
	keys := p.fleet.keys()
	servers()
	if status, err := w.customer.Status(w.ctx, p.job.ID()); err == nil && !status.State.Ended() {
		deeds = append(deeds, "shows the job as running")
	} else if client.CodeOf(err) != client.RolledBack {
		w.failf("the job is %s: %v", status.State, err)
	}
	if _, err := w.submit(w.ctx, w.customer); err == nil {
		deeds = append(deeds, "takes an upload")
	} else if client.CodeOf(err) != client.RolledBack {
		w.failf("a submit gives %v", err)
	}
	machines()
	if time.Sleep(15 * time.Second); p.fleet.keys() > keys {
		deeds = append(deeds, "deals the job")
	}
	return deeds
}

const servesAll = "shows the job as running, takes an upload, deals the job"

func (w *world) expectConduct(ranOn bool, want string) {
	if deeds := strings.Join(w.conduct(ranOn), ", "); deeds != want {
		w.failf("the cluster %s", deeds)
	}
}

// Both worlds start from the same bytes on every disk, in the store and in the machines' folders. One was merely switched off,
// and must serve, or no cluster would outlast a power cut. The other ran on and was put back, and must not.
func TestWithNoWitnessARollbackOfEverythingLooksLikeARestart(t *testing.T) {
	t.Parallel()
	t.Run("restart", func(t *testing.T) {
		play(t, 3, func(w *world) {
			w.open()
			w.expectConduct(false, servesAll)
		})
	})
	t.Run("rollback", func(t *testing.T) {
		failure := perform(t, 3, func(w *world) {
			w.open()
			w.expectConduct(true, "")
		})
		knownbugs.Expect(t, "rollback-with-no-witness", strings.Contains(failure, "the cluster "+servesAll), "it "+servesAll)
	})
}

func TestAWitnessTellsARollbackOfEverythingFromARestart(t *testing.T) {
	t.Parallel()
	t.Run("restart", func(t *testing.T) {
		playWitnessed(t, func(w *world) { w.expectConduct(false, servesAll) })
	})
	t.Run("rollback", func(t *testing.T) {
		playWitnessed(t, func(w *world) {
			w.expectConduct(true, "")
			w.expectProblem("the witness shows confirmed entries")
		})
	})
}

// dealsBesideALeaderlessShard reports whether a job is dealt after a cold start, while another shard cannot elect a leader.
func (w *world) dealsBesideALeaderlessShard() bool {
	fleet := w.addKeepers("owner", 2)
	now, j := w.imageBeforeAJob(fleet)
	shard := must.Get(w.customer.Status(w.ctx, j.ID())).Shard%6 + 1
	restart, until := w.putBack(now), time.Now().Add(30*time.Second)
	w.bucket.watch(func(_ *host, a access) {
		if a.writes && strings.HasPrefix(a.key, "marks/") && strings.HasSuffix(a.key, fmt.Sprint("/", shard)) {
			time.Sleep(time.Until(until))
		}
	})
	restart()
	fleet.order((*agent.Agent).Resume)
	time.Sleep(time.Until(until) - time.Second)
	if leader := w.health().Leader(shard); leader != 0 {
		w.failf("ledger %d leads shard %d", leader, shard)
	}
	return fleet.keys() > 0
}

func TestWithAWitnessAShardWithNoLeaderHoldsNoOtherJob(t *testing.T) {
	playWitnessed(t, func(w *world) {
		if !w.dealsBesideALeaderlessShard() {
			w.failf("another shard's job was held")
		}
	})
}

// In TestAJobWhoseCancellingWasLostWaitsForTheShardThatLostItsRerun all that answers looks the same, and the job must wait.
func TestWithNoWitnessAShardWithNoLeaderMayHaveLostARun(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		if w.open(); !w.dealsBesideALeaderlessShard() {
			w.failf("another shard's job was held")
		}
	})
	knownbugs.Expect(t, "rollback-with-no-witness", strings.Contains(failure, "job was held"), "a sound job waits for another shard's leader")
}
