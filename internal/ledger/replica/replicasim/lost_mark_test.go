package replicasim

import (
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
)

func TestAGroupWhoseLogsAreAllSoundOutlastsTheLossOfItsMark(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.Run(2 * time.Second)
	f.mark = markCell{}
	f.Run(time.Minute)
	knownbugs.Expect(t, "lost-mark-stops-the-cluster", f.Leader() == 0, f.Status(1).Waiting)
}
