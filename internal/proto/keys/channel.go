package keys

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"capline/internal/base/fleeting"
	"capline/internal/proto/ident"
)

// A MachineSecret is shared by one machine and the ledger, which derives it again from the machine's numbers.
type MachineSecret [32]byte

// String keeps the secret out of logs and errors.
func (MachineSecret) String() string { return "[machine secret]" }

// Channel returns the cipher for messages between the machine and the ledger.
func (s MachineSecret) Channel() Channel { return Channel{&channel{secret: s, requests: newGCM(s)}} }

// ChannelOverhead is how much longer a sealed request or reply is than its plaintext.
const ChannelOverhead = len(publicKey{}) + gcmOverhead

// A Channel carries requests and replies through placers, which can neither read, alter nor redirect them.
// A request is bound to its shard (zero for the directory), and a reply to its request. It is safe for concurrent use.
//
// Replies carry documents' keys, and the machine's secret follows from a ledger's config for good. So each message
// starts with its sender's public key, and a reply is sealed under a key that the two agree on (agreement.go).
type Channel struct{ *channel }

type channel struct {
	secret   MachineSecret
	requests cipher.AEAD
	// replies is the ledger's.
	replies fleeting.Member[session]
}

// A Receipt identifies one sealed request, by its sender's public key and its nonce.
type Receipt [len(publicKey{}) + 12]byte

// ReceiptOf returns the receipt of a request that SealRequest made or OpenRequest accepted.
func ReceiptOf(sealed []byte) Receipt { return Receipt(sealed) }

// SealRequest appends the sealed request to dst, which must not overlap plaintext.
func (c Channel) SealRequest(dst []byte, shard ident.Shard, plaintext []byte) []byte {
	from := machineKey().public
	return c.requests.Seal(append(dst, from[:]...), nil, plaintext, requestBinding(from, shard))
}

// OpenRequest appends the request's plaintext to dst.
func (c Channel) OpenRequest(dst []byte, shard ident.Shard, sealed []byte) ([]byte, error) {
	if len(sealed) < ChannelOverhead {
		return nil, ErrDamaged
	}
	from := publicKey(sealed)
	return openMessage(c.requests, dst, sealed[len(from):], requestBinding(from, shard))
}

func requestBinding(from publicKey, shard ident.Shard) []byte {
	binding := make([]byte, len(from)+4)
	binary.BigEndian.PutUint32(binding[copy(binding, from[:]):], uint32(shard))
	return binding
}

// SealReply appends the sealed reply to dst, which must not overlap plaintext.
// A machine that sent an unusable public key gets nothing.
func (c Channel) SealReply(dst []byte, request Receipt, plaintext []byte) []byte {
	s := c.sessionWith(publicKey(request[:]))
	if s == nil {
		return dst
	}
	return s.aead.Seal(append(dst, s.ledger[:]...), nil, plaintext, request[:])
}

// OpenReply appends the reply's plaintext to dst. Only the process that sealed the request can open it.
func (c Channel) OpenReply(dst []byte, request Receipt, sealed []byte) ([]byte, error) {
	if len(sealed) < ChannelOverhead {
		return nil, ErrDamaged
	}
	ledger := publicKey(sealed)
	shared, err := sharedWithLedger(ledger)
	if err != nil {
		return nil, ErrDamaged
	}
	return openMessage(c.replyCipher(shared, machineKey().public, ledger), dst, sealed[len(ledger):], request[:])
}

func openMessage(aead cipher.AEAD, dst, sealed, bound []byte) ([]byte, error) {
	// Left to itself the cipher grows dst by no more than it needs, and so copies a whole batch for each message that is added.
	plaintext, err := aead.Open(slices.Grow(dst, len(sealed)), nil, sealed, bound)
	if err != nil {
		return nil, ErrDamaged
	}
	return plaintext, nil
}
