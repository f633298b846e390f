package sim

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/worker/agent"
)

func TestARestoreKeepsTheResultsThatWereShownAfterItsCommand(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 3)
		fleet.order((*agent.Agent).Pause)
		before := must.Get(w.submit(w.ctx, w.customer))
		w.backUp()
		config, dir := w.ledgers[0].config, filepath.Join(w.newFolder(), "restored")
		store := setup.GuardStore(w.storeOf(w.visitor("restorer")), config.Blobs, config.Vault().Root())
		must.Get(backup.Restore(w.ctx, dir, w.backups[0], config, backup.Options{Store: store}))

		after := must.Get(w.submit(w.ctx, w.customer))
		var allow []func()
		for _, j := range []*client.Job{before, after} { // So only the shards' logs have them.
			allow = append(allow, w.refuse(refusal{prefix: "archives/" + j.ID().String()}))
		}
		fleet.order((*agent.Agent).Resume)
		for _, j := range []*client.Job{before, after} {
			for must.Get(w.customer.Status(w.ctx, j.ID())).Accepted < 4 {
				time.Sleep(time.Second)
			}
		}
		shown := [][]string{w.resultsOf(before), w.resultsOf(after)}
		restart := killAll(w.ledgers)
		time.Sleep(time.Minute)
		inTurn(allow...)()
		w.mount(dir)
		restart()
		w.awaitWhole()
		for i, j := range []*client.Job{before, after} {
			if now := w.resultsOf(j); len(now) == 0 || !slices.Equal(now, shown[i]) {
				w.failf("job %d had the results %q, and has %q", i, shown[i], now)
			}
		}
	})
}

func TestARestoreOnAnEmptyStoreEndsTheEarlierLedgersAtTheWitness(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.backUp()
		original := restore.Marks(nil, w.ledgers[0].config.Vault())
		restart := killAll(w.ledgers)
		time.Sleep(time.Second)
		w.changeStore(func(blobs map[string][]byte) { clear(blobs) })
		w.demand(w.tryInstalling(w.backups[0], backup.Options{RegisterLost: true}), "restoring")
		restart()
		w.persist("listing owners", func() error { _, err := w.operator.Accounts(w.ctx, client.Owner); return err })
		original.Witness.Store = storeLine{w.visitor("onlooker"), w.witnessAt(firstWitness)}
		if err := original.AtWitness().CheckUnretired(w.ctx, 0); !errors.Is(err, replica.ErrRetired) {
			w.failf("the witness would still cover the earlier ledgers' commits: %v", err)
		}
	})
}

func TestAWitnessThatMissedARestoreCanBeNamedAgain(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.choose(noWitness)
		w.backUp()
		w.restoreFrom(0)
		w.vouch()
		w.choose(firstWitness)
		w.backUp()
		w.restoreFrom(1)
		must.Get(w.operator.Accounts(w.ctx, client.Owner))
	})
}
