package wire

import (
	"crypto/sha256"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Mark is what the blob store holds of a group's log. The zero Mark stands for a log that has none yet.
type Mark struct {
	// Fence is the latest term that has had a leader, and Boot is that leader's.
	Fence, Boot uint64
	// Position is that of the last committed entry, and Digest its digest. They are zero until the first.
	Position
	Digest Digest
	// Witness is the number of the setting under which it was written.
	Witness uint32
	// Raised is the latest doubt, which stands unless Proved, a term, has reached its own.
	Raised Doubt
	Proved uint64
	// Left is the log's last index when it last left a witness that could not be read. That witness can rightly show no later one.
	Left uint64
}

// Point returns the last committed entry.
func (m Mark) Point() Point { return Point{m.Position, m.Digest} }

// Doubt returns the doubt that stands, which is zero if none does.
func (m Mark) Doubt() Doubt {
	if m.Raised.Term <= m.Proved {
		return Doubt{}
	}
	return m.Raised
}

// A Point names one entry of one history.
type Point struct {
	Position
	Digest Digest
}

// A Digest covers an entry and the earlier ones of its term. A leader that is resumed from a snapshot of its machine
// can write two entries at one position, and only their digests tell them apart.
//
// It is zero, for unknown, in the rest of a term that a snapshot from before digests cut through.
type Digest [16]byte

// Next returns the digest of e, where d is that of the entry before, whose term is given.
func (d Digest) Next(term uint64, e *pb.Entry) Digest {
	if e.GetTerm() != term {
		d = Digest{}
	} else if d == (Digest{}) {
		return d
	}
	hash := sha256.New()
	hash.Write(append(d[:], byte(e.GetType())))
	hash.Write(e.GetData())
	return Digest(hash.Sum(nil))
}

// Differs reports whether two digests are both known, and unequal.
func (d Digest) Differs(other Digest) bool { return d != other && d != Digest{} && other != Digest{} }

// Digest reads a digest's bytes.
func (d *Decoder) Digest() (digest Digest) {
	if n := copy(digest[:], d.rest); n < len(digest) {
		d.fail()
		return Digest{}
	}
	d.rest = d.rest[len(digest):]
	return digest
}
