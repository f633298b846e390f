package replicasim

import (
	"testing"
	"time"
)

func TestAnEmptyDiskAndALaggingOneWaitForTheSoundOneThoughTheMarkWentBack(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	sound, old := f.Leader(), f.store.contents()
	emptied, lagging := f.others(sound)[0], f.others(sound)[1]
	f.Kill(lagging)
	f.timeToConfirm(t)
	f.Kill(sound)
	f.Wipe(emptied)
	f.store.objects = old
	f.Start(emptied)
	f.Start(lagging)
	if f.RunUntil(time.Minute, func() bool { return f.Leader() != 0 }) {
		t.Fatal(f.Describe())
	}
	f.Start(sound)
	f.timeToConfirm(t)
	f.mustSettle(t)
}
