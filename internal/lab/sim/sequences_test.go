package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/muster"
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
				s := &sequence{world: w, dice: rand.New(rand.NewPCG(seed, 0)), fleet: w.addKeepers("owner", 5)}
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
	dice  *rand.Rand
	fleet keepers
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
	s.backUp()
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
		added := s.join(layout.Layout.Add)
		if fate := s.dice.IntN(3); fate == 0 {
			added.start()
		} else {
			if fate == 1 {
				added.start()
				time.Sleep(between(s.dice, 0, 1500*time.Millisecond))
				kill(added)
			}
			time.Sleep(5 * time.Second)
			must.Get(s.changeLayout(func(l layout.Layout) (layout.Layout, error) { return l.Remove(added.config.Node) }))
			s.ledgers = s.ledgers[:len(s.ledgers)-1]
		}
		s.awaitWhole()
	}
}

// awaitWhole lets the status name a job whose archive went back with the store, and that a spared ledger remembers.
func (s *sequence) awaitWhole() {
	isTrulyLost := func(problem string) bool {
		_, rest, advised := strings.Cut(problem, "the operator must put ")
		key, _, _ := strings.Cut(rest, " ")
		return advised && s.storeNow()[key] == nil && !slices.ContainsFunc(s.archived, func(j *client.Job) bool { return strings.Contains(key, j.ID().String()) })
	}
	for len(slices.DeleteFunc(s.health().Problems(), isTrulyLost)) > 0 {
		time.Sleep(time.Second)
	}
}

func (s *sequence) beLate() {
	time.Sleep(between(s.dice, 0, pick(s.dice, time.Second, 2*muster.Patience)))
}

// restoreAny restores any backup so far, onto the first three hosts.
func (s *sequence) restoreAny() {
	killAll(s.ledgers[3:])
	s.ledgers = s.ledgers[:3]
	var options backup.Options
	for _, p := range s.ledgers {
		options.Addrs = append(options.Addrs, p.addr.String())
	}
	restart, dir := killAll(s.ledgers), filepath.Join(s.newFolder(), "restored")
	must.Get(backup.Restore(dir, pick(s.dice, s.backups...), s.ledgers[0].config, options))
	s.mount(dir)
	restart()
	s.awaitWhole()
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
	if s.fleet.keys() > keys && (err != nil || !s.knowsEveryRun(upload, rerun.Job)) {
		s.failf("%d keys have left of documents whose run was lost", s.fleet.keys()-keys)
	}
}

func (s *sequence) knowsEveryRun(upload, last *client.Job) bool {
	runs := 1
	if slices.Contains(s.archived, upload) {
		runs++
	}
	return must.Get(s.customer.Status(s.ctx, upload.ID())).State == client.Finished && int(must.Get(s.customer.Status(s.ctx, last.ID())).Rerun.Earlier) == runs
}
