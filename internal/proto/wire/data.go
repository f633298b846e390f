package wire

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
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
	// Optional is set while the jobs can do without further machines. One then fetches the data only if it can within so many Minutes.
	Optional bool
	Minutes  uint16
	// Rank and Turn go only as far as the placers. Turn counts the needs of the same customer that come before it at its shard.
	Rank Rank
	Turn uint8
	// Excluded may read none of the jobs, so the placers do not tell their machines.
	Excluded job.Enrollments
}

// A Rank is a need's claim on volunteers' disks, the strongest first.
type Rank uint8

// The ranks.
const (
	// InUse is the data of a job that is being dealt.
	InUse Rank = iota
	// Awaited is that of one which would be, if machines had it.
	Awaited
	// Idle is that of one which waits for something else.
	Idle
)

// Needs go from each shard to the placers in its Offer. A placer sends its machines all of them whenever they change,
// in the order in which to give them room.
type Needs []Need

// With adds a need, unless another job has the same data.
func (n Needs) With(need Need) Needs {
	at := slices.IndexFunc(n, func(other Need) bool { return other.Data == need.Data })
	if at < 0 {
		return append(n, need)
	}
	n[at].MemoryMiB, n[at].Rank, n[at].Turn = min(n[at].MemoryMiB, need.MemoryMiB), min(n[at].Rank, need.Rank), min(n[at].Turn, need.Turn)
	n[at].Optional, n[at].Minutes = n[at].Optional && need.Optional, max(n[at].Minutes, need.Minutes)
	n[at].Excluded = n[at].Excluded.Common(need.Excluded)
	return n
}

// For returns those that an enrollment's machines are told of.
func (n Needs) For(e ident.Enrollment) Needs {
	excludes := func(need Need) bool { return need.Excluded.Has(e) }
	if !slices.ContainsFunc(n, excludes) {
		return n
	}
	return slices.DeleteFunc(slices.Clone(n), excludes)
}

// Ranked keeps as many needs as a machine is told of, with customers taking turns, and puts them in order.
// Equals stay as they were before, so that no download is dropped for one that is no more needed.
func (n Needs) Ranked(before Needs) Needs {
	places := map[spec.Data]int{}
	for i, need := range before {
		places[need.Data] = i - len(before)
	}
	earlier := func(a, b Need) int { return cmp.Compare(places[a.Data], places[b.Data]) }
	slices.SortStableFunc(n, func(a, b Need) int {
		return cmp.Or(cmp.Compare(max(a.Rank, Awaited), max(b.Rank, Awaited)), cmp.Compare(a.Turn, b.Turn), earlier(a, b))
	})
	n = n[:min(len(n), exchange.MaxData)]
	slices.SortStableFunc(n, func(a, b Need) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), earlier(a, b)) })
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

// append drops those beyond the limit: see Ranked.
func (n Needs) append(dst []byte) []byte {
	n = n[:min(len(n), exchange.MaxData)]
	dst = codec.AppendLen(dst, len(n))
	for _, need := range n {
		dst = codec.AppendUint(exchange.AppendData(append(dst, need.Job[:]...), need.Data), need.MemoryMiB)
		dst = codec.AppendUint(codec.AppendBool(dst, need.Optional), need.Minutes)
	}
	return dst
}

// appendRanks and readRanks are for the end of a Bulletin. That goes out in each round, so it names only as many excluded
// enrollments as one job may have. Any others fetch the data in vain.
func (n Needs) appendRanks(dst []byte) []byte {
	room := job.MaxExcluded
	for _, need := range n[:min(len(n), exchange.MaxData)] {
		dst = codec.AppendUint(codec.AppendUint(dst, need.Rank), need.Turn)
		excluded := need.Excluded.List()[:min(room, need.Excluded.Len())]
		dst, room = codec.AppendList(dst, excluded), room-len(excluded)
	}
	return dst
}

func (n Needs) readRanks(r *codec.Reader) {
	for i := range n {
		n[i].Rank, n[i].Turn = codec.Uint[Rank](r), codec.Uint[uint8](r)
		n[i].Excluded = job.EnrollmentsOf(codec.List[ident.Enrollment](r, nil, job.MaxExcluded)...)
	}
}

// Decode reads a frame's body into a new list.
func (n *Needs) Decode(body []byte) error {
	r := codec.NewReader(body)
	*n = readNeeds(&r)
	return exchange.Finish(&r)
}

func readNeeds(r *codec.Reader) (n Needs) {
	for range r.Len(exchange.MaxData) {
		var need Need
		r.Fill(need.Job[:])
		data, usable := exchange.ReadData(r)
		need.Data, need.MemoryMiB = data, codec.Uint[uint32](r)
		need.Optional, need.Minutes = r.Bool(), codec.Uint[uint16](r)
		if !usable {
			continue
		}
		if data.IsZero() {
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
	return exchange.Finish(&r)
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
