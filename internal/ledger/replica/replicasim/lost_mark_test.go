package replicasim

import (
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/replica/internal/core"
)

func TestAGroupWhoseLogsAreAllSoundOutlastsTheLossOfItsMark(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.Run(2 * time.Second)
	f.mark = markCell{}
	f.Run(time.Minute)
	knownbugs.Expect(t, "lost-mark-stops-the-cluster", f.Leader() == 0, f.Status(1).Waiting)
}

// The replicas are then just as those above, so whatever would let those go on must not let these.
func TestAGroupThatHasGoneBackStaysStoppedIfItsMarkIsLost(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.Run(2 * time.Second) // so that each has seen the mark
	var images []Image
	for _, id := range f.all() {
		images = append(images, f.image(t, id))
	}
	f.timeToConfirm(t)
	for _, image := range images {
		f.ResumeImage(image)
	}
	f.mark = markCell{}
	f.mustHalt(t, core.MarkLost)
}
