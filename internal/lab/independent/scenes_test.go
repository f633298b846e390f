//go:build unix

package independent

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
)

// A scene is one job on an honest fleet, which is put in a plight that a storm does not reach. Every promise is checked too.
type scene struct {
	*saboteur
	fleet    *fleet
	customer *client.Client
	stopWork func()
}

func playScene(t *testing.T, play func(*scene)) {
	t.Parallel()
	r := newRecorder(t, clustertest.Start(t, localcluster.Options{}), *firstSeed)
	working, stop := context.WithCancel(r.ctx)
	s := &scene{saboteur: &saboteur{recorder: r, dice: r.dice(7)}, fleet: &fleet{recorder: r, ctx: working}, customer: r.connect(r.cluster.CustomerToken, patience)}
	s.stopWork = func() { stop(); s.fleet.running.Wait() }
	defer s.stopWork()
	play(s)
	s.stopWork()
	r.closeBooks(s.customer)
	r.judge()
}

func (s *scene) awaitStatus(o *order, what string, holds func(client.JobStatus) bool) (status client.JobStatus) {
	s.t.Helper()
	s.await(what, func() bool {
		var err error
		status, err = s.status(s.ctx, s.customer, o)
		must(s.t, err)
		return holds(status)
	})
	return status
}

func (s *scene) crashLedgers() {
	s.kill(s.cluster.Ledgers)
	s.start(s.cluster.Ledgers)
}

// A thinConn is slow, so that an upload is still under way when it is cut.
type thinConn struct {
	net.Conn
	pace func(bytes int)
	cut  *atomic.Bool
}

func (c thinConn) Write(p []byte) (int, error) {
	if c.pace(len(p)); c.cut.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func TestAnUploadThatBreaksOffIsDealtAsFarAsItCameAndThenResumed(t *testing.T) {
	playScene(t, func(s *scene) {
		credential, _ := s.placerCredential()
		s.fleet.start(s.enroll("home", 60, 1), honest)
		s.fleet.start(s.enroll("giant", 1, 40), honest)
		s.fleet.grab(s.enroll("grabber", 1, 12), s.dialLedgers(s.fleet.ctx, credential))
		s.paddings = []int{10_000}
		o, err := s.prepare(s.dice, 4000, client.JobOptions{Cap: client.Percent(20)})
		must(s.t, err)

		cut, pace := new(atomic.Bool), throttle(40_000_000)
		login, err := s.customer.SharedLogin(s.ctx, s.t.TempDir())
		must(s.t, err)
		thin, err := client.New(login, client.Options{Patience: 2 * time.Second, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return thinConn{conn, pace, cut}, err
		}})
		must(s.t, err)
		defer thin.Close()
		// Nothing is dealt until a window's worth has arrived, which is 1,024 groups.
		// On a busy machine the client's patience can run out before the cut. It then carries on, as its user would.
		for !cut.Load() {
			if _, err := thin.Submit(s.ctx, o.Job, o.input, func(p client.Progress) { cut.Store(p.Groups > 1500) }); client.CodeOf(err) != client.Unavailable {
				s.t.Fatalf("the upload did not break off as planned: %v", err)
			}
		}
		s.awaitStatus(o, "it has results", func(status client.JobStatus) bool { return status.Accepted > 0 })
		s.crashLedgers()
		status := s.awaitStatus(o, "it says why it stands still", func(status client.JobStatus) bool { return strings.Contains(status.Reason, "upload") })
		if s.t.Logf("%d groups are uploaded, and %d accepted: %s", status.Stored, status.Accepted, status.Reason); status.Stored == status.Terms.Groups || status.State.Ended() {
			s.t.Errorf("the job is %+v", status)
		}
		must(s.t, s.look(s.customer, o))
		must(s.t, s.submit(s.customer, o))
		must(s.t, s.follow(s.customer, o, s.dice, nil))
	})
}

