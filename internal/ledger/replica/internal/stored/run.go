package stored

import (
	"encoding/binary"
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/wire"
)

// A Run is consecutive entries of a log. It is never changed in place.
type Run struct {
	After   wire.Point
	Entries []*pb.Entry
}

// LastIndex returns the index at which it ends.
func (r Run) LastIndex() uint64 { return r.After.Index + uint64(len(r.Entries)) }

// Bytes measures its entries.
func (r Run) Bytes() (n int) {
	for _, e := range r.Entries {
		n += len(e.GetData())
	}
	return n
}

// Spans reports whether index is that of one of its entries, or of the one before them.
func (r Run) Spans(index uint64) bool { return r.After.Index <= index && index <= r.LastIndex() }

// PointAt names the entry at an index that it spans.
func (r Run) PointAt(index uint64) wire.Point {
	at := r.After
	for _, e := range r.Entries[:index-r.After.Index] {
		at = wire.Point{Position: wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}, Digest: at.Digest.Next(at.Term, e)}
	}
	return at
}

// Contradicts reports whether it has another entry in the place of p.
func (r Run) Contradicts(p wire.Point) bool {
	if !r.Spans(p.Index) {
		return false
	}
	own := r.PointAt(p.Index)
	return own.Term != p.Term || own.Digest.Differs(p.Digest)
}

// From returns what follows one of its points.
func (r Run) From(p wire.Point) Run { return Run{p, r.Entries[p.Index-r.After.Index:]} }

// Through leaves out the entries after an index that is not before it.
func (r Run) Through(index uint64) Run {
	return Run{r.After, r.Entries[:min(index, r.LastIndex())-r.After.Index]}
}

// Extend adds the entries that follow it.
func (r Run) Extend(entries []*pb.Entry) Run { return Run{r.After, slices.Concat(r.Entries, entries)} }

func (l Log) sealRun(r Run, place string) []byte {
	plain := must.Get(binary.Append(make([]byte, 0, r.Bytes()+16*len(r.Entries)+64), binary.BigEndian, r.After))
	return l.sealBytes(wire.AppendEntries(plain, r.Entries), place)
}

func (l Log) openRun(sealed io.Reader, size int64, place string) (r Run, _ error) {
	opened, err := l.open(sealed, size, place)
	if err != nil {
		return r, err
	}
	plain, err := io.ReadAll(opened)
	if err != nil {
		return r, err
	}
	n, err := binary.Decode(plain, binary.BigEndian, &r.After)
	if err != nil {
		return r, err
	}
	d := wire.NewDecoder(plain[n:])
	r.Entries = d.Entries(r.After.Index)
	return r, d.Finish()
}
