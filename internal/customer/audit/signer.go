package audit

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
)

// signer returns the fingerprint of the cluster that ran the job. A rehearsal has the real one's keys, and must not pass for it.
func (b *Bundle) signer() ident.Hash { return b.signerIf(b.isRehearsed()) }

func (b *Bundle) signerIf(rehearsed bool) ident.Hash {
	if rehearsed {
		return api.AttestPin(slices.Concat([]byte("rehearsal of "), b.Keys))
	}
	return api.AttestPin(b.Keys)
}

func (b *Bundle) isRehearsed() bool {
	var keys attest.Public
	return json.Unmarshal(b.Keys, &keys) == nil && keys.IsRehearsed(b.Checkpoint)
}

// signerOfRun is who must have signed an earlier run. Its bundle may have been saved before the cluster's secret was rotated.
func (b *Bundle) signerOfRun(earlier *Bundle) ident.Hash {
	var keys attest.Public
	_ = json.Unmarshal(b.Keys, &keys) // checkFirst reports keys that cannot be read.
	for _, former := range keys.Former() {
		if pin := api.AttestPin(must.Get(json.Marshal(former))); pin == api.AttestPin(earlier.Keys) {
			return pin
		}
	}
	return b.signer()
}

// hasFormerSeed reports a job that was seeded, in any slice, under a secret which the cluster has left.
func (b *Bundle) hasFormerSeed() bool {
	var keys attest.Public
	return json.Unmarshal(b.Keys, &keys) == nil && slices.ContainsFunc(b.slices(), func(slice *Bundle) bool {
		_, isFormer := keys.SeederOf(sha256.Sum256(slice.Manifest), slice.Proof)
		return isFormer
	})
}
