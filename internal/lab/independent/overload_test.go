//go:build unix

package independent

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/ident"
)

// With honest machines an overload may cost time, and next to no budget. A clean run has 4 reads a group, and one key a task.
const mostReadsAGroup, mostKeysATask = 4.1, 1.05

func TestAnOverloadWithFaultsBreaksNoPromiseAndMakesNoWork(t *testing.T) {
	t.Parallel()
	binary := clustertest.Binary(t)
	for _, role := range []string{"placer", "ledger"} {
		t.Run(role+"s are starved", func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*rounds; seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					r := overload(t, binary, role, seed)
					r.judge()
					r.checkWaste()
				})
			}
		})
	}
}

// overload runs jobs while the servers of one role have one core each for a part of the time, and servers of both kinds fail.
func overload(t *testing.T, binary, role string, seed uint64) *recorder {
	network := newNetwork(t)
	r := newRecorder(t, clustertest.Start(t, localcluster.Options{Binary: binary, Placers: 3, Env: func(name string) []string {
		if strings.HasPrefix(name, role) {
			return append(network.env(name), "GOMAXPROCS=1")
		}
		return network.env(name)
	}}), seed)
	r.paddings = []int{1000}
	customer := r.connect(r.cluster.CustomerToken, patience)
	working, stopWork := context.WithCancel(r.ctx)
	f := &fleet{recorder: r, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	f.start(f.enroll("home", 300, 2), honest)

	short, relieve := context.WithCancel(r.ctx)
	var people sync.WaitGroup
	defer people.Wait()
	defer relieve()
	for lane := range uint64(3) {
		people.Go(func() {
			for dice := r.dice(lane); short.Err() == nil; {
				o, err := r.prepare(dice, 4000, client.JobOptions{Cap: client.Percent(10)})
				if !r.ok(err) || !r.ok(r.submit(customer, o)) || !r.ok(r.follow(customer, o, dice, nil)) {
					return
				}
			}
		})
	}
	starved := slices.DeleteFunc(r.cluster.Processes(), func(p *localcluster.Process) bool { return p.Role != role })
	people.Go(func() { starve(short, starved) })
	r.await("a placer is crowded", func() bool { return servers(r.cluster.Placers).total("crowded") > 0 })
	(&saboteur{recorder: r, network: network, dice: r.dice(7)}).harass()
	relieve()
	t.Logf("%v: relieved", r.now())
	people.Wait()
	stopWork()
	f.running.Wait()
	r.closeBooks(customer)
	return r
}

// starve lets servers run for a 25th of the time, until ctx ends.
func starve(ctx context.Context, victims servers) {
	const running, stopped = 4 * time.Millisecond, 96 * time.Millisecond
	signal := func(signal syscall.Signal) {
		for _, p := range victims {
			_ = p.Signal(signal) // It may have been killed.
		}
	}
	for sleep(ctx, running) {
		signal(syscall.SIGSTOP)
		sleep(ctx, stopped)
		signal(syscall.SIGCONT)
	}
}

// harass kills a placer, kills a ledger and cuts one off, in any order. Keys must flow during each.
func (s *saboteur) harass() {
	for _, fault := range s.dice.Perm(3) {
		ledgers, n := s.cluster.Ledgers, s.dice.IntN(3)
		switch fault {
		case 0:
			s.kill(s.cluster.Placers[n : n+1])
		case 1:
			s.kill(ledgers[n : n+1])
		case 2:
			s.network.stall(ledgers[n:n+1], slices.Concat(ledgers[:n], ledgers[n+1:]), false)
		}
		s.wait()
		s.wait()
		s.awaitService("keys flow")
		s.network.heal()
		s.start(s.cluster.Processes())
		s.wait()
		s.wait()
	}
}

// checkWaste counts reads by the ledgers' charges, which include keys that never arrived.
func (r *recorder) checkWaste() {
	type holding struct {
		ident.Machine
		ident.Task
	}
	var groups, reads, keys, tasks float64
	for _, j := range r.history.Jobs {
		held := set[holding]{}
		for _, deal := range j.Deals {
			for _, grant := range deal.Grants {
				held[holding{deal.Machine, grant.Task}], keys = true, keys+1
			}
		}
		for _, charged := range last(j.Counts).Charged {
			reads += float64(charged)
		}
		groups, tasks = groups+float64(j.Terms.Groups), tasks+float64(len(held))
	}
	r.t.Logf("seed %d: %.0f groups had %.3f reads each, and %.0f tasks %.3f keys", r.seed, groups, reads/groups, tasks, keys/tasks)
	if reads > mostReadsAGroup*groups || keys > mostKeysATask*tasks {
		r.t.Error("the overload made work")
	}
}
