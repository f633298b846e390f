//go:build unix

package independent

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

type servers []*localcluster.Process

// A saboteur inflicts the faults that the operator's manual says a cluster survives.
type saboteur struct {
	*recorder
	network *network
	dice    *rand.Rand
	// cancel tells a customer to cancel now.
	cancel chan struct{}
	// suspended are suspended while some shards cannot hear of it.
	suspended []owner
	// minority is the most ledgers that may fail at once, and majority the rest. They are drawn anew for each fault.
	minority, majority servers
	oldDisks           map[*localcluster.Process]string
}

type fault struct {
	name    string
	inflict func()
}

// inflictAll goes through every fault in a random order, each with trouble at a placer beside it.
func (s *saboteur) inflictAll() {
	faults := []fault{
		{"kill", s.killMinority}, {"pause", s.pauseMinority}, {"partition", s.partition},
		{"old disk", func() { s.outvote(s.rollBack) }}, {"empty disk", func() { s.outvote(s.wipe) }},
		{"restart of everything", s.restartEverything}, {"shards cut off from the directory", s.starveShards},
		{"restart of a bare majority", s.restartMajority}, {"rollback of all ledgers", s.rollBackAll},
	}
	if s.sharing {
		faults = append(faults, fault{"placers cut off from each other", s.partPlacers})
	} else {
		faults = append(faults, fault{"the blob store is away", s.takeStoreAway})
	}
	s.copyDisks()
	for _, i := range s.dice.Perm(len(faults)) {
		s.wait()
		ledgers := slices.Clone(s.cluster.Ledgers)
		s.dice.Shuffle(len(ledgers), func(a, b int) { ledgers[a], ledgers[b] = ledgers[b], ledgers[a] })
		s.minority, s.majority = ledgers[:len(ledgers)/2], ledgers[len(ledgers)/2:]
		placer := servers{s.cluster.Placers[s.dice.IntN(len(s.cluster.Placers))]}
		s.t.Logf("%v: %s, from %s, with %s down", s.now(), faults[i].name, ledgers[0].Name, placer[0].Name)
		if s.dice.IntN(3) == 0 {
			s.signal(placer, syscall.SIGSTOP)
		} else {
			s.kill(placer)
		}
		faults[i].inflict()
		s.heal()
	}
}

func (s *saboteur) heal() {
	s.network.heal()
	s.start(s.cluster.Processes())
	s.signal(s.cluster.Processes(), syscall.SIGCONT)
	must(s.t, s.cluster.WaitReady(s.ctx))
}

func (s *saboteur) wait() { sleep(s.ctx, between(s.dice, 500, 1200)) }

func (s *saboteur) kill(victims servers) {
	for _, p := range victims {
		_ = p.Signal(syscall.SIGSTOP) // so that all fail at one moment. It may be dead already
	}
	for _, p := range victims {
		p.Kill()
	}
}

func (s *saboteur) start(victims servers) {
	for _, p := range victims {
		must(s.t, p.Failure())
		must(s.t, p.Start())
	}
}

func (s *saboteur) signal(victims servers, signal os.Signal) {
	for _, p := range victims {
		must(s.t, p.Signal(signal))
	}
}

// copyDisks kills every ledger, and keeps the disks for later rollbacks.
func (s *saboteur) copyDisks() {
	s.wait()
	s.kill(s.cluster.Ledgers)
	s.oldDisks = s.imageDisks()
	s.start(s.cluster.Ledgers)
	must(s.t, s.cluster.WaitReady(s.ctx))
}

func (s *saboteur) imageDisks() map[*localcluster.Process]string {
	images := map[*localcluster.Process]string{}
	for _, p := range s.cluster.Ledgers {
		images[p] = s.t.TempDir()
		must(s.t, os.CopyFS(images[p], os.DirFS(p.DataDir)))
	}
	return images
}

func (s *saboteur) wipe(p *localcluster.Process) {
	must(s.t, os.RemoveAll(p.DataDir))
	must(s.t, os.Mkdir(p.DataDir, 0o700))
}

func (s *saboteur) rollBack(p *localcluster.Process) { s.putDisk(p, s.oldDisks[p]) }

func (s *saboteur) putDisk(p *localcluster.Process, image string) {
	s.wipe(p)
	must(s.t, os.CopyFS(p.DataDir, os.DirFS(image)))
}

func (s *saboteur) killMinority() {
	s.kill(s.minority)
	s.wait()
}

// pauseMinority lasts long enough for new leaders to grant, and the old ones wake believing that they still lead.
func (s *saboteur) pauseMinority() {
	s.signal(s.minority, syscall.SIGSTOP)
	s.wait()
	s.wait()
}

// partition leaves every ledger within reach of every placer, so that clients still find the deposed leaders.
func (s *saboteur) partition() {
	s.network.stall(s.minority, s.majority, s.dice.IntN(3) == 0)
	select {
	case s.cancel <- struct{}{}:
	default:
	}
	s.wait()
	s.wait()
}

// partPlacers lasts until loans have been given up, and then they arrive after all.
func (s *saboteur) partPlacers() {
	s.network.stall(s.cluster.Placers, s.cluster.Placers, false)
	for range 4 {
		s.wait()
	}
}

// starveShards cuts the directory's leader from a minority, whose shards keep their quorums and go on granting.
// A suspension cannot reach them, so it must not be acknowledged.
func (s *saboteur) starveShards() {
	directory := s.cluster.Ledger(s.cluster.Health(s.ctx).Leader(layout.Directory))
	others := slices.DeleteFunc(slices.Concat(s.minority, s.majority), func(p *localcluster.Process) bool { return p == directory })
	if directory != nil {
		s.network.stall(others[:len(s.minority)], servers{directory}, false)
	}
	var operator sync.WaitGroup
	operator.Go(func() { s.bar(client.StandingRequest{Standing: client.Suspended}, s.suspended...) })
	s.wait()
	s.wait()
	s.network.heal()
	operator.Wait()
}

