package custody

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
)

// A rotation gives a cluster another secret, and leaves it the earlier ones. Those must be taken to be known, so a key has one of three uses:
//
//	Derive        the present secret    all that admits, proves or seals
//	DeriveEarlier each earlier one      only to open what the blob store or a backup has from its time
//	DeriveName    the first             names in the blob store, which never change
//
// journal/rotation.md lists every key.

// Rotations counts the secrets that the cluster has had before the present one.
func (v *Vault) Rotations() uint32 { return uint32(len(v.earlier)) }

// Derive returns the key for one purpose. It is the same in every incarnation, and changes with the secret.
func (v *Vault) Derive(purpose string) [32]byte { return v.secret.derive(purpose) }

// DeriveEarlier returns what Derive did under each earlier secret, oldest first.
func (v *Vault) DeriveEarlier(purpose string) (keys [][32]byte) {
	for _, secret := range v.earlier {
		keys = append(keys, secret.derive(purpose))
	}
	return keys
}

// deriveAll returns the keys that may open a stored thing, the latest first.
func (v *Vault) deriveAll(purpose string) [][32]byte {
	keys := append(v.DeriveEarlier(purpose), v.Derive(purpose))
	slices.Reverse(keys)
	return keys
}

// DeriveName returns a name that tells the blob store nothing, and outlasts every rotation.
func (v *Vault) DeriveName(purpose string) ident.Hash {
	return api.Secret(v.secrets()[0].derive(purpose)).Hash()
}

func (v *Vault) secrets() []Secret { return append(slices.Clip(v.earlier), v.secret) }

func (s Secret) derive(purpose string) [32]byte { return expand(s, "capline "+purpose) }

func (s Secret) authority() *pki.Authority { return pki.NewAuthority(s.derive("authority")) }

// Root names the cluster in the blob store. It is the public key of its first Authority.
func (v *Vault) Root() pki.Root { return v.secrets()[0].authority().Root() }

// Authority returns the signer of the cluster's certificates.
func (v *Vault) Authority() *pki.Authority {
	var line []pki.Succession
	for i, secret := range v.earlier {
		line = append(line, secret.authority().Appoint(pki.Successor(identityOf(v.secrets()[:i+2]))))
	}
	return v.secret.authority().During(v.incarnation).After(line)
}

// Identity returns what the cluster's tokens pin.
func (v *Vault) Identity() api.Identity { return identityOf(v.secrets()) }

func identityOf(secrets []Secret) api.Identity {
	present := secrets[len(secrets)-1]
	return api.Identity{
		CA:       present.authority().Root(),
		Envelope: api.EnvelopePublic(api.EnvelopeKey(present.derive("envelopes"))),
		Attest:   api.AttestPin(must.Get(json.Marshal(signerOf(secrets).Public()))),
	}
}

// Signer returns the maker of seeds and checkpoints.
func (v *Vault) Signer() *attest.Signer { return signerOf(v.secrets()) }

func signerOf(secrets []Secret) (signer *attest.Signer) {
	for _, secret := range secrets {
		signer = attest.NewSigner(secret.derive("attestation")).After(signer)
	}
	return signer
}

// TicketKey returns the key that signs upload tickets.
func (v *Vault) TicketKey() ed25519.PrivateKey {
	seed := v.Derive("upload tickets")
	return ed25519.NewKeyFromSeed(seed[:])
}

// RotatedToken returns the token that the latest rotation gives an account, which is known by the hash of its first one.
// It is derived, so that the command and whichever directory comes to lead agree on it, even one that is restored from before.
func (v *Vault) RotatedToken(first ident.Hash) api.Secret {
	return v.Derive("token of " + first.String())
}
