package agent

import (
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

func TestQuickCombinesDoNotMakeAMachineHoldLongGroupsAhead(t *testing.T) {
	t.Parallel()
	a := &Agent{log: silent, config: Config{Cores: 4, Memory: 4 << 30, Loader: &function.Loader{Memory: 4 << 30}}}
	a.assemble()
	a.pace.roundTrip = 50 * time.Millisecond
	aheadAfter := func(id ident.Task, worked time.Duration) int {
		for range 32 {
			held := &task{lane: &lane{agent: a}}
			held.Task = id
			held.Finished(exchange.Report{WorkedMicros: uint64(worked.Microseconds())}, 0)
		}
		most, _ := a.pace.ahead(a.config.Cores, false)
		return most
	}
	if n := aheadAfter(ident.CombineTask(0), 50*time.Millisecond); n != 0 {
		t.Errorf("before any group has ended it holds %d ahead", n)
	}
	aheadAfter(ident.GroupTask(0), 2*time.Minute)
	if n := aheadAfter(ident.CombineTask(0), 50*time.Millisecond); n != 0 {
		t.Errorf("with groups of two minutes it holds %d ahead", n)
	}
	if aheadAfter(ident.GroupTask(0), 50*time.Millisecond) == 0 {
		t.Error("it holds no short groups ahead")
	}
}
