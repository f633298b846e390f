package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

// depositedNow returns what the store has of all deposits.
func (w *world) depositedNow() map[string][]byte {
	blobs := w.storeNow()
	maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return !strings.Contains(key, "/deposits/") })
	return blobs
}

func TestADepositOutlastsLostWritesARotationAndARestoreAndNotItsDeletion(t *testing.T) {
	playWitnessed(t, func(w *world) {
		w.volunteer(2)
		login := must.Get(w.customer.SharedLogin(w.ctx, w.newFolder()))
		j := w.finish(w.clientOf("colleague", login))
		rows, deposited := w.resultsOf(j), w.depositedNow()
		expectRows := func(after string) {
			fetched, err := w.clientOf("container", login).OpenJob(w.ctx, w.newFolder(), j.ID())
			w.demand(err, "fetching after "+after)
			if w.demand(fetched.Check(w.ctx), "checking after "+after); !slices.Equal(w.resultsOf(fetched), rows) {
				w.failf("after %s the rows differ", after)
			}
		}
		w.changeStore(func(blobs map[string][]byte) {
			maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return strings.Contains(key, "/deposit") })
		})
		expectRows("the store's loss")
		w.within(time.Minute, "the deposit is written again", func() bool { return len(w.depositedNow()) == len(deposited) })

		dir, _ := w.rotateSecret()
		w.restartWithSecret(dir)
		w.awaitWhole()
		login = must.Get(client.WithKeysOf(w.customer.Caller().Token().Encode(), login))
		expectRows("a rotation")
		w.backUp()
		w.restoreFrom(0)
		expectRows("a restore")

		if w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting"); len(w.depositedNow()) > 0 {
			w.failf("the deletion left some of the deposit")
		}
		w.changeStore(func(blobs map[string][]byte) { maps.Copy(blobs, deposited) })
		w.within(5*time.Minute, "a deposit that came back is removed", func() bool { return len(w.depositedNow()) == 0 })
	})
}

func TestAJobOpensAndIsDealtOnlyAsFarAsItIsDeposited(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		customer := w.clientOf("colleague", must.Get(w.customer.SharedLogin(w.ctx, w.newFolder())))
		input := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("alpha")}}})
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100)}))
		var heads string
		for key := range w.storeNow() {
			if shelf, isKey := strings.CutSuffix(key, "deposit-keys/1"); isKey {
				heads = shelf + "deposits/" + j.ID().String() + "/heads/"
			}
		}
		submitWithout := func(entry string) (client.JobStatus, error) {
			defer w.refuse(refusal{prefix: heads + entry})()
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			if _, err := customer.Submit(ctx, j, input, nil); err == nil {
				w.failf("the submit needs no entry %s", entry)
			}
			return customer.Status(w.ctx, j.ID())
		}
		if _, err := submitWithout("0"); client.CodeOf(err) != client.NotFound {
			w.failf("with no deposit, the status gives %v", err)
		}
		if status, err := submitWithout("1"); err != nil || status.Stored > 0 {
			w.failf("with no IDs, %d groups can be dealt: %v", status.Stored, err)
		}
		w.volunteer(4)
		must.Get(customer.Submit(w.ctx, j, input, nil))
		w.awaitFinished(j)
	})
}
