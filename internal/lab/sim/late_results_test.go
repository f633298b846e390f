package sim

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

func TestARestoreKeepsTheResultsThatWereShownAfterItsCommand(t *testing.T) {
	playLateResults(t, func(*world) {})
}

func TestARestoreThatIsCutOffAsItArchivesLateResultsKeepsThemAndTheirDate(t *testing.T) {
	playLateResults(t, func(w *world) {
		for !slices.ContainsFunc(slices.Collect(maps.Keys(w.storeNow())), isArchive.MatchString) {
			time.Sleep(time.Millisecond)
		}
		killAll(w.ledgers)()
	})
}

var isArchive = regexp.MustCompile(`^archives/[0-9a-f]{32}/`)

// playLateResults calls meanwhile once the restored ledgers have started.
func playLateResults(t *testing.T, meanwhile func(*world)) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 3)
		fleet.order((*agent.Agent).Pause)
		owners := []string{"owner0", "owner1", "owner2"}
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: owners, Give: []string{theTag}}))
		readers := must.Get(w.customer.Readers(w.ctx, client.ReadersRequest{Require: []string{theTag}}))
		submit := func() *client.Job { // It has many times the tasks that the fleet can hold.
			groups := make([][]client.Document, 2000)
			for i := range groups {
				groups[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, api.NewSecret().Hash())}}
			}
			input := client.InputOf(groups)
			j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true, Readers: readers}))
			must.Get(w.customer.Submit(w.ctx, j, input, nil))
			return j
		}
		before := submit()
		w.backUp()
		config, dir := w.ledgers[0].config, filepath.Join(w.newFolder(), "restored")
		store := setup.GuardStore(w.storeOf(w.visitor("restorer")), config.Blobs, config.Vault().Root())
		must.Get(backup.Restore(w.ctx, dir, w.backups[0], config, backup.Options{Store: store}))

		after := submit()
		for _, k := range fleet {
			k.agent.Load().Resume()
		}
		for _, j := range []*client.Job{before, after} {
			for must.Get(w.customer.Status(w.ctx, j.ID())).Accepted == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		fleet.kill()
		time.Sleep(5 * time.Second)
		shown := [][]string{w.resultsOf(before), w.resultsOf(after)}
		restart := killAll(w.ledgers)
		w.mount(dir)
		restart()
		meanwhile(w)
		w.awaitWhole()
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: owners, Take: []string{theTag}}))
		must.Get(w.operator.Merge(w.ctx, owners...))
		for i, j := range []*client.Job{before, after} {
			if found := must.Get(w.customer.Status(w.ctx, j.ID())).Overruns; len(found) > 0 {
				w.failf("job %d, whose readers all had the tag until it ended, has the findings %+v", i, found)
			}
			if now := w.resultsOf(j); len(now) == 0 || !slices.Equal(now, shown[i]) {
				w.failf("job %d had %d results, and has %d, or others", i, len(shown[i]), len(now))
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

func TestALossThatARestoreHasWrittenOffMakesNoOldCopyOfTheStore(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.backUp()
		copied := w.storeNow()
		w.account(client.Owner, "latecomer")
		restart := killAll(w.ledgers)
		time.Sleep(time.Second)
		w.takeStoreBack(copied)
		if err := w.tryInstalling(w.backups[0], backup.Options{}); client.CodeOf(err) != client.Refused {
			w.failf("a restore on the copy gives %v", err)
		}
		w.demand(w.tryInstalling(w.backups[0], backup.Options{RegisterLost: true}), "restoring")
		restart()
		w.awaitWhole()
		w.restoreFrom(0)
		must.Get(w.operator.Accounts(w.ctx, client.Owner))
	})
}
