package runner

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

func TestGoodWorkBringsTheRestsBackToTheShortest(t *testing.T) {
	mine, other := &setback{job: ident.Job{1}, faults: 5}, &setback{job: ident.Job{2}, faults: 5}
	m := &Runner{faults: 10, setbacks: []*setback{mine, other}}
	if m.noteGoodWork(&Task{Job: ident.Job{3}}); m.faults != 10 {
		t.Error("the built-in function spoke for the sandbox")
	}
	if m.noteGoodWork(&Task{Job: mine.job, Function: spec.Spec{Module: spec.Hash{1}}}); m.faults != 0 || mine.faults != 0 || other.faults != 5 {
		t.Errorf("the machine has %d faults, the job %d and another %d", m.faults, mine.faults, other.faults)
	}
}

func TestTheFirstRestFromAJobLastsFifteenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, job := newBench(t.Context(), Config{}), ident.Job{1}
		m.loop.Change(func() { m.restFrom(job, function.ErrSandbox) })
		for _, step := range []struct {
			after   time.Duration
			resting bool
		}{{14 * time.Second, true}, {2 * time.Second, false}} {
			time.Sleep(step.after)
			m.loop.Change(func() {
				if m.setbackOf(job).resting != step.resting {
					t.Errorf("after a further %s, resting is %v", step.after, !step.resting)
				}
			})
		}
	})
}

func TestNoRestIsForgottenForThoseOfOtherJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 200
		m := newBench(t.Context(), Config{})
		m.loop.Change(func() {
			for i := range jobs {
				m.restFrom(ident.Job{1, byte(i)}, function.ErrSandbox)
			}
			if resting := m.AppendResting(nil); len(resting) != jobs {
				t.Errorf("it rests from %d jobs of %d", len(resting), jobs)
			}
		})
		time.Sleep(2 * time.Hour)
		m.loop.Change(func() {
			if m.restFrom(ident.Job{2}, function.ErrSandbox); len(m.setbacks) != 1 {
				t.Errorf("hours later it remembers %d jobs", len(m.setbacks))
			}
		})
	})
}
