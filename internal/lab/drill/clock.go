package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/scenario"
)

const (
	// Each tick passes over the jobs, so thousands of them make it longer.
	tick, tickPerJob = 5 * time.Millisecond, 20 * time.Microsecond
	// heldLongEnough is how long a job must stay held for that to count as its end.
	heldLongEnough = 10 * time.Second
)

// A cue is something that happens once, at a moment.
type cue struct {
	name string
	due  func(elapsed time.Duration, percent float64) bool
	// act returns when it is over, a fault's undoing included.
	act func(ctx context.Context) error

	byPercent bool
	begun     bool
	over      atomic.Bool
}

func at(moment scenario.Moment, name string, act func(context.Context) error) *cue {
	return &cue{name: name, due: moment.Reached, act: act, byPercent: moment.Kind == scenario.AtPercent}
}

// play runs the drill from the first submit to its end or its deadline.
func (r *run) play(ctx context.Context) error {
	playing, stop := context.WithCancel(ctx)
	var actors sync.WaitGroup
	defer actors.Wait()
	defer stop()
	pacer := &pacer{}
	cues := r.cues(pacer, &actors)
	meter := startMeter(r.stage)
	r.mu.Lock()
	r.start, r.lastEvent = time.Now(), time.Now()
	r.mu.Unlock()
	r.notef("the clock starts")

	for ; ctx.Err() == nil; sleep.For(ctx, max(tick, tickPerJob*time.Duration(len(r.jobs)))) {
		elapsed, standing := time.Since(r.start), r.standing()
		for _, c := range cues {
			if !c.begun && c.due(elapsed, standing.percent()) {
				c.begun = true
				actors.Go(func() {
					if err := c.act(playing); err != nil {
						r.abortOn(playing, fmt.Errorf("%s: %w", c.name, err))
					} else if playing.Err() == nil {
						c.over.Store(true)
					}
				})
			}
		}
		pacer.set(standing.open, slices.ContainsFunc(cues, func(c *cue) bool { return c.byPercent && !c.begun }))
		meter.sample()
		r.noteAccepted(elapsed)
		r.progressf("%5.1f%% accepted, %d jobs open, %d held, %d keys received", standing.percent(), standing.open, standing.held, r.stage.Fleet.Tally().Tasks)

		end, waiting := r.ending(cues)
		if len(waiting) > 0 && elapsed < r.cast.Deadline.Duration() {
			continue
		}
		meter.finish(&r.summary, r.start)
		r.spent = meter.spent
		if given, peak := r.cast.Cluster.LedgerMiB, r.summary.Ledgers.PeakMiB; given > 0 && peak > given {
			r.broke("a ledger took %d MiB of memory, and was given %d", peak, given)
		}
		r.stopClock(end, waiting)
		return nil
	}
	return ctx.Err()
}

// noteAccepted gives each second that has ended the groups that customers last saw accepted.
func (r *run) noteAccepted(elapsed time.Duration) {
	for series := &r.summary.AcceptedBySecond; len(*series) < int(elapsed/time.Second); {
		var accepted int64
		for _, job := range r.jobs {
			accepted += int64(job.View().Status.Accepted)
		}
		*series = append(*series, accepted)
	}
}

func (r *run) stopClock(end time.Time, waiting []string) {
	const listed = 8
	if len(waiting) > listed {
		waiting = append(waiting[:listed], fmt.Sprintf("%d more", len(waiting)-listed))
	}
	if len(waiting) > 0 {
		end = time.Now()
		r.broke("deadline: after %v s the drill still waited for %s", r.cast.Deadline, strings.Join(waiting, "; "))
	} else if took := end.Sub(r.start); took > r.cast.Deadline.Duration() {
		r.broke("deadline: the drill took %.2f s, and deadline_s is %v", took.Seconds(), r.cast.Deadline)
	}
	r.summary.StartedNs, r.summary.Seconds = r.start.UnixNano(), end.Sub(r.start).Seconds()
	r.notef("the clock stops; reading the results and checking")
}

// ending lists what the drill still waits for. If that is nothing, it gives the time of the last thing.
func (r *run) ending(cues []*cue) (end time.Time, waiting []string) {
	for _, c := range cues {
		if !c.over.Load() {
			waiting = append(waiting, c.name)
		}
	}
	r.mu.Lock()
	end = r.lastEvent
	r.mu.Unlock()
	for _, job := range r.jobs {
		view := job.View()
		settled := time.Unix(0, view.Since)
		mayStayHeld := view.State == scenario.Held && slices.Contains(r.cast.Jobs[job.Class].Expect, scenario.Held)
		if mayStayHeld {
			settled = settled.Add(heldLongEnough)
		}
		if view.Open() && (!mayStayHeld || time.Now().Before(settled)) {
			waiting = append(waiting, describe(job, view))
		}
		if settled.After(end) {
			end = settled
		}
	}
	return end, waiting
}

func describe(job *customer.Job, view customer.View) string {
	s := view.Status
	return fmt.Sprintf("%s (%s, %d of %d groups and %d of %d combines accepted)", job.Name, view.State, s.Accepted, job.Terms.Groups, s.CombinesAccepted, s.Combines)
}

// A standing sums up the jobs that are neither refused nor held.
type standing struct {
	accepted, groups int64
	// open counts the jobs that are running or held.
	open, held int
}

func (r *run) standing() (s standing) {
	for _, job := range r.jobs {
		view := job.View()
		if view.Open() {
			s.open++
		}
		if view.State == scenario.Held {
			s.held++
		} else if view.State != scenario.Refused {
			s.accepted, s.groups = s.accepted+int64(view.Status.Accepted), s.groups+int64(job.Terms.Groups)
		}
	}
	return s
}

func (s standing) percent() float64 { return 100 * float64(s.accepted) / float64(max(1, s.groups)) }

// A pacer spaces out customers' calls, so that however many jobs there are, following them costs the servers little.
type pacer struct {
	jobs    atomic.Int64
	closely atomic.Bool
}

func (p *pacer) set(jobs int, closely bool) {
	p.jobs.Store(int64(jobs))
	p.closely.Store(closely)
}

// betweenReads allows 40 calls a second in all.
func (p *pacer) betweenReads() time.Duration {
	return time.Duration(max(4, p.jobs.Load())) * 25 * time.Millisecond
}

// betweenGlances allows more while a moment in percent is still to come.
func (p *pacer) betweenGlances() time.Duration {
	if p.closely.Load() {
		return p.betweenReads() / 5
	}
	return p.betweenReads()
}
