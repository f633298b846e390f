// Package sim runs Capline's real ledgers, placers, agents and client in one process, on a simulated network, clock,
// disk and blob store, through a storm of faults. It then heals all, demands that every job ends, and judges what
// machines and customers saw with the drills' checker. journal/simulator.md explains it.
//
// A seed fixes the cluster, the fleet, the jobs, the faults with their times, and the operator's acts. In one build it also
// fixes the keys, and the seed of each job's cards and lots. It does not fix the order of goroutines, so two runs differ in detail.
package sim

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/ledger"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// calmLimit is how long after the storm every job must have ended. A lost attempt takes two minutes to tell,
// a machine rests for up to four, and one may follow the other.
const calmLimit = 10 * time.Minute

// An Outcome is how a run went.
type Outcome struct {
	// Failure is empty if every promise held.
	Failure   string
	Simulated time.Duration
	Counts    map[string]int
}

type world struct {
	*story
	ctx context.Context
	// firstLife bounds the customers' calls for the jobs that a restore will cut off.
	firstLife context.Context
	cutOff    func()
	dir       string
	plan      plan
	cast      *scenario.Cast

	network *network
	bucket  *bucket
	// otherStore, if set, gives each server its store in place of the bucket.
	otherStore func(*process) blob.Store
	// surround, if set, alters each ledger's surroundings as it boots.
	surround func(*host, *ledger.Surroundings)

	ledgers, placers   []*program
	machines           []*machine
	loader             function.Loader
	operator, customer *client.Client
	jobs               []*job

	// mu guards what owners are invited, and backups taken, while the run goes on.
	mu      sync.Mutex
	places  map[ident.Enrollment]uint32
	backups []string

	backingUp, dawdling sync.WaitGroup
	dawdlers            sync.Map
	restoredAt          time.Time
	// ownerOf names the owner of each enrollment that the last restore kept.
	ownerOf map[uint32]string

	// These belong to the operator, until it is done.
	merges   []history.Merge
	closures []check.Closure
	untagged []check.Closure
	// noting has the reads of transcripts that follow them.
	noting sync.WaitGroup

	calm, rolledBack atomic.Bool
	image            image
	disksCopied      atomic.Int64
	rolledBackAt     time.Time
	// quiet is set once the last fault and the operator's last act have had time to show.
	quiet atomic.Bool
}

// Run simulates a seed, with a few small files in dir, and tells its history. The process must exit when it returns,
// since the simulated world is left running, and package-level state of the product now belongs to that world's clock.
func Run(t *testing.T, seed uint64, dir string, history io.Writer) Outcome {
	return inWorld(t, newPlan(seed), dir, history, (*world).run)
}

func inWorld(t *testing.T, p plan, dir string, history io.Writer, run func(*world)) Outcome {
	fixEntropy(p.seed)
	ended := make(chan Outcome)
	var clock pulse
	go synctest.Test(t, func(t *testing.T) {
		w := &world{
			story: &story{began: time.Now(), ended: ended, out: history, counts: map[string]int{}}, ctx: context.Background(), dir: dir, plan: p, cast: p.cast(),
			network: newNetwork(p.dice(streamNetwork)), bucket: &bucket{delay: p.storeDelay, blobs: map[string][]byte{}},
		}
		w.firstLife, w.cutOff = context.WithCancel(w.ctx)
		go run(w)
		clock.beat()
	})
	return clock.await(ended, history)
}

func (w *world) run() {
	w.say("%+v; a storm of %v, after which %s; machines reform: %v", w.cast.Cluster, w.plan.storm, w.plan.ending, w.plan.reforms)
	time.AfterFunc(w.plan.storm+calmLimit, w.failProgress)
	w.found()
	w.sealJobs()
	if w.plan.ending == allRestored {
		w.backUp()
	}
	w.gatherFleet()
	w.dawdling.Go(w.dawdle)

	storm := w.newStorm()
	following, stopFollowing := context.WithCancel(w.ctx)
	defer stopFollowing()
	var operator, customers sync.WaitGroup
	if !w.plan.overload {
		operator.Go(w.operate)
	}
	if !w.plan.readers().IsZero() {
		operator.Go(w.retag)
	}
	for _, j := range w.jobs {
		if !j.after || w.plan.ending != allRestored {
			customers.Go(func() { w.follow(following, j) })
		}
	}
	storm.run()
	w.say("the storm is over")
	w.calm.Store(true)
	w.reform()
	operator.Wait()
	w.noting.Wait()
	if w.plan.ending == allRestored {
		w.dawdling.Wait()
		w.restoreAll(func() { w.cutOff(); stopFollowing(); customers.Wait() })
		last := w.jobs[len(w.jobs)-1]
		last.submitAt = 0
		customers.Go(func() { w.follow(w.ctx, last) })
	}
	time.AfterFunc(answerAfter, func() { w.quiet.Store(true) })
	if w.plan.ending == allRolledBack {
		stopFollowing()
		customers.Wait()
		w.judgeDawdlers()
		w.rollBackAll()
	}
	customers.Wait()
	if w.plan.ending == allReturn || w.plan.ending == allRestored {
		if w.plan.clockOff != 0 {
			w.awaitClockNamed()
			w.dreamer().clockOff.Store(0)
		}
		w.awaitWhole()
	}
	if w.plan.ending != allRolledBack {
		w.expectNoAlarm()
		w.judgeDawdlers()
	}
	time.Sleep(time.Second) // for keys that are on their way
	for _, j := range w.jobs {
		w.judge(j)
	}
	if w.plan.overload {
		w.judgeWaste()
	}
	w.end("")
}

// gatherFleet leaves the reserve to be invited when it is recruited.
func (w *world) gatherFleet() {
	w.places = map[ident.Enrollment]uint32{}
	w.addMachines()
	w.demand(w.enlist(w.ctx, w.regulars()...), "inviting owners")
	time.Sleep(time.Second) // in which most enroll
}

// reform restarts the hoarders, who are then given their tasks again and do them.
func (w *world) reform() {
	for _, m := range w.machines {
		if w.plan.reforms && m.class.Abandon > 0 {
			stop(m.program)()
		}
	}
}

func (w *world) failProgress() {
	if !w.rolledBack.Load() {
		w.expectNoAlarm()
	}
	var states []string
	for _, j := range w.jobs {
		view := j.View()
		states = append(states, fmt.Sprintf("%s is %s %q", j.Name, view.State, view.Status.Reason))
	}
	w.failf("progress: %v after the storm, %s", calmLimit, strings.Join(states, "; "))
}
