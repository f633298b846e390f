package audit

import (
	"encoding/json"
	"slices"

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
