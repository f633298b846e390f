package sim

import (
	"testing"
	"time"

	"capline/client"
	"capline/internal/ledger/backup"
)

// No machine is left to prove it.
func TestALedgerThatARollbackSparedProvesItWhenItReturns(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		before := w.takeImage()
		w.account(client.Customer, "of the first history")
		killAll(w.ledgers)()
		w.awaitWhole()
		returns := kill(w.ledgers[2])
		before.disks[2] = w.takeImage().disks[2]
		w.putBack(before)()
		w.account(client.Customer, "of the second")
		w.expectNoAlarm()
		returns()
		w.expectStopped(nil, 0)
		w.expectProblem("Keep this ledger's disk")
		restart := killAll(w.ledgers)
		if salvaged, _ := w.salvage(w.ledgers); w.reinstall(salvaged, backup.Options{}).Resumed {
			w.failf("a salvage lets one of the histories go on")
		}
		restart()
		w.awaitWhole()
		time.Sleep(5 * time.Second)
		w.expectNoAlarm()
	})
}
