package exchange

import (
	"encoding/binary"
	"encoding/hex"
	"math"

	"capline/internal/base/codec"
)

// A Stamp is a shard's word that a machine has spent a number there. Every Reply has one, and the machine keeps the latest.
// A shard's numbers only rise, so a stamp that is above the shard's own number proves that the cluster was rolled back.
type Stamp struct {
	Seq   uint64 `json:"seq"`
	Proof Proof  `json:"proof"`
}

// EndStamp is a later incarnation's word that this one has ended. Its number is above any that an honest machine spends,
// so every shard lacks it.
func EndStamp(proof Proof) Stamp { return Stamp{Seq: math.MaxUint64, Proof: proof} }

// A Proof is a MAC that only the ledgers can make.
type Proof [16]byte

// MarshalText gives the proof in hex.
func (p Proof) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (p *Proof) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(p)) {
		return codec.ErrMalformed
	}
	_, err := hex.Decode(p[:], text)
	return err
}

// append has a fixed width, so that a letter's length says nothing of the machine's past.
func (s *Stamp) append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst, s.Seq), s.Proof[:]...)
}

func readStamp(r *codec.Reader) (s Stamp) {
	var seq [8]byte
	r.Fill(seq[:])
	r.Fill(s.Proof[:])
	s.Seq = binary.BigEndian.Uint64(seq[:])
	return s
}

// A Present is a machine's answer to a shard's muster. It spends no number, and gets no reply.
type Present struct {
	// Call is the muster's.
	Call  uint64
	Stamp Stamp
	// Watermark is the machine's highest.
	Watermark Watermark
	// Unsure tells that the machine may have had later ones than it shows. They can still prove a loss, but not that there was none.
	Unsure bool
}

// Append appends the answer's encoding to dst.
func (p Present) Append(dst []byte) []byte {
	return appendFlag(p.Watermark.append(p.Stamp.append(codec.AppendUint(dst, p.Call))), unsureField, p.Unsure)
}

// Decode reads what Append wrote.
func (p *Present) Decode(data []byte) error {
	r := codec.NewReader(data)
	*p = Present{Call: codec.Uint[uint64](&r), Stamp: readStamp(&r)}
	return readFields(&r, func(tag uint64, field []byte) {
		p.Watermark.readField(tag, field)
		p.Unsure = p.Unsure || tag == unsureField
	})
}
