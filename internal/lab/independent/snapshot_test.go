//go:build unix

package independent

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/ident"
)

var withLargeJobs = flag.Bool("large", false, "also run the test that waits for the ledgers' own snapshots of large jobs")

const (
	// largeGroups spreads a job's tables over several pages, and makes a snapshot last long enough for them to change under it.
	largeGroups = 50_000
	// firstSnapshot is how long after it starts a ledger saves its state. The test fails if the jobs are not running then.
	firstSnapshot = time.Minute
)

var largeTerms = []client.JobOptions{
	{Cap: client.Percent(15), Checks: 2},
	{Cap: client.Percent(5), MergeMargin: 1}, // merges overrun it
	{Cap: client.Percent(4.2)},               // the limit lifts
}

func TestEveryPromiseHoldsWhenLedgersComeBackFromSnapshotsOfLargeJobs(t *testing.T) {
	if !*withLargeJobs {
		t.Skip("this takes minutes, so it needs -large")
	}
	t.Parallel()
	binary := clustertest.Binary(t)
	for seed := *firstSeed; seed < *firstSeed+*rounds; seed++ {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(replicas, " replicas, seed ", seed), func(t *testing.T) {
				t.Parallel()
				network := newNetwork(t)
				options := localcluster.Options{Binary: binary, Ledgers: replicas, Replicas: replicas, Placers: 3, Env: network.env}
				r := newRecorder(t, clustertest.Start(t, options), seed)
				r.reviveLargeJobs(network)
				r.judge()
			})
		}
	}
}

func (r *recorder) reviveLargeJobs(network *network) {
	customer := r.connect(r.cluster.CustomerToken, patience)
	working, stopWork := context.WithCancel(r.ctx)
	f := &fleet{recorder: r, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	toMerge, _ := f.muster()
	s := &saboteur{recorder: r, network: network, dice: r.dice(7), suspended: f.start(f.enroll("suspended", 8, 1), honest)}
	var large []*order
	for i, terms := range largeTerms {
		o, err := r.prepare(r.dice(uint64(20+i)), largeGroups, terms)
		must(r.t, err)
		large = append(large, o)
	}
	sleep(r.ctx, firstSnapshot-between(s.dice, 10_000, 40_000)-r.now()) // so that seeds catch the jobs at different stages

	raging, calm := context.WithCancel(r.ctx)
	var people sync.WaitGroup
	defer people.Wait()
	defer calm()
	people.Go(func() { r.keepSubmitting(raging, customer, 0) })
	// On a quiet host a job could end before the snapshots. So one group waits for the restart, one for the wipes, and one for the scene's end.
	kept := map[ident.Task]<-chan struct{}{}
	keep := func(group uint32) (release func()) {
		released := make(chan struct{})
		kept[ident.GroupTask(group)] = released
		return sync.OnceFunc(func() { close(released) })
	}
	letFinish, restarted, wiped := keep(0), keep(1), keep(2)
	defer letFinish()
	defer restarted()
	defer wiped()
	for i, o := range large {
		r.keptOpen.Store(o.ID(), kept)
		must(r.t, r.submit(customer, o))
		people.Go(func() { r.ok(r.follow(customer, o, r.dice(uint64(30+i)), nil)) })
		people.Go(func() {
			for dice := r.dice(uint64(40 + i)); sleep(raging, between(dice, 3000, 6000)) && r.ok(r.look(customer, o)); {
			}
		})
	}
	s.wait()
	s.wait()
	r.merge(toMerge[:2]...)
	sleep(r.ctx, firstSnapshot-3*time.Second-r.now())
	people.Go(func() { r.keepMerging(raging, toMerge[1:]) }) // before, during and after the snapshots
	s.reviveFromSnapshots(customer, large, restarted, wiped)
	letFinish()
	s.inflictAll()
	calm()
	r.t.Logf("%v: healed", r.now())
	people.Wait()
	r.t.Logf("%v: every job has ended", r.now())
	stopWork()
	f.running.Wait()
	r.closeBooks(customer)
}

// look records a job's results and charges.
func (r *recorder) look(c *client.Client, o *order) error {
	if err := r.insist(func() error { return r.read(r.ctx, c, o) }); err != nil {
		return err
	}
	return r.insist(func() error { return r.count(r.ctx, c, o) })
}

// reviveFromSnapshots leaves no ledger with state that has not been through a snapshot of the running jobs:
// all start again from their own, and then each is wiped and is sent another's. After each of those, every job must accept a further group.
func (s *saboteur) reviveFromSnapshots(c *client.Client, large []*order, restarted, wiped func()) {
	var shards []ident.Shard
	stillRunning := func(when string) (statuses []client.JobStatus) {
		shards = nil
		for _, o := range large {
			status, err := s.status(s.ctx, c, o)
			must(s.t, err)
			s.t.Logf("%v: %s, shard %d has accepted %d groups and %d combines", s.now(), when, status.Shard, status.Accepted, status.CombinesAccepted)
			if statuses, shards = append(statuses, status), append(shards, status.Shard); status.State.Ended() || status.Accepted == 0 {
				s.t.Errorf("%s the job is not under way, so it shows nothing: %+v", when, status)
			}
		}
		return statuses
	}
	// This waits as long as the scene may last, since a last group can rightly take minutes among grabbers.
	movesOn := func(when string, release func()) {
		before := stillRunning(when)
		release()
		for i, o := range large {
			for status := before[i]; status.Accepted <= before[i].Accepted; {
				var err error
				if status, err = s.status(s.ctx, c, o); err != nil || status.State.Ended() || !sleep(s.ctx, 50*time.Millisecond) {
					s.t.Fatalf("%s job %v did not go on from %d groups: %v, %+v", when, o.ID(), before[i].Accepted, err, status)
				}
			}
		}
		s.t.Logf("%v: %s, every job has moved on", s.now(), when)
	}
	stillRunning("before the snapshots")
	s.await("no ledger has a snapshot from before the jobs", func() bool {
		return !slices.ContainsFunc(s.cluster.Ledgers, func(p *localcluster.Process) bool {
			return slices.ContainsFunc(shards, func(shard ident.Shard) bool { return oldestSnapshotBytes(p, shard) < largeGroups })
		})
	})
	s.copyDisks()
	movesOn("after the restart", restarted)
	for _, p := range s.cluster.Ledgers {
		s.kill(servers{p})
		s.wipe(p)
		s.start(servers{p})
		must(s.t, s.cluster.WaitReady(s.ctx))
		for _, shard := range shards {
			size := oldestSnapshotBytes(p, shard)
			s.t.Logf("%v: %s came back from a snapshot of %d bytes for shard %d", s.now(), p.Name, size, shard)
			if size < largeGroups || (servers{p}).logging("installing a snapshot", fmt.Sprint("bytes=", size)) == 0 {
				s.t.Errorf("%s was not sent a snapshot with the job of shard %d", p.Name, shard)
			}
		}
	}
	movesOn("after the wipes", wiped)
}

// oldestSnapshotBytes is the size of the earliest state from which a ledger could start a shard, or 0.
func oldestSnapshotBytes(p *localcluster.Process, shard ident.Shard) int64 {
	files, _ := filepath.Glob(filepath.Join(p.DataDir, "groups", fmt.Sprint("group-", uint32(shard)), "snapshot-*")) // the pattern is sound
	for _, file := range files {
		if info, err := os.Stat(file); err == nil {
			return info.Size()
		}
	}
	return 0
}
