package sim

import (
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

func TestAListWhoseJobNeverOpenedCountsAfterARestoreOnlyWhileHistoryMayBeLost(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		caller := w.customer.Caller()
		id := must.Get(api.Prepare.Call(w.ctx, caller, api.PrepareRequest{Secret: api.NewSecret()})).Job
		must.Get(api.PutList.Call(w.ctx, caller, api.ListPart{Job: id, Sealed: []byte{1}}))
		counts := func() bool {
			return slices.ContainsFunc(must.Get(api.Lists.Call(w.ctx, caller, api.None{})).Uploads, func(u api.Upload) bool { return u.Job == id })
		}
		w.backUp()
		w.restoreFrom(0)
		if !counts() {
			w.failf("it does not count, though its job may have opened just after a copy of the store")
		}
		w.vouch()
		if counts() {
			w.failf("it counts, though the log is whole and lacks its job")
		}
		w.restoreWithout("logs/")
		w.vouch()
		if !counts() {
			w.failf("it does not count, though the log is lost")
		}
	})
}

func TestACallWhoseReplyIsLostDoesNotSpendTheStopOnAnOldStore(t *testing.T) {
	play(t, 3, func(w *world) {
		_, back := w.restoreOnCopy(false)
		back()
		caller, secret := w.customer.Caller(), api.NewSecret()
		prepared := must.Get(api.Prepare.Call(w.ctx, caller, api.PrepareRequest{Secret: secret}))
		terms := must.Get(jobdir.Options{Cap: jobdir.Percent(100)}.Terms(10))
		terms.Documents = 10
		data, hash, err := (&pack.Manifest{Job: prepared.Job, Terms: terms, Incarnation: prepared.Incarnation, Packs: []pack.Ref{{Size: 4096, Groups: 10}}}).Encode()
		w.demand(err, "the manifest")
		w.bucket.mu.Lock()
		w.bucket.blobs[pack.Manifests.Key(prepared.Job, hash)] = data
		w.bucket.mu.Unlock()
		must.Get(api.PutList.Call(w.ctx, caller, api.ListPart{Job: prepared.Job, Sealed: []byte{1}}))
		for range 2 {
			if _, err := api.Submit.Call(w.ctx, caller, api.SubmitRequest{Secret: secret, Manifest: hash}); api.CodeOf(err) != api.Warning {
				w.failf("the submit gives %v", err)
			}
		}
	})
}
