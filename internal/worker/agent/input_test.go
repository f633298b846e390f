package agent

import (
	"testing"
	"time"

	"capline/internal/worker/runner"
)

func TestATaskThatHasAdvancedOutlastsALaterFailureOfItsInput(t *testing.T) {
	for advances, want := range map[bool]stage{true: missing, false: finished} {
		a := &Agent{runner: new(runner.Runner)}
		held := &task{lane: &lane{agent: a}}
		if a.miss(held, time.Second); advances {
			held.Advanced()
		}
		if a.miss(held, time.Hour); held.stage != want {
			t.Errorf("having advanced (%t), it is at stage %d", advances, held.stage)
		}
	}
}
