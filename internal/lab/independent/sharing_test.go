//go:build unix

package independent

import (
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
)

func TestEveryPromiseHoldsWhilePlacersShareTheirCaches(t *testing.T) {
	storms(t, startS3(t), func(s *saboteur) {
		s.awaitSharing(s.cluster.Placers)
		s.inflictAll()
		s.awaitMore(s.cluster.Placers, "borrowed_records_total")
	})
}

// The scenes follow the manual's table of shared caches. Each runs under a storm's load, and is held to every promise too.
func TestABadKeeperIsDealtWithAsTheManualSays(t *testing.T) {
	newStore, binary := startS3(t), clustertest.Binary(t)
	for name, scene := range map[string]func(*saboteur, servers){
		"none can be reached": noKeeperCanBeReached,
		"it stops":            func(s *saboteur, all servers) { aKeeperGoes(s, all, all[0].Kill) },
		"it freezes":          func(s *saboteur, all servers) { aKeeperGoes(s, all, func() { s.signal(all[:1], syscall.SIGSTOP) }) },
		"it is cut off": func(s *saboteur, all servers) {
			aKeeperGoes(s, all, func() { s.network.stall(all[:1], all[1:], false) })
		},
		"it is slow":      func(s *saboteur, all servers) { keepersAreSlow(s, all, 1, 2500*time.Millisecond) },
		"two never lend":  func(s *saboteur, all servers) { keepersAreSlow(s, all, 2, time.Hour) },
		"its store hangs": aKeepersStoreHangs,
		"it is silent":    aKeeperIsSilent,
		"it babbles":      func(s *saboteur, _ servers) { s.awaitJobsOf(s.startKeeper(babbles), 3) },
		"it forges some":  func(s *saboteur, _ servers) { s.awaitJobsOf(s.startKeeper(forges(25)), 3) },
		"it forges all":   aKeeperForgesAll,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storm(t, localcluster.Options{Binary: binary, Blobs: newStore()}, *firstSeed, func(s *saboteur) {
				s.awaitSharing(s.cluster.Placers)
				scene(s, s.cluster.Placers)
			}).judge()
		})
	}
}

func noKeeperCanBeReached(s *saboteur, all servers) {
	s.network.stall(all, all, false)
	s.awaitPeers(all, 0)
	for i := range all {
		s.awaitMore(all[i:i+1], "pack_loads_total")
	}
	s.awaitNewJob()
	s.network.heal()
	s.awaitSharing(all)
}

func aKeeperGoes(s *saboteur, all servers, goes func()) {
	goes()
	s.awaitPeers(all[1:], len(all)-2)
	s.expectFit(all[1:])
	s.awaitMore(all[1:], "borrowed_records_total")
	s.awaitNewJob()
	s.network.heal()
	s.start(all)
	s.signal(all, syscall.SIGCONT)
	s.awaitSharing(all)
}

func keepersAreSlow(s *saboteur, all servers, n int, delay time.Duration) {
	var keepers []*keeper
	for range n {
		keepers = append(keepers, s.startKeeper(delays(delay, 0)))
	}
	s.await("a keeper has been asked", func() bool { return len(keepers[0].requests()) > 0 })
	s.expectFit(all)
	for _, k := range keepers {
		s.awaitJobsOf(k, 2)
	}
	s.expectNoLongWait()
}

// expectFit watches placers that lack nothing themselves, since machines can escape only to those that are fit.
// One that is judged starved is unfit for 10 s, and one on a busy host for a moment.
func (r *recorder) expectFit(placers servers) {
	r.t.Helper()
	unfit := map[string]int{}
	for range 12 {
		sleep(r.ctx, time.Second)
		for _, p := range placers {
			unfit[p.Name] += 1 - int(metric(p, "fit"))
		}
	}
	if slices.Max(slices.Collect(maps.Values(unfit))) >= 8 {
		r.t.Errorf("in 12 s, placers were unfit for these seconds: %v", unfit)
	}
}