// outvote is the sequence that loses committed entries in plain Raft. A bare majority commits while the minority
// lags. Then one of the majority forgets, and can reach only the laggards, with whom it makes a quorum.
func (s *saboteur) outvote(forget func(*localcluster.Process)) {
	s.network.stall(s.minority, s.majority, false)
	s.wait()
	s.wait()
	forgetful, rest := s.majority[:1], s.majority[1:]
	s.kill(forgetful)
	forget(forgetful[0])
	s.network.stall(slices.Concat(s.minority, forgetful), rest, false)
	s.start(forgetful)
	s.wait()
	s.wait()
}

// restartEverything kills every server. A minority of the ledgers comes back first, with old or empty disks.
func (s *saboteur) restartEverything() {
	s.kill(s.cluster.Processes())
	for _, p := range s.minority {
		[]func(*localcluster.Process){s.wipe, s.rollBack}[s.dice.IntN(2)](p)
	}
	s.start(slices.Concat(s.minority, s.majority[:1], s.cluster.Placers))
	s.wait()
}

// restartMajority kills every ledger. A bare majority must serve again while the rest are gone.
func (s *saboteur) restartMajority() {
	s.kill(s.cluster.Ledgers)
	s.start(s.majority)
	s.awaitService("the majority serves")
}

// awaitService waits for a key, and for an answer that needs the directory and each running job's shard.
func (r *recorder) awaitService(what string) {
	r.t.Helper()
	since := Span{Answered: r.now()}
	r.await(what, func() (dealt bool) {
		r.write(func(h *History) {
			for _, j := range h.Jobs {
				dealt = dealt || len(j.Deals) > 0 && last(j.Deals).After(since)
			}
		})
		if !dealt {
			return false
		}
		jobs, err := r.operator.Jobs(r.ctx)
		return err == nil && !slices.ContainsFunc(jobs, func(job client.JobStatus) bool { return job.Problem != "" })
	})
}

// rollBackAll takes every ledger back to the start of the storm, then by just a moment, and then to an empty disk.
func (s *saboteur) rollBackAll() {
	onOldDisks := s.runOnOldDisks
	if s.sharing { // A bucket has the newest entries in its marks, so taking its logs away might stop nothing.
		onOldDisks = func() { s.catchUp(s.rollBack) }
	}
	onOldDisks()
	s.heal()
	s.copyDisks()
	s.awaitService("the restarted ledgers serve")
	onOldDisks()
	s.heal()
	s.catchUp(s.wipe)
}

// catchUp harms every disk, and gives the operator's word once the ledgers have their logs back from the store.
func (s *saboteur) catchUp(harm func(*localcluster.Process)) {
	s.kill(s.cluster.Ledgers)
	for _, p := range s.cluster.Ledgers {
		harm(p)
	}
	s.start(s.cluster.Processes())
	s.signal(s.cluster.Processes(), syscall.SIGCONT)
	s.await("every log has a leader, and the status asks for the operator's word", func() bool {
		problems := strings.Join(s.cluster.Health(s.ctx).Problems(), "\n")
		return strings.Contains(problems, "capline cluster vouch") && !strings.Contains(problems, "no leader")
	})
	s.wait() // for the last shard's report
	must(s.t, s.operator.Vouch(s.ctx))
	s.awaitService("the ledgers that caught up serve")
}

// runOnOldDisks lasts until customers have been told, and then gives only a majority their true disks back.
// The store's logs are away meanwhile, or the ledgers would catch up from those.
func (s *saboteur) runOnOldDisks() {
	s.kill(s.cluster.Ledgers)
	s.write(func(*History) { s.rolledBackUntil = Never })
	end, latest := s.blackout(), s.imageDisks()
	for _, p := range s.cluster.Ledgers {
		s.rollBack(p)
	}
	config, err := setup.LoadLedger(s.cluster.Ledgers[0].Config)
	must(s.t, err)
	logs, away := filepath.Join(config.Blobs, "logs"), filepath.Join(s.t.TempDir(), "logs")
	must(s.t, os.Rename(logs, away))
	s.start(s.cluster.Ledgers)
	before := s.refusals.Load()
	s.await("customers are told of the rollback", func() bool { return s.refusals.Load() > before })
	s.wait()
	s.kill(s.cluster.Ledgers)
	must(s.t, errors.Join(os.RemoveAll(logs), os.Rename(away, logs)))
	end()
	s.write(func(*History) { s.rolledBackUntil = s.now() })
	for _, p := range s.majority {
		s.putDisk(p, latest[p])
	}
	s.start(s.cluster.Ledgers)
	s.awaitService("the true disks serve")
}

// takeStoreAway unmounts the store's folder, as it were, and restarts a minority of the ledgers meanwhile.
func (s *saboteur) takeStoreAway() {
	config, err := setup.LoadLedger(s.cluster.Ledgers[0].Config)
	must(s.t, err)
	must(s.t, os.Rename(config.Blobs, config.Blobs+".away"))
	end := s.blackout()
	s.wait()
	s.kill(s.minority)
	s.start(s.minority)
	for range 3 {
		s.wait()
	}
	end()
	must(s.t, os.Rename(config.Blobs+".away", config.Blobs)) // This fails if a server has made a store of its own.
	s.awaitService("the store's return is noticed")
}
