package wire

import (
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// ErrMalformed is returned for bytes that no encoder in this package wrote.
var ErrMalformed = errors.New("malformed replication data")

// AppendUints appends each value as a varint.
func AppendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// Decoder reads values in order. After the first fault it returns zeros, and
// Finish reports the fault.
type Decoder struct {
	rest   []byte
	failed bool
}

// NewDecoder returns a Decoder for b. Decoded entries point into b.
func NewDecoder(b []byte) Decoder { return Decoder{rest: b} }

// More reports whether bytes remain.
func (d *Decoder) More() bool { return len(d.rest) > 0 }

// Finish returns an error unless all the bytes were read without a fault.
func (d *Decoder) Finish() error {
	if d.failed || d.More() {
		return ErrMalformed
	}
	return nil
}

func (d *Decoder) fail() { d.rest, d.failed = nil, true }

// Uint reads a varint.
func (d *Decoder) Uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *Decoder) atMost(limit uint64) uint64 {
	v := d.Uint()
	if v > limit {
		d.fail()
		return 0
	}
	return v
}

func (d *Decoder) bytes() []byte {
	n := d.Uint()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func appendBytes(b, data []byte) []byte { return append(AppendUints(b, uint64(len(data))), data...) }

// Position reads a term and an index.
func (d *Decoder) Position() Position { return Position{Term: d.Uint(), Index: d.Uint()} }

func appendMembers(b []byte, members []Member) []byte {
	b = AppendUints(b, uint64(len(members)))
	for _, m := range members {
		b = appendBytes(AppendUints(b, uint64(m.Node)), []byte(m.Addr))
	}
	return b
}

func (d *Decoder) members() []Member {
	var members []Member
	for range d.atMost(4 * MaxMembers) {
		m := Member{Node: NodeID(d.atMost(1<<32 - 1)), Addr: string(d.bytes())}
		if m.Check() != nil || Contains(members, m.Node) {
			d.fail()
			return nil
		}
		members = append(members, m)
	}
	return members
}

// AppendMembership appends the encoding of m.
func AppendMembership(b []byte, m Membership) []byte {
	return appendMembers(appendMembers(AppendUints(b, m.Lineage, m.Term, m.Index), m.Voters), m.Learners)
}

// Membership reads what AppendMembership wrote.
func (d *Decoder) Membership() Membership {
	return Membership{Lineage: d.Uint(), Position: d.Position(), Voters: d.members(), Learners: d.members()}
}

// AppendEntries appends consecutive entries, leaving out their indexes.
func AppendEntries(b []byte, entries []*pb.Entry) []byte {
	b = AppendUints(b, uint64(len(entries)))
	for _, e := range entries {
		b = appendBytes(AppendUints(b, e.GetTerm(), uint64(e.GetType())), e.GetData())
	}
	return b
}

// Entries reads what AppendEntries wrote, given the index before the first.
func (d *Decoder) Entries(after uint64) []*pb.Entry {
	// One allocation holds an entry and the fields that it points to.
	type boxed struct {
		entry       pb.Entry
		term, index uint64
		kind        pb.EntryType
	}
	var entries []*pb.Entry
	for n := d.Uint(); n > 0 && !d.failed; n-- {
		after++
		box := &boxed{term: d.Uint(), index: after, kind: pb.EntryType(d.atMost(uint64(pb.EntryConfChangeV2)))}
		e := &box.entry
		e.Term, e.Index, e.Type, e.Data = &box.term, &box.index, &box.kind, d.bytes()
		if box.kind != pb.EntryNormal {
			if _, _, err := DecodeChange(e); err != nil {
				d.fail()
			}
		}
		entries = append(entries, e)
	}
	if d.failed {
		return nil
	}
	return entries
}

// NewChange returns the change of one node that leads to the membership next.
func NewChange(kind pb.ConfChangeType, node NodeID, next Membership) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: new(uint64(node))}},
		Context: AppendMembership(nil, next),
	}
}

// DecodeChange returns the change in an entry, and the membership after it.
func DecodeChange(e *pb.Entry) (*pb.ConfChangeV2, Membership, error) {
	change := new(pb.ConfChangeV2)
	if e.GetType() != pb.EntryConfChangeV2 || proto.Unmarshal(e.GetData(), change) != nil {
		return nil, Membership{}, ErrMalformed
	}
	d := NewDecoder(change.GetContext())
	next := d.Membership()
	next.Position = Position{Term: e.GetTerm(), Index: e.GetIndex()}
	return change, next, d.Finish()
}
