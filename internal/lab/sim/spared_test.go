package sim

import (
	"testing"
	"time"

	"capline/client"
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
		w.backUp()
		w.restoreFrom(0)
		time.Sleep(5 * time.Second)
		w.expectNoAlarm()
	})
}
