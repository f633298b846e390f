package sim

import (
	"context"
	"path"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

// harmManifests has the store lose each as its spare is written, or keep only its name.
func (w *world) harmManifests(keepName bool) {
	w.bucket.watch(func(_ *host, a access) {
		if name, spare := strings.CutPrefix(a.key, "archives/manifests/"); spare && a.writes {
			w.changeStore(func(blobs map[string][]byte) {
				key := "jobs/" + strings.Replace(name, "/", "/manifests/", 1)
				if delete(blobs, key); keepName {
					blobs[key], blobs["jobs/"+path.Dir(name)+"/slots/manifests-0"] = []byte{}, []byte{}
				}
			})
		}
	})
}

func TestASubmitSendsAgainAManifestThatTheStoreHasLost(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		w.harmManifests(false)
		w.finish(w.customer)
	})
}

func TestAnEmptiedManifestHidesNoOtherReasonAndTheSameSubmitMendsIt(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		w.harmManifests(true)
		_, customer := w.account(client.Customer, "firm")
		input := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("a text")}}})
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
		briefly, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		_, _ = customer.Submit(briefly, j, input, nil) // Its upload fails.
		w.bucket.watch(nil)
		w.endToken(client.Customer, "firm", client.Suspended)
		time.Sleep(30 * time.Second)
		if status := must.Get(w.operator.Status(w.ctx, j.ID())); !status.ManifestLost || !strings.Contains(status.Reason, "manifest") || !strings.Contains(status.Reason, "suspended") {
			w.failf("the status says: %s", status.Reason)
		}
		w.endToken(client.Customer, "firm", client.Active)
		_, err := customer.Submit(w.ctx, j, input, nil)
		w.demand(err, "submitting again")
		w.customer = customer
		w.awaitFinished(j)
	})
}
