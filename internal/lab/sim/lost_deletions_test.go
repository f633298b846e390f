package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/ledger/restore"
)

func (w *world) storedKeys() map[string][]byte {
	keys := w.storeNow()
	maps.DeleteFunc(keys, func(key string, _ []byte) bool { return !strings.HasPrefix(key, "keys/") })
	return keys
}

// endJob returns what the store had under keys/ while a job ran, once that is gone.
func (w *world) endJob() (keys map[string][]byte) {
	_, err := w.submit(w.ctx, w.customer)
	w.demand(err, "submitting")
	keys = w.storedKeys()
	w.volunteer(2)
	if time.Sleep(time.Minute); len(keys) == 0 || len(w.storedKeys()) > 0 {
		w.failf("the job had %d keys, and has %d", len(keys), len(w.storedKeys()))
	}
	return keys
}

func (w *world) expectDestroyedAgain(keys map[string][]byte) {
	w.changeStore(func(blobs map[string][]byte) { maps.Copy(blobs, keys) })
	if time.Sleep(time.Minute); len(w.storedKeys()) > 0 {
		w.failf("a key that came back stays")
	}
}

func TestAKeyThatComesBackWhileItsJobAwaitsItsArchiveIsDestroyedAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.bucket.watch(func(_ *host, a access) {
			if name, is := strings.CutPrefix(a.key, "archives/"); is && a.writes && strings.Index(name, "/") > len("manifests") {
				time.Sleep(time.Hour)
			}
		})
		keys := w.endJob()
		w.expectProblem("on its way to the blob store")
		w.expectDestroyedAgain(keys)
	})
}

func TestAKeyThatWasDestroyedBeforeARestoreAndComesBackIsDestroyedAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		keys := w.endJob()
		w.backUp()
		var restarts []func()
		for _, p := range w.ledgers {
			restarts = append(restarts, kill(p))
		}
		w.install(w.backups[0])
		inTurn(restarts...)()
		w.awaitWhole()
		w.expectDestroyedAgain(keys)
	})
}

func TestAStoreThatHangsDelaysNoGoodNewsOfAnArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the ledgers' copies to go")
	}
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.finish(w.customer)
		time.Sleep(12 * time.Minute)
		archives := "archives/" + j.ID().String() + "/"
		w.changeStore(func(blobs map[string][]byte) {
			maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return strings.HasPrefix(key, archives) })
		})
		time.Sleep(time.Minute)
		w.bucket.watch(func(_ *host, a access) {
			if strings.HasPrefix(a.key, archives) {
				time.Sleep(50 * time.Second)
			}
		})
		time.Sleep(time.Minute)
		w.bucket.watch(nil)
		w.expectProblem("cannot be read")
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		if time.Sleep(90 * time.Second); len(w.health().Problems()) > 0 {
			w.failf("the status still says %q", w.health().Problems())
		}
	})
}

// Until then the store may be that of a cluster which is running.
func TestARestoreWritesNoCopyBackBeforeItHasEndedTheEarlierLedgers(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.finish(w.customer)
		w.awaitEnd(j)
		w.backUp()
		restart, archives := killAll(w.ledgers), "archives/"+j.ID().String()
		earlier := restore.Marks(nil, w.ledgers[0].config.Vault()).Name
		w.install(w.backups[0])
		inStore := func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(w.storeNow())), func(key string) bool { return strings.HasPrefix(key, archives) })
		}
		w.changeStore(func(blobs map[string][]byte) {
			maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return strings.HasPrefix(key, archives) })
		})
		allow := w.refuse(refusal{prefix: "marks/" + earlier})
		restart()
		time.Sleep(time.Minute)
		if inStore() {
			w.failf("a copy has been written back")
		}
		allow()
		w.awaitWhole()
		time.Sleep(time.Minute)
		if !inStore() {
			w.failf("no copy has been written back")
		}
	})
}
