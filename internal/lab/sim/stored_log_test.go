package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/replica/replicasim"
)

// Each piece of a log from before a deletion may have the job's sealed results. A new leader must not start the wait again.
func TestADeletionReachesTheStoredLogsInTwelveMinutesThoughLeadersKeepChanging(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.finish(w.customer)
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		deleted, before := time.Now(), w.storeNow()
		for _, p := range slices.Concat(w.ledgers, w.ledgers[:1]) {
			time.Sleep(150 * time.Second)
			kill(p)()
		}
		time.Sleep(time.Until(deleted.Add(12 * time.Minute)))
		pieces := 0
		for key := range before {
			if !isUnder(key, "logs") {
				continue
			}
			if pieces++; w.storeNow()[key] != nil {
				w.failf("%s is still in the store", key)
			}
		}
		if pieces == 0 {
			w.failf("the store had no log")
		}
	})
}

// The manual's way on from a store that is lost for good, while the ledgers are not.
func TestLedgersFillAnEmptyStoreOnceItHasTheClustersIdentity(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.volunteer(2)
		w.account(client.Owner, "early")
		w.awaitWhole()
		identity := w.storeNow()
		maps.DeleteFunc(identity, func(key string, _ []byte) bool { return !strings.HasSuffix(key, "/identity") })
		w.takeStoreBack(nil)
		if time.Sleep(time.Minute); len(w.storeNow()) > 0 {
			w.failf("a store with no identity was written to")
		}
		w.takeStoreBack(identity)
		w.awaitWhole()
		time.Sleep(time.Minute)
		var restarts []func()
		for _, p := range w.ledgers {
			restarts = append(restarts, w.swapVolume(p, &volume{replicasim.NewDisk(w.plan.seed), w.newFolder()}))
		}
		inTurn(restarts...)()
		w.awaitWhole()
		owners := must.Get(w.operator.Accounts(w.ctx, client.Owner))
		if !slices.ContainsFunc(owners, func(a client.Account) bool { return a.Name == "early" }) {
			w.failf("the owners are %v", owners)
		}
		w.finish(w.customer)
	})
}
