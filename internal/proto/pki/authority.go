// Package pki gives every connection in a cluster its TLS: who may speak, in what role, on which protocol.
//
// The authority is one Ed25519 key that each ledger derives from the cluster secret, so there are no certificate
// files to copy or to renew by hand. A server's key never leaves its memory. Its certificate names a role and no
// host, and is signed by the authority directly, so a handshake carries one certificate and checks one signature.
package pki

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"

	"capline/internal/proto/ident"
)

// Lifetime is how long a certificate is good.
const Lifetime = 24 * time.Hour

// A Role is what a certificate lets its holder do.
type Role string

// The roles. Machines and customers hold no certificate, and are Anyone.
const (
	Anyone Role = ""
	Ledger Role = "ledger"
	Placer Role = "placer"
)

// ErrForeign reports a peer that this cluster's authority did not certify.
var ErrForeign = errors.New("the server belongs to another cluster: check the address and the token")

// ErrOtherIncarnation reports two ledgers that a restore has come between.
var ErrOtherIncarnation = errors.New("one of the two ledger configs is from before a restore: use only those that the restore wrote")

// A Root is the authority's public key, which tokens and configs pin.
type Root [ed25519.PublicKeySize]byte

// MarshalText writes the root as hex.
func (r Root) MarshalText() ([]byte, error) { return ident.Hash(r).MarshalText() }

// UnmarshalText reads the root from hex.
func (r *Root) UnmarshalText(text []byte) error { return (*ident.Hash)(r).UnmarshalText(text) }

func (r Root) certificate() *x509.Certificate {
	return &x509.Certificate{
		Version: 3, Subject: pkix.Name{CommonName: "capline"},
		PublicKeyAlgorithm: x509.Ed25519, PublicKey: ed25519.PublicKey(r[:]),
		BasicConstraintsValid: true, IsCA: true, KeyUsage: x509.KeyUsageCertSign,
	}
}

// verify checks a peer's certificate. own is the verifier's, or nil if it is not a server.
func (r Root) verify(leaf *x509.Certificate, own *Credential) error {
	if !r.signed(leaf) {
		return r.whyForeign(leaf, own)
	}
	if own == nil {
		return nil
	}
	self, peer := own.current.Load().Leaf.Subject, leaf.Subject
	// Ledgers ask no date of each other. Each can sign what it likes, and one with a wrong clock must reach the rest to find out.
	peers := Role(self.CommonName) == Ledger && Role(peer.CommonName) == Ledger
	if now, _ := own.now(); !peers && now.After(leaf.NotAfter) {
		return fmt.Errorf("the %s's certificate expired at %s: check both servers' clocks", leaf.Subject.CommonName, leaf.NotAfter.Format(time.RFC3339))
	}
	if peers && self.SerialNumber != peer.SerialNumber {
		return ErrOtherIncarnation
	}
	return nil
}

// PeerRole returns the role of the peer on a connection that this package accepted or dialled.
func PeerRole(state *tls.ConnectionState) Role {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Anyone
	}
	return Role(state.PeerCertificates[0].Subject.CommonName)
}

// An Authority signs a cluster's certificates.
type Authority struct {
	key         ed25519.PrivateKey
	incarnation string
	now         Clock
	// line has the successions that lead to it, as certificates carry them.
	line []string
}

// A Clock returns the earliest and the latest that the time may be. Certificates are dated by the latest, and expire by the earliest.
type Clock func() (earliest, latest time.Time)

func systemClock() (earliest, latest time.Time) { return time.Now(), time.Now() }

// NewAuthority returns the authority with this secret seed.
func NewAuthority(seed [32]byte) *Authority {
	return &Authority{key: ed25519.NewKeyFromSeed(seed[:]), now: systemClock}
}

// During returns the authority for one incarnation of the cluster. Ledgers of different incarnations refuse
// each other, so a node that slept through a restore cannot disturb the restored cluster.
func (a *Authority) During(incarnation ident.Hash) *Authority {
	return &Authority{key: a.key, incarnation: incarnation.String(), now: a.now, line: a.line}
}

// By returns the authority with another clock, which its credentials keep too.
func (a *Authority) By(now Clock) *Authority {
	return &Authority{key: a.key, incarnation: a.incarnation, now: now, line: a.line}
}

// Root returns what peers must pin.
func (a *Authority) Root() Root { return Root(a.key.Public().(ed25519.PublicKey)) }

// Credential returns a credential that the authority renews in this process.
func (a *Authority) Credential(role Role) (*Credential, error) {
	c := &Credential{root: a.Root(), now: a.now, issue: func(_ context.Context, key ed25519.PublicKey) ([]byte, error) {
		return a.issueNow(role, key, ownPass)
	}}
	return c, c.renew(context.Background())
}

func (a *Authority) issueNow(role Role, key ed25519.PublicKey, pass Pass) ([]byte, error) {
	_, now := a.now()
	return a.issue(role, key, pass, now)
}

func (a *Authority) issue(role Role, key ed25519.PublicKey, pass Pass, now time.Time) ([]byte, error) {
	return x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(role), SerialNumber: a.incarnation, Organization: a.line, OrganizationalUnit: []string{pass.String()}},
		NotBefore:   now,
		NotAfter:    now.Add(Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.Root().certificate(), key, a.key)
}
