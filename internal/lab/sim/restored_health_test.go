package sim

import (
	"testing"
	"time"
)

func TestARestoredClusterMissesAPlacerThatHasNotComeBack(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.awaitWhole()
		w.backUp()
		back, restart := kill(w.placers[1]), killAll(w.ledgers)
		w.install(w.backups[0])
		restart()
		time.Sleep(30 * time.Second)
		w.expectProblem("is down, or reaches no ledger")
		back()
		w.awaitWhole()
	})
}
