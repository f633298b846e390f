package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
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
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// sequencesVariable says how many seeds TestTheOperatorsSequences runs. It is no flag, since each runs in a process of its own.
const sequencesVariable = "CAPLINE_SIM_SEQUENCES"

func TestTheOperatorsSequences(t *testing.T) {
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
	// spared is set in an episode whose rollback has left some ledger's disk alone.
	spared bool
}

// episode runs a job after a backup and an image, and then has a disaster.
func (s *sequence) episode() {
	s.spared = false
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

// salvage makes a backup of some ledgers, which are down. It reports whether that has every group.
func (w *world) salvage(ledgers []*program) (dir string, whole bool) {
	var disks []setup.LedgerConfig
	for _, p := range ledgers {
		disk := p.config
		disk.Data = w.copyFolder(p.volume.dir)
		w.demand(p.volume.disk.Export(disk.GroupsDir()), "reading a disk")
		disks = append(disks, disk)
	}
	dir = filepath.Join(w.newFolder(), "salvage")
	_, err := backup.Salvage(dir, disks)
	w.say("the operator salvages %s: %v", namesOf(ledgers), err)
	return dir, err == nil
}

// reinstall restores onto the first three hosts, which are down.
func (w *world) reinstall(from string, options backup.Options) backup.Restored {
	w.ledgers = w.ledgers[:3]
	config, dir := w.ledgers[0].config, filepath.Join(w.newFolder(), "restored")
	options.Store = setup.GuardStore(w.storeOf(w.visitor("restorer")), config.Blobs, config.Vault().Root())
	for _, p := range w.ledgers {
		options.Addrs = append(options.Addrs, p.addr.String())
	}
	restored, err := backup.Restore(dir, from, config, options)
	w.demand(err, "restoring")
	w.say("the operator restores %s, which is resumed: %t %s", from, restored.Resumed, restored.NotResumed)
	w.mount(dir)
	return restored
}

func (s *sequence) stopLedgers() (restart func()) {
	killAll(s.ledgers[3:])
	return killAll(s.ledgers[:3])
}

// moveHouse salvages every disk of a sound cluster, which must cost it no job.
func (s *sequence) moveHouse() {
	restart := s.stopLedgers()
	from, _ := s.salvage(s.ledgers)
	if restored := s.reinstall(from, backup.Options{}); !restored.Resumed || len(restored.Ended)+len(restored.Lost) > 0 {
		s.failf("a salvage of every disk ends jobs: %s", restored.NotResumed)
	}
	restart()
	s.waitOrNot()
}

// restoreAny restores any backup so far, or a salvage of some disks. The operator may break that off, and begin again.
func (s *sequence) restoreAny() {
	restart, from := s.stopLedgers(), pick(s.dice, s.backups...)
	if disks := slices.DeleteFunc(slices.Clone(s.ledgers), func(*program) bool { return s.whim.IntN(3) == 0 }); len(disks) > 0 && s.whim.IntN(2) == 0 {
		if salvaged, whole := s.salvage(disks); whole {
			from = salvaged
		}
	}
	resumed := s.reinstall(from, backup.Options{}).Resumed
	if restart(); s.whim.IntN(4) == 0 {
		time.Sleep(between(s.whim, 0, 15*time.Second))
		s.restoreAny()
	} else if !resumed { // That one is not whole before its fleet is back.
		if s.spared && !slices.Contains(s.backups, from) {
			s.giveUpRegisterIfTold(from)
		}
		s.waitOrNot()
	}
}

// giveUpRegisterIfTold follows a salvage of a disk that is later than the store, and so misses pieces of the register.
func (s *sequence) giveUpRegisterIfTold(from string) {
	time.Sleep(30 * time.Second)
	if slices.ContainsFunc(s.health().Problems(), func(p string) bool { return strings.Contains(p, "restore again with --register-lost") }) {
		restart := s.stopLedgers()
		s.reinstall(from, backup.Options{RegisterLost: true})
		restart()
	}
}

func (s *sequence) loseNothing(upload *client.Job) {
	back := s.fleet.kill()
	if s.dice.IntN(2) == 0 {
		s.restoreAny()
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
			before.disks[i], s.spared = disk, true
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
	if s.fleet.keys() > keys && (err != nil || !s.knowsEveryRun(upload, rerun.Job)) {
		s.failf("%d keys have left of documents whose run was lost", s.fleet.keys()-keys)
	}
	for s.hasVerdict() { // A salvage has resumed the history that went back.
		s.restoreAny()
		time.Sleep(30 * time.Second)
	}
}

func (s *sequence) knowsEveryRun(upload, last *client.Job) bool {
	runs := 1
	if slices.Contains(s.archived, upload) {
		runs++
	}
	return must.Get(s.customer.Status(s.ctx, upload.ID())).State == client.Finished && int(must.Get(s.customer.Status(s.ctx, last.ID())).Rerun.Earlier) == runs
}
