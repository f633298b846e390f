package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// sequencesVariable says how many seeds TestTheOperatorsSequences runs. It is no flag, since each runs in a process of its own.
const sequencesVariable = "CAPLINE_SIM_SEQUENCES"

func TestTheOperatorsSequences(t *testing.T) {
	t.Parallel()
	for seed := range must.Get(strconv.ParseUint(cmp.Or(os.Getenv(sequencesVariable), "3"), 10, 64)) {
		t.Run(fmt.Sprintf("%05d", seed), func(t *testing.T) {
			play(t, 3, func(w *world) {
				w.open()
				s := &sequence{world: w, dice: rand.New(rand.NewPCG(seed, 0)), whim: rand.New(rand.NewPCG(seed, 1)), fleet: w.addKeepers("owner", 5)}
				for range 2 {
					s.episode()
				}
			})
		})
	}
}

// A sequence is a cluster's life under random changes, restarts, restores and rollbacks.
type sequence struct {
	*world
	// dice decides what befalls the cluster, and whim how the operator goes about it.
	dice, whim *rand.Rand
	fleet      keepers
	// archived has the jobs whose archives the store has never lost.
	archived []*client.Job
}

// episode runs a job after a backup and an image, and then has a disaster.
func (s *sequence) episode() {
	s.changeLedgers()
	s.fleet.order((*agent.Agent).Pause)
	upload, err := s.submit(s.ctx, s.customer)
	if client.CodeOf(err) == client.Refused && len(s.backups) > 0 { // once, after a loss
		upload, err = s.submit(s.ctx, s.customer)
	}
	s.demand(err, "submitting")
	if s.whim.IntN(4) == 0 {
		s.moveHouse()
	}
	for had := len(s.backups); len(s.backups) == had; time.Sleep(time.Second) {
		s.backUp()
	}
	before, forgetful := s.takeImage(), s.fleet[0].identity.Load()
	s.fleet.order((*agent.Agent).Resume)
	if s.awaitEnd(upload); s.dice.IntN(2) == 0 { // It is a rerun that may be lost.
		s.archived, before = append(s.archived, upload), s.takeImage()
		s.awaitEnd(must.Get(s.customer.Rerun(s.ctx, upload, client.RerunOptions{Checks: 2})).Job)
	}
	if s.dice.IntN(3) == 0 {
		s.loseNothing(upload)
	} else {
		s.loseARun(upload, before, forgetful)
	}
	for _, j := range s.archived {
		if _, err := s.customer.Transcript(s.ctx, j.ID()); err != nil || must.Get(s.customer.Status(s.ctx, j.ID())).State != client.Finished {
			s.failf("the archived job %s is not whole: %v", j.ID(), err)
		}
	}
}

// changeLedgers adds some, and removes each again that never starts or soon dies.
func (s *sequence) changeLedgers() {
	for range s.dice.IntN(3) {
		s.awaitHealth(func(h layout.Health) bool { // The command refuses until then.
			_, err := h.Layout.Add("next:1")
			return err == nil
		})
		added := s.join(layout.Layout.Add)
		if fate := s.dice.IntN(3); fate == 0 {
			added.start()
		} else {
			if fate == 1 {
				added.start()
				time.Sleep(between(s.dice, 0, 1500*time.Millisecond))
				kill(added)
			}
			s.removeLast()
		}
		s.waitOrNot()
	}
}

// removeLast removes the newest ledger, which is down. If it died just as it took a vote beside one that was removed before it,
// that group has no quorum. Then, and only then, the command must fail, and work once the ledger has been started, as it advises.
func (w *world) removeLast() (refused bool) {
	time.Sleep(5 * time.Second)
	last, alive := w.ledgers[len(w.ledgers)-1], w.ledgers[:len(w.ledgers)-1]
	remove := func(l layout.Layout) (layout.Layout, error) { return l.Remove(last.config.Node) }
	if stuck := groupsHalfDead(w.health(), alive, last.config.Node); len(stuck) > 0 {
		if refused = true; !slices.Contains(stuck, layout.Directory) { // That one could not even refuse.
			if _, err := w.changeLayout(remove); !errors.Is(err, mesh.ErrNoQuorum) {
				w.failf("groups %v have no quorum, and a removal gives %v", stuck, err)
			}
		}
		last.start()
		w.awaitHealth(func(h layout.Health) bool { return len(h.Layout.Nodes) == len(w.ledgers) }) // The earlier one has left.
		kill(last)
		time.Sleep(5 * time.Second)
	}
	_, err := w.insistOnLayout(remove)
	w.demand(err, "removing a ledger")
	w.ledgers = alive
	return refused
}

