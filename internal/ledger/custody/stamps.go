package custody

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Stamper makes and checks the stamps of replies. It keeps scratch space, so each goroutine needs its own.
//
// Only Release makes one, and so only of a number that is committed. The key is the incarnation's, since a restored shard
// rightly lacks the numbers that were spent after its backup. An incarnation that lets jobs go on must keep the key with them.
type Stamper struct {
	mac     hash.Hash
	end     exchange.Proof
	remade  map[ident.Shard]uint64
	scratch [sha256.Size]byte
}

// Stamper returns a new Stamper.
func (v *Vault) Stamper() *Stamper {
	key := v.Derive("stamps of replies " + v.incarnation.String())
	return &Stamper{mac: hmac.New(sha256.New, key[:]), end: v.proveEnd(v.incarnation), remade: v.remade}
}

// NoteRemade makes a shard's stamps from before a version of the layout void, since it is known to lack them. It comes before any Stamper.
func (v *Vault) NoteRemade(shard ident.Shard, version uint64) {
	if v.remade == nil {
		v.remade = map[ident.Shard]uint64{}
	}
	v.remade[shard] = version
}

// ProveEnds returns the proofs that some incarnations have ended. Whoever has one can stop that incarnation, and no other.
// A proof names its incarnation, and compares no lives, so it says nothing of one that is restored later on any store.
func (v *Vault) ProveEnds(ended []ident.Hash) map[ident.Hash]exchange.Proof {
	proofs := map[ident.Hash]exchange.Proof{}
	for _, incarnation := range ended {
		proofs[incarnation] = v.proveEnd(incarnation)
	}
	return proofs
}

func (v *Vault) proveEnd(incarnation ident.Hash) exchange.Proof {
	proof := v.Derive("end of " + incarnation.String())
	return exchange.Proof(proof[:])
}

func (s *Stamper) prove(shard ident.Shard, machine ident.Machine, enrollment ident.Enrollment, seq uint64) exchange.Proof {
	said := binary.BigEndian.AppendUint32(s.scratch[:0], uint32(shard))
	said = binary.BigEndian.AppendUint64(said, uint64(machine)<<32|uint64(enrollment))
	if version := s.remade[shard]; version != 0 {
		said = binary.BigEndian.AppendUint64(said, version)
	}
	s.mac.Reset()
	s.mac.Write(binary.BigEndian.AppendUint64(said, seq))
	return exchange.Proof(s.mac.Sum(s.scratch[:0]))
}

// Genuine reports whether a shard gave a machine this stamp, or a later incarnation gave it to anyone as the proof of this one's end.
func (s *Stamper) Genuine(shard ident.Shard, machine ident.Machine, enrollment ident.Enrollment, stamp exchange.Stamp) bool {
	proof := s.prove(shard, machine, enrollment, stamp.Seq)
	return hmac.Equal(proof[:], stamp.Proof[:]) || hmac.Equal(s.end[:], stamp.Proof[:])
}
