package agent

import (
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

func TestNoDistrustedResultIsSent(t *testing.T) {
	a := new(Agent)
	a.assemble()
	l := a.lane(1)
	finish := func(needs spec.Abilities) *task {
		done := &task{lane: l, work: work{Function: spec.Spec{Needs: needs}}}
		l.tasks = append(l.tasks, done)
		a.settle(done, exchange.Report{Sealed: []byte("result")}, 0)
		return done
	}
	other, waiting, unanswered := finish(0), finish(spec.Tensors), finish(spec.Tensors)
	a.move(unanswered, reported)
	a.Distrust(func(f spec.Spec) bool { return f.Needs != 0 })
	a.move(unanswered, finished) // Its letter was lost.

	var letter exchange.Request
	a.enclose(&letter, l, false, exchange.MaxGrants)
	if len(letter.Reports) != 3 || other.report.Sealed == nil {
		t.Fatalf("the letter has %+v", letter.Reports)
	}
	for _, report := range letter.Reports[1:] {
		if report.Failure != exchange.Disowned || report.Sealed != nil {
			t.Errorf("the letter has %+v", report)
		}
	}
	for _, done := range []*task{other, waiting, unanswered} {
		a.move(done, withheld)
	}
	if a.uplink.waiting != 0 {
		t.Errorf("%d bytes still count as waiting", a.uplink.waiting)
	}
}
