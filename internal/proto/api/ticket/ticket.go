// Package ticket lets a placer tell, with no secret and no call, that the ledger allows an upload for a job.
package ticket

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// Lifetime is how long a ticket lasts. An upload that takes longer asks for another.
const Lifetime = 24 * time.Hour

const (
	magic      = "capline ticket 3"
	jobAt      = len(magic)
	manifestAt = jobAt + len(ident.Job{})
	tokenAt    = manifestAt + len(ident.Hash{})
	expiryAt   = tokenAt + len(ident.Hash{})
	signedAt   = expiryAt + 8
)

// The reasons to refuse a ticket.
var (
	ErrInvalid = errors.New("the upload ticket is not from this cluster: prepare the job again")
	ErrExpired = errors.New("the upload ticket has expired: prepare the job again")
)

// A Claim is what a ticket allows: a job's module and manifest and, once the job is open under Manifest, the packs in that.
type Claim struct {
	Job      ident.Job
	Manifest ident.Hash
	// Token is the hash of the token that asked for it.
	Token ident.Hash
}

// Issue returns a ticket, in a form that fits an HTTP header.
func Issue(key ed25519.PrivateKey, c Claim, now time.Time) string {
	claim := binary.BigEndian.AppendUint64(slices.Concat([]byte(magic), c.Job[:], c.Manifest[:], c.Token[:]), uint64(now.Add(Lifetime).Unix()))
	return base64.RawURLEncoding.EncodeToString(append(claim, ed25519.Sign(key, claim)...))
}

// Verify returns what a ticket allows.
func Verify(key ed25519.PublicKey, text string, now time.Time) (Claim, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) != signedAt+ed25519.SignatureSize || string(raw[:jobAt]) != magic ||
		len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, raw[:signedAt], raw[signedAt:]) {
		return Claim{}, ErrInvalid
	}
	if now.Unix() > int64(binary.BigEndian.Uint64(raw[expiryAt:])) {
		return Claim{}, ErrExpired
	}
	return Claim{ident.Job(raw[jobAt:manifestAt]), ident.Hash(raw[manifestAt:tokenAt]), ident.Hash(raw[tokenAt:expiryAt])}, nil
}