// The module gives each document its own text as a label, so that results differ in length before they are padded.
func TestADocumentThatCrashesTheFunctionFailsAloneAfterFewReaders(t *testing.T) {
	module := functiontest.Build(t, functiontest.Probe)
	playScene(t, func(s *scene) {
		s.fleet.start(s.enroll("home", 24, 1), honest)
		crashing := set[string]{}
		documents := invent(s.dice, 120, func() []byte { return []byte(strings.Repeat("x", 1+s.dice.IntN(200))) })
		for g := 0; g < len(documents); g += 15 {
			victim := &documents[g][s.dice.IntN(len(documents[g]))]
			victim.Bytes, crashing[victim.ID] = fmt.Append(nil, "panic ", marker), true
		}
		o, err := s.prepareOf(documents, client.JobOptions{Cap: client.Percent(60), Module: module})
		must(s.t, err)
		job := s.history.Jobs[o.ID()]
		for _, group := range documents {
			for _, document := range group {
				if labelled := job.RightLabels[document.ID] == rowOf(string(document.Bytes), 0); labelled == crashing[document.ID] {
					s.t.Fatalf("a local run makes %q of %q", job.RightLabels[document.ID], document.Bytes)
				}
			}
		}
		must(s.t, s.submit(s.customer, o))
		s.awaitStatus(o, "a failure is accepted", func(status client.JobStatus) bool { return status.Faulty > 0 })
		s.crashLedgers()
		must(s.t, s.follow(s.customer, o, s.dice, nil))
		s.stopWork()
		readers := map[uint32]set[ident.Enrollment]{}
		for owner, groups := range job.exposure(nil, Never) {
			for group := range groups {
				add(readers, group, owner)
			}
		}
		for group := range job.Faulty {
			if len(readers[group]) > 4 {
				s.t.Errorf("group %d, which crashes the function, was shown to %d owners", group, len(readers[group]))
			}
		}
	})
}

// The owners who stay could finish at the cap, but not at half of it.
func TestAnOutageOfMostOfTheFleetDoesNotMoveTheLimit(t *testing.T) {
	if !*withLargeJobs {
		t.Skip("this takes minutes, so it needs -large")
	}
	playScene(t, func(s *scene) {
		s.fleet.start(s.enroll("stayer", 50, 1), honest)
		present, leave := context.WithCancel(s.fleet.ctx)
		leavers := &fleet{recorder: s.recorder, ctx: present}
		defer leavers.running.Wait()
		defer leave()
		away := leavers.start(s.enroll("leaver", 90, 1), honest)
		o, err := s.prepare(s.dice, 4000, client.JobOptions{Cap: client.Percent(10)})
		must(s.t, err)
		must(s.t, s.submit(s.customer, o))
		s.awaitStatus(o, "it has results", func(status client.JobStatus) bool { return status.Accepted > 0 })
		leave()
		for second := 0; second < 160 && sleep(s.ctx, time.Second); second++ {
			if status, err := s.status(s.ctx, s.customer, o); err != nil || status.State.Ended() {
				s.t.Fatalf("without most of its owners the job is %+v, %v", status, err)
			}
			if second == 140 {
				s.crashLedgers()
			}
		}
		s.fleet.start(away, honest)
		must(s.t, s.follow(s.customer, o, s.dice, nil))
	})
}

// Owners' budgets last for four or five runs. Each run meets a crash. The second follows a merge, and is deleted.
func TestRerunsShareOneCapUntilOneIsHeldUnread(t *testing.T) {
	playScene(t, func(s *scene) {
		s.fleet.start(s.enroll("home", 40, 1), honest)
		s.fleet.start(s.enroll("giant", 1, 30), honest)
		aliases := s.fleet.start(s.enroll("alias", 2, 6), honest)
		o, err := s.prepare(s.dice, 100, client.JobOptions{Cap: client.Percent(40)})
		must(s.t, err)
		must(s.t, s.submit(s.customer, o))
		for input, run := o, uint32(1); ; run++ {
			status := s.awaitStatus(o, fmt.Sprint("run ", run, " deals or is held"), func(status client.JobStatus) bool {
				return status.Grants > 0 || status.State == client.Held
			})
			if s.crashLedgers(); status.State == client.Held {
				if s.t.Log(status.Reason); run < 4 || !strings.ContainsAny(status.Reason, "0123456789") {
					s.t.Errorf("run %d is %+v", run, status)
				}
				s.note(o.ID(), func(j *Job) { j.Starved = true })
				s.awaitStatus(o, "the new leader answers", func(client.JobStatus) bool { return true })
				s.wait()
				must(s.t, s.recorder.cancel(s.customer, o))
				return
			}
			must(s.t, s.follow(s.customer, o, s.dice, nil))
			switch run {
			case 1:
				s.merge(aliases...)
			case 2:
				must(s.t, s.lookLast(s.customer, o))
				s.delete(s.customer, o)
			}
			o, err = s.rerun(s.customer, input, o, client.RerunOptions{Function: &client.Function{Cost: 1 + run}})
			must(s.t, err)
		}
	})
}
