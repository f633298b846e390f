package sim

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/backup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// putBackSome puts the store back, with some of the ledgers. The others restart as they are.
func (w *world) putBackSome(before image, ledgers ...int) {
	restart, mixed := killAll(w.ledgers), w.takeImage()
	restart()
	for _, i := range ledgers {
		mixed.disks[i] = before.disks[i]
	}
	mixed.blobs = before.blobs
	w.putBack(mixed)()
}

// The directory is on the first three ledgers. No machine has a stamp to show.
func TestALogThatLacksWhatAnotherHasHeardIsAVerdictAndARestoreReconcilesThem(t *testing.T) {
	t.Parallel()
	for name, older := range map[string][]int{"directory": {0, 1, 2}, "shard": {3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			play(t, 6, func(w *world) {
				w.open()
				must.Get(w.operator.Invite(w.ctx, client.Owner, "ann", "bob", "cy"))
				time.Sleep(2 * time.Second)
				before := w.takeImage()
				must.Get(w.operator.Merge(w.ctx, "ann", "bob"))
				time.Sleep(2 * time.Second)
				w.putBackSome(before, older...)
				w.awaitVerdict()
				time.Sleep(10 * time.Second)
				w.backUp()
				w.restoreFrom(0)
				must.Get(w.operator.Merge(w.ctx, "bob", "cy"))
				w.volunteer(3)
				w.expectStoppedOnce()
				w.finish(w.customer)
				w.expectNoAlarm()
			})
		})
	}
}

func TestAWorkerDrainsAfterAnAddWasUndone(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		must.Get(w.changeLayout(func(l layout.Layout) (layout.Layout, error) {
			l.Version, l.Groups = l.Version+1, append(l.Groups, layout.Group{ID: ident.Shard(len(l.Groups)), Creating: true})
			return l, nil
		}))
		w.join(layout.Layout.Add).start()
		w.awaitWhole()
		token, _ := w.account(client.Owner, "ann")
		line := w.visitor("machine")
		identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(token.Encode()))))
		machine := must.Get(agent.New(identity, agent.Config{Loader: &w.loader, Dial: line.dial}))
		time.AfterFunc(3*time.Second, machine.Drain)
		ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		defer cancel()
		if err := machine.Run(ctx); err != nil || ctx.Err() != nil {
			w.failf("the worker has not drained: %v", err)
		}
	})
}

// restoreWithout restores the first backup with --register-lost, on a store that has lost all under some prefixes.
func (w *world) restoreWithout(prefixes ...string) {
	restart := killAll(w.ledgers)
	for _, prefix := range prefixes {
		w.changeStore(func(blobs map[string][]byte) {
			maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
		})
	}
	w.demand(w.tryInstalling(w.backups[0], backup.Options{RegisterLost: true}), "restoring")
	restart()
}

func TestAnArchivedJobOutlastsTheLogsAndAMissingArchiveIsNamedAtOnce(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(3)
		first := w.finish(w.customer)
		w.awaitEnd(first)
		w.backUp()
		for _, copied := range must.Get(filepath.Glob(filepath.Join(w.backups[0], "copy-*"))) {
			w.demand(os.Remove(copied), "ageing the backup")
		}
		later := w.finish(w.customer)
		w.awaitEnd(later)
		w.restoreWithout("logs/", "archives/"+first.ID().String())
		for len(w.health().Problems()) > 0 && !strings.Contains(fmt.Sprint(w.health().Problems()), first.ID().String()) {
			time.Sleep(200 * time.Millisecond)
		}
		w.expectProblem(first.ID().String())
		w.awaitEnd(later)
		w.demand(w.customer.Delete(w.ctx, later.ID()), "deleting the later job")
	})
}
