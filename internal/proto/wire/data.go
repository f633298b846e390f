package wire

import (
	"slices"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// MaxSpan is the most data in one frame.
const MaxSpan = 512 << 10

// A Need is data that a machine must have before a job deals to it.
type Need struct {
	Job  ident.Job
	Data spec.Data
	// MemoryMiB is the least that a machine must lend to have any use for it.
	MemoryMiB uint32
}

// Needs go from each shard to the placers in its Offer. A placer sends its machines all of them whenever they change.
type Needs []Need

// With adds a need, unless another job has the same data.
func (n Needs) With(need Need) Needs {
	at := slices.IndexFunc(n, func(other Need) bool { return other.Data == need.Data })
	if at < 0 {
		return append(n, need)
	}
	n[at].MemoryMiB = min(n[at].MemoryMiB, need.MemoryMiB)
	return n
}

// Mend has the list name this job's copy of some data, if the store does not give the one that it names.
func (n Needs) Mend(need Need, unreadable func(ident.Job) bool) {
	at := slices.IndexFunc(n, func(other Need) bool { return other.Data == need.Data })
	if at >= 0 && unreadable(n[at].Job) && !unreadable(need.Job) {
		n[at].Job = need.Job
	}
}

// Append implements Message.
func (n Needs) Append(dst []byte) []byte {
	dst, start := begin(dst, KindNeeds)
	return finish(n.append(dst), start)
}

// append drops those beyond the limit, whose jobs so wait for others to end.
func (n Needs) append(dst []byte) []byte {
	n = n[:min(len(n), exchange.MaxData)]
	dst = codec.AppendLen(dst, len(n))
	for _, need := range n {
		dst = codec.AppendUint(exchange.AppendData(append(dst, need.Job[:]...), need.Data), need.MemoryMiB)
	}
	return dst
}

// Decode reads a frame's body into a new list.
func (n *Needs) Decode(body []byte) error {
	r := codec.NewReader(body)
	*n = readNeeds(&r)
	return r.Done()
}

func readNeeds(r *codec.Reader) (n Needs) {
	for range r.Len(exchange.MaxData) {
		var need Need
		r.Fill(need.Job[:])
		if need.Data, need.MemoryMiB = exchange.ReadData(r), codec.Uint[uint32](r); need.Data.IsZero() {
			r.Fail()
		}
		n = append(n, need)
	}
	return n
}

// A WantSpan asks for up to Size bytes of a part of a job's data, or of its index. It is its own credit, so data never
// takes that of records. A connection may have one open, until a Span answers it.
type WantSpan struct {
	Job          ident.Job
	Index        bool
	Hash         ident.Hash
	Offset, Size uint32
}

// Append implements Message.
func (w *WantSpan) Append(dst []byte) []byte {
	dst, start := begin(dst, KindWantSpan)
	dst = append(codec.AppendBool(append(dst, w.Job[:]...), w.Index), w.Hash[:]...)
	return finish(codec.AppendUint(codec.AppendUint(dst, w.Offset), w.Size), start)
}

// Decode reads a frame's body.
func (w *WantSpan) Decode(body []byte) error {
	r := codec.NewReader(body)
	r.Fill(w.Job[:])
	w.Index = r.Bool()
	r.Fill(w.Hash[:])
	w.Offset, w.Size = readAtMost[uint32](&r, spec.DataPartBytes), readAtMost[uint32](&r, MaxSpan)
	return r.Done()
}

// A Span answers a WantSpan. It has no Data if the placer could not get any.
type Span struct {
	// Whole is the length of the part or index.
	Whole uint32
	// Waited is the time for which the placer kept the machine waiting, which says nothing of its link.
	Waited time.Duration
	Data   []byte
}

// Append implements Message.
func (s *Span) Append(dst []byte) []byte {
	dst, start := begin(dst, KindSpan)
	dst = codec.AppendUint(codec.AppendUint(dst, s.Whole), uint32(min(s.Waited, time.Hour).Milliseconds()))
	return finish(append(dst, s.Data...), start)
}

// Decode reads a frame's body.
func (s *Span) Decode(body []byte) error {
	r := codec.NewReader(body)
	s.Whole = readAtMost[uint32](&r, spec.DataPartBytes)
	s.Waited, s.Data = time.Duration(codec.Uint[uint32](&r))*time.Millisecond, r.Rest()
	return r.Done()
}
