package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"capline/internal/proto/ident"
)

// When the cluster's secret is rotated, the authority signs its successor once, and every certificate carries those signatures.
// Whoever stole the earlier secret can sign a successor too. So only machines follow one, and they never go back.

// MostSuccessions is how many of the latest a certificate carries, since every handshake pays for them.
const MostSuccessions = 16

// ErrEarlierSecret reports a server that has yet to be given the secret which its caller has.
var ErrEarlierSecret = errors.New("the server's config is from before the cluster's secret was rotated: give it the new one with `capline cluster use-secret`, and restart it")

// A Successor is the public side of a cluster under its next secret. Its fields are those of an api.Identity.
type Successor struct {
	CA               Root
	Envelope, Attest ident.Hash
}

// A Succession is one authority's word on the next.
type Succession struct {
	From      Root
	To        Successor
	Signature [ed25519.SignatureSize]byte
}

// A certificate's signed part is DER, and so never begins like this.
func (s Succession) signed() []byte {
	return slices.Concat([]byte("capline successor 1\n"), s.To.CA[:], s.To.Envelope[:], s.To.Attest[:])
}

// Appoint signs the authority's successor.
func (a *Authority) Appoint(next Successor) Succession {
	s := Succession{From: a.Root(), To: next}
	copy(s.Signature[:], ed25519.Sign(a.key, s.signed()))
	return s
}

// After returns the authority that these successions lead to, oldest first.
func (a *Authority) After(line []Succession) *Authority {
	next := *a
	next.line = nil
	if len(line) > 0 {
		encoded, _ := binary.Append(nil, binary.BigEndian, line[max(0, len(line)-MostSuccessions):]) // Its size is fixed.
		next.line = []string{base64.StdEncoding.EncodeToString(encoded)}
	}
	return &next
}

// lineIn returns what a certificate claims. It has checked no signature.
func lineIn(leaf *x509.Certificate) []Succession {
	encoded, err := base64.StdEncoding.DecodeString(strings.Join(leaf.Subject.Organization, ""))
	line := make([]Succession, min(len(encoded)/binary.Size(Succession{}), MostSuccessions))
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, line)
	}
	if err != nil {
		return nil
	}
	return line
}

// A RotatedError reports a server whose authority follows from the one that was pinned.
type RotatedError struct {
	From Root
	To   Successor
}

func (*RotatedError) Error() string {
	return "the cluster's secret has been rotated since this token or config was made: ask the operator for a new one"
}

// whyForeign is for a certificate that r did not sign.
func (r Root) whyForeign(leaf *x509.Certificate, own *Credential) error {
	reached := Successor{CA: r}
	for _, s := range lineIn(leaf) {
		if s.From == reached.CA && ed25519.Verify(s.From[:], s.signed(), s.Signature[:]) {
			reached = s.To
		}
	}
	if reached.CA != r && reached.CA.signed(leaf) {
		return &RotatedError{r, reached}
	}
	if own != nil && slices.ContainsFunc(lineIn(own.current.Load().Leaf), func(s Succession) bool { return s.From.signed(leaf) }) {
		return ErrEarlierSecret
	}
	return ErrForeign
}

func (r Root) signed(leaf *x509.Certificate) bool {
	return leaf.CheckSignatureFrom(r.certificate()) == nil
}
