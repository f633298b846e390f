package sim

import (
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// loseManifest submits a job whose manifest goes as its spare is written, and gives the cluster two minutes.
func (w *world) loseManifest(customer *client.Client) *client.Job {
	w.volunteer(2)
	w.bucket.approached = func(_ *host, a access) {
		if name, spare := strings.CutPrefix(a.key, "archives/manifests/"); spare && a.writes {
			w.changeStore(func(blobs map[string][]byte) { delete(blobs, "jobs/"+strings.Replace(name, "/", "/manifests/", 1)) })
		}
	}
	j, _ := w.submit(w.ctx, customer) // Its upload fails.
	time.Sleep(2 * time.Minute)
	return j
}

func TestAManifestThatOnlyItsSpareOutlasts(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		if must.Get(w.customer.Status(w.ctx, w.loseManifest(w.customer).ID())).ManifestLost {
			w.failf("the manifest is not put back")
		}
	})
	knownbugs.Expect(t, "lost-manifest-is-not-put-back", strings.Contains(failure, "is not put back"), "the upload waits for the operator")
}

func TestASuspendedCustomersJobWhoseManifestIsLost(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		_, customer := w.account(client.Customer, "firm")
		j := w.loseManifest(customer)
		w.endToken(client.Customer, "firm", client.Suspended)
		time.Sleep(10 * time.Second)
		if status := must.Get(w.operator.Status(w.ctx, j.ID())); status.ManifestLost && !strings.Contains(status.Reason, "suspended") {
			w.failf("the suspension is hidden: %s", status.Reason)
		}
	})
	knownbugs.Expect(t, "lost-manifest-hides-other-reasons", strings.Contains(failure, "suspension is hidden"), "the status names only the manifest")
}
