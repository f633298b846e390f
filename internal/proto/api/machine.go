package api

import (
	"context"
	"crypto/hpke"
	"slices"

	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// Calls that a machine makes with its owner's invitation.
var (
	// Enroll gives the same machine for the same key. Use Caller.Enroll.
	Enroll = Method[MachineRef, SealedEnrollment]{Name: "enroll", Roles: []Role{Owner}}
	// Leave retires the machine's key for good. To come back, a machine enrolls a new one.
	Leave = Method[MachineRef, None]{Name: "leave", Roles: []Role{Owner}}
)

// A MachineRef names a machine by its public key.
type MachineRef struct {
	Key ident.Hash `json:"key"`
}

// MachineOf returns the reference of the machine whose private key comes from seed.
func MachineOf(seed Secret) MachineRef { return MachineRef{EnvelopePublic(EnvelopeKey(seed))} }

// An Enrolled machine has its numbers and the secret of its channel, which last until the cluster is restored.
type Enrolled struct {
	Machine    ident.Machine    `json:"machine"`
	Enrollment ident.Enrollment `json:"enrollment"`
	// Owner is the name on the invitation.
	Owner       string     `json:"owner"`
	Incarnation ident.Hash `json:"incarnation"`
	// Secret is a keys.MachineSecret.
	Secret Secret `json:"secret,omitzero"`
	// Ends has, for each incarnation that a restore has ended, the proof of an exchange.EndStamp.
	Ends map[ident.Hash]exchange.Proof `json:"ends,omitempty"`
	// Awaited tells that the cluster waits for this owner to show what its machines remember.
	Awaited bool `json:"awaited,omitempty"`
}

// A SealedEnrollment keeps the secret for the holder of the machine's private key, and not just of the invitation.
type SealedEnrollment struct {
	Enrolled
	SealedSecret []byte `json:"sealed_secret"`
}

const enrollInfo = "capline machine secret 1"

// Sealer returns the function that moves an enrollment's secret under the machine's key.
// It fails on an unusable key, so that the ledger finds out before it enrolls one.
func (m MachineRef) Sealer() (func(Enrolled) SealedEnrollment, error) {
	enc, sender, err := hpke.NewSender(must.Get(kem.NewPublicKey(m.Key[:])), hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(enrollInfo))
	if err != nil {
		return nil, Errorf(Invalid, "the machine's public key is unusable: %v", err)
	}
	return func(e Enrolled) SealedEnrollment {
		sealed := slices.Concat(enc, must.Get(sender.Seal(nil, e.Secret[:])))
		e.Secret = Secret{}
		return SealedEnrollment{Enrolled: e, SealedSecret: sealed}
	}, nil
}

// Enroll enrolls the machine whose private key comes from seed. Save the seed first, so that a retry is the same machine.
func (c *Caller) Enroll(ctx context.Context, seed Secret) (Enrolled, error) {
	key := EnvelopeKey(seed)
	reply, err := Enroll.Call(ctx, c, MachineRef{EnvelopePublic(key)})
	if err != nil {
		return Enrolled{}, err
	}
	secret, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(enrollInfo), reply.SealedSecret)
	if err != nil || len(secret) != len(reply.Secret) {
		return Enrolled{}, ErrEnvelope
	}
	reply.Secret = Secret(secret)
	return reply.Enrolled, nil
}
