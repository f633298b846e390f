package sim

import (
	"testing"
	"time"

	"capline/internal/ledger/backup"
)

func TestARestoreOnAnEmptyStoreKeepsTheWitnessThatWasChosenLast(t *testing.T) {
	playWitnessed(t, func(w *world) {
		const second = "s3://second-witness"
		w.choose(second)
		w.backUp()
		var restarts []func()
		for _, p := range w.ledgers {
			restarts = append(restarts, w.wipe(p))
			p.config.Data = p.volume.dir
		}
		time.Sleep(time.Second) // in which the writes that were on their way land
		w.takeStoreBack(nil)
		w.demand(w.tryInstalling(w.backups[0], backup.Options{RegisterLost: true}), "restoring")
		inTurn(restarts...)()
		w.awaitWhole()
		if has := w.health().Witness().Location; has != second {
			w.failf("the restored cluster's witness is %q", has)
		}
	})
}
