package api

import (
	"crypto/hpke"

	"capline/internal/proto/ident"
)

// An operator is given each token that it reissues, and is never given the customer's key. So a reissued token reads
// who was given what only with a pass, which the cluster seals to that key.

// NeedsPass refuses a call that lacks the pass.
const NeedsPass Code = "needs_pass"

const passInfo = "capline pass 1"

// GetPass returns the pass of the caller's token.
var GetPass = Method[None, SealedPass]{Name: "pass", Roles: customers}

// A SealedPass opens with the key of the account, which is named as in a ListIndex.
type SealedPass struct {
	Account ident.Hash `json:"account"`
	Sealed  []byte     `json:"sealed"`
}

// SealPass seals a pass to the public half of a customer's key.
func SealPass(to, pass ident.Hash) ([]byte, error) {
	key, err := kem.NewPublicKey(to[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(passInfo), pass[:])
}

// Open reverses SealPass.
func (p SealedPass) Open(key hpke.PrivateKey) (pass ident.Hash, opened bool) {
	plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(passInfo), p.Sealed)
	copy(pass[:], plain)
	return pass, err == nil
}
