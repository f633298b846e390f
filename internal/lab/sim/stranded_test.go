package sim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/worker/agent"
)

// The store has run on from the earlier state, so the latest disks cannot serve, and only they have what came after that state.
func TestTheLatestDisksCanBeBackedUpThoughTheStoreHasRunOnWithoutThem(t *testing.T) {
	t.Parallel()
	t.Run("the store has decided less", func(t *testing.T) { backUpStranded(t, 0, time.Millisecond, backup.Options{RegisterLost: true}) })
	t.Run("the store has decided more", func(t *testing.T) { backUpStranded(t, 40, time.Millisecond, backup.Options{}) })
	// The ledgers then read their marks before they have applied their logs.
	t.Run("the store answers at once", func(t *testing.T) { backUpStranded(t, 0, 0, backup.Options{RegisterLost: true}) })
}

// A log rules out a mark of a later term only if it is the longer. So the first history has far more entries than the second
// in the job's shard, and in the directory too unless the second has many decisions.
func backUpStranded(t *testing.T, decisions int, storeDelay time.Duration, options backup.Options) {
	play(t, 3, func(w *world) {
		w.bucket.delay = storeDelay
		w.open()
		fleet := w.addKeepers("owner", 6)
		fleet.order((*agent.Agent).Pause)
		input := client.InputOf(someGroups(400))
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
		time.Sleep(2 * time.Second)
		before := w.takeImage()
		for i := range 10 {
			w.account(client.Customer, fmt.Sprint("of the first history ", i))
		}
		w.account(client.Owner, "late")
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		latest := w.takeImage()
		fleet.kill() // so that neither history has a verdict
		w.putBack(before)()
		w.awaitWhole()
		for i := range decisions {
			w.account(client.Customer, fmt.Sprint("of the second history ", i))
		}
		w.putBackDisks(latest)()
		time.Sleep(20 * time.Second)
		w.expectProblem("back the cluster up")

		w.backUp()
		restart := killAll(w.ledgers)
		w.demand(w.tryInstalling(w.backups[0], options), "restoring")
		restart()
		time.Sleep(time.Minute)
		if owners := must.Get(w.operator.Accounts(w.ctx, client.Owner)); !slices.ContainsFunc(owners, func(o client.Account) bool { return o.Name == "late" }) {
			w.failf("the late owner is lost")
		}
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.State != client.Finished {
			w.failf("the job is %s (%s)", status.State, status.Reason)
		}
		if _, err := w.customer.Rerun(w.ctx, j, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
			w.failf("either history may have dealt the job, and a rerun gives %v", err)
		}
	})
}

// strand leaves the ledgers down, on disks whose last write invited "last", beside a store that has run on without that history.
func (w *world) strand(beforeLast func()) (latest image) {
	w.open()
	before := w.takeImage()
	for i := range 20 {
		w.account(client.Customer, fmt.Sprint("of the first history ", i))
	}
	beforeLast()
	w.account(client.Owner, "last")
	latest = w.takeImage()
	w.putBack(before)()
	w.awaitWhole()
	return latest
}

func (w *world) expectRestored(backupDir, owner string) {
	restart := killAll(w.ledgers)
	w.demand(w.tryInstalling(backupDir, backup.Options{RegisterLost: true}), "restoring")
	restart()
	time.Sleep(time.Minute)
	w.expectOwner(owner)
}

func (w *world) expectOwner(owner string) {
	if owners := must.Get(w.operator.Accounts(w.ctx, client.Owner)); !slices.ContainsFunc(owners, func(o client.Account) bool { return o.Name == owner }) {
		w.failf("owner %s was confirmed, and is lost", owner)
	}
}

// No disk knows that its last write was committed.
func TestABackupOfStrandedDisksHasTheirLastWrite(t *testing.T) {
	play(t, 3, func(w *world) {
		w.putBackDisks(w.strand(func() {}))()
		time.Sleep(20 * time.Second)
		w.backUp()
		w.expectRestored(w.backups[0], "last")
	})
}

func TestABackupOfStrandedDisksAwaitsOrNamesEveryLedger(t *testing.T) {
	play(t, 3, func(w *world) {
		var behind image
		latest := w.strand(func() {
			time.Sleep(time.Second)
			behind = w.takeImage()
		})
		latest.disks[0] = behind.disks[0]
		w.putBackDisks(latest)()
		time.Sleep(20 * time.Second)
		isolate := w.raise(func(h *host) []*int { return []*int{&h.isolated} })
		heal := inTurn(isolate(w.ledgers[1]), isolate(w.ledgers[2]))
		_, err := backup.TakeVia(w.ctx, filepath.Join(w.newFolder(), "backup"), w.ledgers[0].config.Vault(), w.dialLedgers())
		if err == nil || !strings.Contains(err.Error(), "ledgers [2 3] may have more") {
			w.failf("a backup of the one disk that lacks the last write gives %v", err)
		}
		time.AfterFunc(4*time.Second, heal)
		w.backUp()
		w.expectRestored(w.backups[0], "last")
	})
}

func TestARunningClusterDeletesTheLogsOfARestoreThatNeverOpened(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.backUp()
		config, dir := w.ledgers[0].config, filepath.Join(w.newFolder(), "mistaken")
		options := backup.Options{Store: setup.GuardStore(w.storeOf(w.visitor("restorer")), config.Blobs, config.Vault().Root())}
		rivals, ended := make([]*program, 3), make(chan error, 3)
		for i := range rivals {
			rivals[i] = &program{world: w, host: w.network.addHost(fmt.Sprint("rival-", i), w.plan.serverDelay)}
			options.Addrs = append(options.Addrs, rivals[i].addr.String())
		}
		must.Get(backup.Restore(w.ctx, dir, w.backups[0], config, options))
		for i, rival := range rivals {
			rival.config = must.Get(setup.LoadLedger(filepath.Join(dir, w.ledgers[i].name)))
			rival.volume = &volume{replicasim.NewDisk(w.plan.seed), rival.config.Data}
			rival.boot = func(p *process) func(context.Context) error {
				main := w.bootLedger(p, rival.volume, rival.config)
				return func(ctx context.Context) error { ended <- main(ctx); return nil }
			}
			rival.start()
		}

		logs := "logs/" + restore.Marks(nil, rivals[0].config.Vault()).Name
		if time.Sleep(9 * time.Minute); !w.holdsUnder(logs) || len(ended) > 0 {
			w.failf("the restore has stored nothing, or was ended before its status could be read")
		}
		if time.Sleep(3 * time.Minute); w.holdsUnder(logs) || len(ended) < len(rivals) || !errors.Is(<-ended, replica.ErrRetired) {
			w.failf("the restore was not ended, or its logs are still there")
		}
		w.account(client.Customer, "afterwards")
		w.expectNoAlarm()
	})
}