// expectNoLongWait allows for a few loans, a move and the work, but not for a wait as long as the store is given.
func (r *recorder) expectNoLongWait() {
	r.t.Helper()
	var longest time.Duration
	r.write(func(h *History) {
		for _, j := range h.Jobs {
			type attempt struct {
				ident.Enrollment
				ident.Task
			}
			dealt := map[attempt]time.Duration{}
			for _, deal := range slices.Backward(j.Deals) {
				for _, grant := range deal.Grants {
					dealt[attempt{deal.Enrollment, grant.Task}] = deal.Answered
				}
			}
			for _, report := range j.Reports {
				if !h.Unsteady[report.Enrollment] {
					longest = max(longest, report.Sent-dealt[attempt{report.Enrollment, report.Task}])
				}
			}
		}
	})
	if r.t.Logf("the longest time from a key to its report was %v", longest); longest > 25*time.Second {
		r.t.Error("that is too long")
	}
}

func aKeepersStoreHangs(s *saboteur, all servers) {
	config, err := setup.LoadPlacer(all[0].Config)
	must(s.t, err)
	var hangs atomic.Bool
	defer hangs.Store(false)
	endpoint := endpointOf(s.t, config.Blobs)
	s.reconfigure(all[0], endpoint, tap(s.t, endpoint, func(int) {
		for hangs.Load() && sleep(s.ctx, 10*time.Millisecond) {
		}
	}))
	s.awaitSharing(all)
	hangs.Store(true)
	s.await("it is unfit", func() bool { return metric(all[0], "fit") == 0 })
	s.expectFit(all[1:])
	s.awaitNewJob()
	s.expectNoLongWait()
}

// reconfigure restarts a placer with some text of its config replaced.
func (r *recorder) reconfigure(placer *localcluster.Process, old, new string) {
	config, err := os.ReadFile(placer.Config)
	must(r.t, err)
	if !strings.Contains(string(config), old) {
		r.t.Fatalf("%s lacks %s", placer.Config, old)
	}
	must(r.t, os.WriteFile(placer.Config, []byte(strings.Replace(string(config), old, new, 1)), 0o600))
	placer.Stop()
	must(r.t, placer.Start())
	must(r.t, r.cluster.WaitReady(r.ctx))
}

func aKeeperIsSilent(s *saboteur, all servers) {
	k := s.startKeeper(delays(time.Hour, time.Hour))
	s.await("each placer has tried it thrice", func() bool { return int(k.links.Load()) >= 3*len(all) })
	if jobs := len(k.requests()); jobs > 0 {
		s.t.Errorf("a placer that never answered was made the keeper of %d jobs", jobs)
	}
}

func aKeeperForgesAll(s *saboteur, all servers) {
	k := s.startKeeper(forges(1))
	s.await("every placer has named the forger", func() bool { return all.logging("ERROR", k.addr) == len(all) })
	s.awaitSharing(all)
	before := k.requests()
	if s.awaitNewJob(); !reflect.DeepEqual(k.requests(), before) {
		s.t.Error("it is still asked for input")
	}
}

// finished tells of each job whether it is known to have finished.
func (r *recorder) finished() set[ident.Job] {
	jobs := set[ident.Job]{}
	r.write(func(h *History) {
		for id, j := range h.Jobs {
			jobs[id] = len(j.Statuses) > 0 && last(j.Statuses).State == client.Finished
		}
	})
	return jobs
}

func (r *recorder) awaitNewJob() {
	r.t.Helper()
	old := r.finished()
	r.await("a job has run from start to finish", func() bool {
		jobs := r.finished()
		maps.DeleteFunc(jobs, func(id ident.Job, done bool) bool { _, known := old[id]; return known || !done })
		return len(jobs) > 0
	})
}

// awaitJobsOf waits until so many jobs have finished that the keeper was asked for.
func (r *recorder) awaitJobsOf(k *keeper, n int) {
	r.t.Helper()
	r.await("the keeper's jobs have finished", func() bool {
		jobs, asked := r.finished(), k.requests()
		maps.DeleteFunc(asked, func(id ident.Job, _ []uint32) bool { return !jobs[id] })
		return len(asked) >= n
	})
}