// groupsHalfDead lists those in which a ledger votes, and no more than half of the voters are among the living.
func groupsHalfDead(h layout.Health, alive []*program, voter layout.NodeID) (groups []ident.Shard) {
	for _, group := range h.Layout.Groups {
		if slices.ContainsFunc(alive, func(witness *program) bool {
			r, _ := h.Replica(witness.config.Node, group.ID)
			living := slices.DeleteFunc(slices.Clone(alive), func(p *program) bool { return !slices.Contains(r.Voters, p.config.Node) })
			return slices.Contains(r.Voters, voter) && 2*len(living) <= len(r.Voters)
		}) {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

// A lookout closes seen at the first line of a story that matches.
type lookout struct {
	io.Writer
	wanted *regexp.Regexp
	seen   chan struct{}
}

func (l *lookout) Write(line []byte) (int, error) {
	if l.wanted != nil && l.wanted.Match(line) {
		l.wanted = nil
		close(l.seen)
	}
	return l.Writer.Write(line)
}

func TestALedgerThatDiesAsItTakesADeadOnesPlaceIsRemovedOnceItHasBeenStarted(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		first := w.join(layout.Layout.Add)
		first.start()
		w.awaitWhole()
		kill(first)
		bothVote := &lookout{w.out, regexp.MustCompile(`group=[1-9] voters="[^"]*node 4 [^"]*node 5 `), make(chan struct{})}
		w.story.mu.Lock()
		w.out = bothVote
		w.story.mu.Unlock()
		second := w.join(func(l layout.Layout, addr string) (layout.Layout, error) { return l.Replace(first.config.Node, addr) })
		w.ledgers = append(w.ledgers[:3], second)
		second.start()
		<-bothVote.seen
		if kill(second); !w.removeLast() {
			w.failf("no group lost its quorum")
		}
		w.awaitWhole()
	})
}

func (s *sequence) waitOrNot() {
	if s.whim.IntN(2) == 0 {
		s.awaitWhole()
	} else {
		time.Sleep(between(s.whim, 0, pick(s.whim, time.Second, 15*time.Second)))
	}
}

// awaitWhole lets the status name a job whose archive went back with the store, and that a spared ledger remembers.
func (s *sequence) awaitWhole() {
	isTrulyLost := func(problem string) bool {
		_, rest, advised := strings.Cut(problem, "the operator must put ")
		key, _, _ := strings.Cut(rest, " ")
		return advised && s.storeNow()[key] == nil && !slices.ContainsFunc(s.archived, func(j *client.Job) bool { return strings.Contains(key, j.ID().String()) })
	}
	for began := time.Now(); ; time.Sleep(time.Second) {
		if problems := slices.DeleteFunc(s.health().Problems(), isTrulyLost); len(problems) == 0 {
			return
		} else if time.Since(began) > 10*time.Minute {
			s.failf("the cluster does not become whole: %q", problems)
		}
	}
}

func (s *sequence) beLate() {
	time.Sleep(between(s.dice, 0, pick(s.dice, time.Second, 2*muster.Patience)))
}

// reinstall restores onto the first three hosts, which are down.
func (w *world) reinstall(from string, options backup.Options) {
	w.ledgers = w.ledgers[:3]
	for _, p := range w.ledgers {
		options.Addrs = append(options.Addrs, p.addr.String())
	}
	w.say("the operator restores %s", from)
	w.demand(w.tryInstalling(from, options), "restoring")
}

func (s *sequence) stopLedgers() (restart func()) {
	killAll(s.ledgers[3:])
	return killAll(s.ledgers[:3])
}

// moveHouse gives every ledger of a sound cluster an empty disk, which must cost it no job.
func (s *sequence) moveHouse() {
	s.awaitWhole()
	restart := killAll(s.ledgers)
	for _, p := range s.ledgers {
		p.volume = &volume{replicasim.NewDisk(s.plan.seed), s.newFolder()}
	}
	restart()
	time.Sleep(15 * time.Second) // in which each log says that it has caught up
	s.vouch()
	s.waitOrNot()
}

// restoreAny restores any backup so far. The operator may break that off, and begin again.
func (s *sequence) restoreAny() {
	restart, from := s.stopLedgers(), pick(s.dice, s.backups...)
	s.reinstall(from, backup.Options{})
	restart()
	if s.whim.IntN(4) == 0 {
		time.Sleep(between(s.whim, 0, 15*time.Second))
		s.restoreAny()
	} else {
		s.waitOrNot()
	}
}

func (s *sequence) loseNothing(upload *client.Job) {
	back := s.fleet.kill()
	if s.dice.IntN(2) == 0 {
		s.restoreAny()
		s.vouch()
	} else {
		killAll(s.servers())()
	}
	rerun := must.Get(s.customer.Rerun(s.ctx, upload, client.RerunOptions{})).Job
	s.beLate()
	back()
	s.awaitEnd(rerun)
	s.expectNoAlarm()
	s.archived = append(s.archived, upload, rerun)
}

// loseARun puts the store back, and each ledger or not. One machine goes back too, and comes first.
func (s *sequence) loseARun(upload *client.Job, before image, forgetful *agent.Identity) {
	cheat, honest, keys := s.fleet[:1].kill(), s.fleet[1:].kill(), s.fleet.keys()
	s.fleet[0].identity.Store(forgetful)
	for i, disk := range s.takeImage().disks {
		if s.dice.IntN(4) == 0 {
			before.disks[i] = disk
		}
	}
	inTurn(killAll(s.placers), s.putBack(before), cheat)()
	s.beLate()
	if s.dice.IntN(2) == 0 {
		honest()
		honest = func() {}
		time.Sleep(10 * time.Second)
	}
	s.restoreAny()
	// A ledger that was spared may have mended the loss. The rerun is then charged for all.
	rerun, err := s.customer.Rerun(s.ctx, upload, client.RerunOptions{})
	s.beLate()
	honest()
	time.Sleep(30 * time.Second)
	s.vouch() // The operator may be wrong, and the machines have had their say.
	time.Sleep(30 * time.Second)
	if s.fleet.keys() > keys && (err != nil || !s.knowsEveryRun(upload, rerun.Job)) {
		s.failf("%d keys have left of documents whose run was lost", s.fleet.keys()-keys)
	}
	if s.hasVerdict() {
		s.failf("the restored cluster has stopped")
	}
}

func (s *sequence) knowsEveryRun(upload, last *client.Job) bool {
	runs := 1
	if slices.Contains(s.archived, upload) {
		runs++
	}
	return must.Get(s.customer.Status(s.ctx, upload.ID())).State == client.Finished && int(must.Get(s.customer.Status(s.ctx, last.ID())).Rerun.Earlier) == runs
}
