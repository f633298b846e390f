package keys

import (
	"crypto/cipher"
	"encoding/binary"

	"capline/internal/proto/ident"
)

// A MachineSecret is shared by one machine and the ledger, which derives it again from the machine's numbers.
type MachineSecret [32]byte

// String keeps the secret out of logs and errors.
func (MachineSecret) String() string { return "[machine secret]" }

// Channel returns the cipher for messages between the machine and the ledger.
func (s MachineSecret) Channel() Channel { return Channel{newGCM(s)} }

// ChannelOverhead is how much longer a sealed request or reply is than its plaintext.
const ChannelOverhead = gcmOverhead

// A Channel carries requests and replies through placers, which can neither read, alter nor redirect them.
// A request is bound to its shard (zero for the directory), and a reply to its request. It is safe for concurrent use.
type Channel struct{ aead cipher.AEAD }

// A Receipt identifies one sealed request.
type Receipt [12]byte

// ReceiptOf returns the receipt of a request that SealRequest made or OpenRequest accepted.
func ReceiptOf(sealed []byte) Receipt { return Receipt(sealed) }

// SealRequest appends the sealed request to dst, which must not overlap plaintext.
func (c Channel) SealRequest(dst []byte, shard ident.Shard, plaintext []byte) []byte {
	return c.aead.Seal(dst, nil, plaintext, binary.BigEndian.AppendUint32(nil, uint32(shard)))
}

// OpenRequest appends the request's plaintext to dst.
func (c Channel) OpenRequest(dst []byte, shard ident.Shard, sealed []byte) ([]byte, error) {
	return c.open(dst, sealed, binary.BigEndian.AppendUint32(nil, uint32(shard)))
}

// SealReply appends the sealed reply to dst, which must not overlap plaintext.
// A receipt is longer than a shard number, so neither kind of message can pass for the other.
func (c Channel) SealReply(dst []byte, request Receipt, plaintext []byte) []byte {
	return c.aead.Seal(dst, nil, plaintext, request[:])
}

// OpenReply appends the reply's plaintext to dst.
func (c Channel) OpenReply(dst []byte, request Receipt, sealed []byte) ([]byte, error) {
	return c.open(dst, sealed, request[:])
}

func (c Channel) open(dst, sealed, bound []byte) ([]byte, error) {
	plaintext, err := c.aead.Open(dst, nil, sealed, bound)
	if err != nil {
		return nil, ErrDamaged
	}
	return plaintext, nil
}
