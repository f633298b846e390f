package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/client"
)

func (w *world) spellings() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.storeNow())), func(key string) bool { return !strings.Contains(key, "/spellings/") })
}

// The store takes the name, and its answer is still on the way when the ledger dies.
func loseSpellingThatWasCutOff(t *testing.T, invitedAgain bool) {
	play(t, 3, func(w *world) {
		w.open()
		earlier, writer := w.spellings(), make(chan *host, 1)
		var once sync.Once
		w.bucket.watch(func(h *host, a access) {
			if a.writes && strings.Contains(a.key, "/spellings/") {
				once.Do(func() { writer <- h })
			}
		})
		ctx, giveUp := context.WithCancel(w.ctx)
		go func() { _, _ = w.operator.Invite(ctx, client.Customer, "newcomer") }()
		h := <-writer
		for len(w.spellings()) == len(earlier) {
			time.Sleep(time.Microsecond)
		}
		giveUp()
		ledger := w.ledgers[slices.IndexFunc(w.ledgers, func(p *program) bool { return p.host == h })]
		ledger.kill()
		ledger.start()
		if w.awaitWhole(); invitedAgain {
			w.account(client.Customer, "newcomer")
		}
		stored := w.storeNow()
		w.changeStore(func(blobs map[string][]byte) {
			maps.DeleteFunc(blobs, func(key string, _ []byte) bool {
				return strings.Contains(key, "/spellings/") && !slices.Contains(earlier, key)
			})
		})
		time.Sleep(time.Minute)
		w.expectStoreAsAt(stored, "/spellings/")
	})
}

func TestASpellingThatWasCutOffIsWrittenAgain(t *testing.T) { loseSpellingThatWasCutOff(t, false) }

func TestASpellingThatWasCutOffAndThenConfirmedIsWrittenAgain(t *testing.T) {
	loseSpellingThatWasCutOff(t, true)
}
