package sim

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/ledger/escrow"
	"capline/internal/ledger/setup"
	jobs "capline/internal/proto/job"
)

func TestALostSegmentIsNamedBesideOneThatNoResultUses(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1536)
		w.awaitFinished(j)
		time.Sleep(5 * time.Second)
		stored := w.storeNow()
		maps.DeleteFunc(stored, func(key string, _ []byte) bool { return !strings.HasPrefix(key, jobs.SegmentsFolder) })
		used := slices.Sorted(maps.Keys(stored))[0]
		w.dropCopies()
		w.changeStore(func(blobs map[string][]byte) { blobs[jobs.Segment{2}.Key(j.ID())] = stored[used] }) // as a deposed leader leaves
		if time.Sleep(30 * time.Second); len(w.health().Problems()) > 0 {
			w.failf("the status says %q", w.health().Problems())
		}
		w.changeStore(func(blobs map[string][]byte) { delete(blobs, used) })
		time.Sleep(30 * time.Second)
		w.expectProblem(used)
		w.changeStore(func(blobs map[string][]byte) { blobs[used] = stored[used] })
		w.awaitWhole()
	})
}

// dropCopies leaves the ledgers as ten quiet minutes would.
func (w *world) dropCopies() {
	for _, p := range w.ledgers {
		for _, file := range escrow.SoundFiles(setup.LedgerConfig{Data: p.volume.dir}.CopiesDir()) {
			w.demand(os.Remove(file), "removing a copy")
		}
	}
}
