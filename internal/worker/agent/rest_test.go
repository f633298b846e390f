package agent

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
	a := &Agent{faults: 10, setbacks: []*setback{mine, other}}
	if a.noteGoodWork(&task{job: ident.Job{3}}); a.faults != 10 {
		t.Error("the built-in function spoke for the sandbox")
	}
	if a.noteGoodWork(&task{job: mine.job, function: spec.Spec{Module: spec.Hash{1}}}); a.faults != 0 || mine.faults != 0 || other.faults != 5 {
		t.Errorf("the machine has %d faults, the job %d and another %d", a.faults, mine.faults, other.faults)
	}
}

func TestTheFirstRestFromAJobLastsFifteenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, job := &Agent{ctx: t.Context(), log: silent, config: Config{Loader: new(function.Loader)}}, ident.Job{1}
		a.change(func() { a.restFrom(job, function.ErrSandbox) })
		for _, step := range []struct {
			after   time.Duration
			resting bool
		}{{14 * time.Second, true}, {2 * time.Second, false}} {
			time.Sleep(step.after)
			a.change(func() {
				if a.setbackOf(job).resting != step.resting {
					t.Errorf("after a further %s, resting is %v", step.after, !step.resting)
				}
			})
		}
	})
}
