// Package api defines the calls that customers, operators and machines make to the ledger,
// and the tokens that authorise them.
//
// A call travels through any placer inside an HPKE envelope, so the placer can neither read nor alter it,
// nor forge its reply. Every call is safe to repeat, which makes both retries and replays harmless.
package api

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
)

// A Role is what a token lets its holder do.
type Role string

// The roles. An owner's token is its invitation.
const (
	Owner    Role = "owner"
	Customer Role = "customer"
	Operator Role = "operator"
	// A placer's token gets a certificate, and makes no call.
	Placer Role = "placer"
)

// Valid reports whether r is one of the roles.
func (r Role) Valid() bool { return slices.Contains([]Role{Owner, Customer, Operator, Placer}, r) }

// A Secret is 32 bytes that must stay out of logs. In JSON it is hex.
type Secret [32]byte

// NewSecret returns a fresh secret.
func NewSecret() (secret Secret) {
	rand.Read(secret[:])
	return secret
}

// Hash is all that the directory keeps of a token.
func (s Secret) Hash() ident.Hash { return sha256.Sum256(s[:]) }

func (Secret) String() string { return "[secret]" }

// MarshalText writes the secret as hex.
func (s Secret) MarshalText() ([]byte, error) { return ident.Hash(s).MarshalText() }

// UnmarshalText reads the secret from hex.
func (s *Secret) UnmarshalText(text []byte) error {
	if (*ident.Hash)(s).UnmarshalText(text) != nil {
		return Errorf(Invalid, "a secret has 64 hex digits")
	}
	return nil
}

// An Identity is the public side of a cluster. Every token carries it, so nothing is trusted on first use.
type Identity struct {
	// CA is the authority behind every server's certificate.
	CA pki.Root `json:"ca"`
	// Envelope is the public key that calls are sealed to.
	Envelope ident.Hash `json:"envelope"`
	// Attest is AttestPin of the keys that seed jobs and sign their transcripts.
	Attest ident.Hash `json:"attest"`
}

// A Token is all that its holder needs to find a cluster, recognise it, and be recognised.
type Token struct {
	Role    Role
	Secret  Secret
	Cluster Identity
	// Addrs are the host:port of placers.
	Addrs []string
	// Key, if set, opens a customer's record of the documents that it has sent. No call carries it.
	Key Secret
	// DepositKey, if set, opens the folders of the customer's jobs, and so their documents. No call carries it either.
	DepositKey Secret
}

const (
	tokenVersion = 1
	// keyedVersion is that of a token with a Key.
	keyedVersion = 2
	// depositVersion is that of a token with a DepositKey too.
	depositVersion = 3
	tokenPrefix    = "capline-"
	// MaxAddrs is the most addresses in a token.
	MaxAddrs     = 256
	maxAddrBytes = 300
)

// Encode gives the token as one word, such as "capline-customer-AQx…". It holds the secret.
func (t Token) Encode() string {
	body := slices.Concat([]byte{tokenVersion}, t.Secret[:], t.Cluster.CA[:], t.Cluster.Envelope[:], t.Cluster.Attest[:])
	body = codec.AppendLen(body, len(t.Addrs))
	for _, addr := range t.Addrs {
		body = codec.AppendBytes(body, []byte(addr))
	}
	if t.DepositKey != (Secret{}) {
		body[0] = depositVersion
		body = slices.Concat(body, t.Key[:], t.DepositKey[:])
	} else if t.Key != (Secret{}) {
		body[0] = keyedVersion
		body = append(body, t.Key[:]...)
	}
	body = binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	return tokenPrefix + string(t.Role) + "-" + base64.RawURLEncoding.EncodeToString(body)
}

// String keeps the secret out of logs and errors.
func (t Token) String() string { return "[" + string(t.Role) + " token]" }

// The parts of a token as a message may repeat it.
const (
	// lineGap is where mail wrapped it, also in quotes, or between the arguments that a shell made of it.
	lineGap = `(?:\s|\\[nrt]|` + "` `" + `)*`
	// A parser that fails may quote a token without its prefix.
	tokenHead = `(?:` + tokenPrefix + `|(")-)` + lineGap + `(owner|customer|operator|placer)-` + lineGap
	// versionLetters are how any version begins in base64.
	versionLetters = `A[Q-Za-z\d_-]`
	// longBody has the length of a secret, which spares the names of files such as capline-owner-ann.txt. It runs on over further lines,
	// but not over the words in lower case that end its phrase.
	longBody = `(?:[\w-]{40}|` + versionLetters + `(?:` + lineGap + `[\w-]){38})(?:(?:` + lineGap + `[\w-])*` + lineGap + `[A-Z\d_])?[\w-]*`
	// cutBody is the start of one that a message has shortened.
	cutBody = versionLetters + `(?:` + lineGap + `[\w-]){10,}` + lineGap + `("|$)`
)

var encodedToken = regexp.MustCompile(tokenHead + `(?:` + longBody + `|` + cutBody + `)`)

// HideTokens writes each token in a text as String would, even if it is wrapped or cut short.
func HideTokens(text string) string { return encodedToken.ReplaceAllString(text, "$1[$2 token]$3") }

// ParseToken reads what Encode wrote, even if mail wrapped it or an editor put a byte order mark before it.
func ParseToken(text string) (Token, error) {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\uFEFF")), "")
	rest, prefixed := strings.CutPrefix(text, tokenPrefix)
	role, encoded, _ := strings.Cut(rest, "-")
	token := Token{Role: Role(role)}
	if !prefixed || !token.Role.Valid() {
		return Token{}, Errorf(Unauthorized, "this is not a token or an invitation, which starts like capline-customer- or capline-owner-: ask the operator for one")
	}
	damaged := Errorf(Unauthorized, "the token is cut short or mistyped: copy all of it again")
	body, err := base64.RawURLEncoding.DecodeString(encoded)
	end := len(body) - crc32.Size
	if err != nil || end < 1 || crc32.ChecksumIEEE(body[:end]) != binary.BigEndian.Uint32(body[end:]) {
		return Token{}, damaged
	}
	if body[0] < tokenVersion || body[0] > depositVersion {
		return Token{}, Errorf(Unauthorized, "the token has version %d, and this program reads version %d: upgrade it", body[0], depositVersion)
	}
	r := codec.NewReader(body[1:end])
	for _, field := range [][]byte{token.Secret[:], token.Cluster.CA[:], token.Cluster.Envelope[:], token.Cluster.Attest[:]} {
		r.Fill(field)
	}
	for range r.Len(MaxAddrs) {
		token.Addrs = append(token.Addrs, string(r.Bytes(maxAddrBytes)))
	}
	if body[0] >= keyedVersion {
		r.Fill(token.Key[:])
	}
	if body[0] >= depositVersion {
		r.Fill(token.DepositKey[:])
	}
	if r.Done() != nil {
		return Token{}, damaged
	}
	return token, nil
}

// HashPlacerToken returns what the directory keeps of the token in a placer's config. Up to release 73d01d6 that was any text.
func HashPlacerToken(text string) ident.Hash {
	if token, err := ParseToken(text); err == nil {
		return token.Secret.Hash()
	}
	return sha256.Sum256([]byte(text))
}

// AttestPin returns the digest by which a token pins the JSON form of the cluster's attest.Public.
func AttestPin(public []byte) ident.Hash { return sha256.Sum256(public) }
