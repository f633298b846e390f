package api

import (
	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var (
	// Settled lists a job's groups in the order in which they got their results.
	Settled = Method[SettledRequest, SettledPage]{Name: "settled", Roles: customers}
	// CloseInstalment returns an instalment of a job in slices that every group which is settled by now comes before, and no later one will.
	// The order of such a job's rows is by instalment, then by slice, and then as Settled gives them. So no row ever comes before one that was read.
	CloseInstalment = Method[JobRef, uint32]{Name: "close-instalment", Roles: customers}
	// Segments reads the records of a job's large results.
	Segments = Method[SegmentsRequest, SegmentBytes]{Name: "segments", Roles: customers}
)

// A Position is the place in a job's transcript after so many Events of one Record. The zero value is its start.
type Position struct {
	Record uint32 `json:"record"`
	Events uint32 `json:"events"`
}

// A SettledRequest asks for the groups that were accepted or given up after a position.
type SettledRequest struct {
	Job   ident.Job `json:"job"`
	After Position  `json:"after"`
	// Before, if set, leaves out the instalments of a slice from this one on.
	Before *uint32 `json:"before,omitempty"`
	// Partial is as in a ResultsRequest.
	Partial bool `json:"partial,omitempty"`
}

// A SettledPage has those up to Next. Unless More is set, that is all that were settled before the call.
type SettledPage struct {
	// Page is for job.ReadResults.
	Page []byte
	Next Position
	More bool
	// Starts has the instalments that begin within the page. Only a slice has any.
	Starts []InstalmentStart
}

// An InstalmentStart says that an Instalment begins after so many Results of a page.
type InstalmentStart struct{ Instalment, Results uint32 }

// The flags of an encoded SettledPage.
const (
	hasMore uint8 = 1 << iota
	hasStarts
)

// MarshalBinary spares results the cost of JSON.
func (p SettledPage) MarshalBinary() ([]byte, error) {
	b := codec.AppendBool(codec.AppendUint(codec.AppendUint(nil, p.Next.Record), p.Next.Events), p.More)
	if len(p.Starts) > 0 {
		b[len(b)-1] |= hasStarts
		b = codec.AppendLen(b, len(p.Starts))
	}
	for _, start := range p.Starts {
		b = codec.AppendUint(codec.AppendUint(b, start.Instalment), start.Results)
	}
	return append(b, p.Page...), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (p *SettledPage) UnmarshalBinary(data []byte) error {
	r := codec.NewReader(data)
	*p = SettledPage{Next: Position{codec.Uint[uint32](&r), codec.Uint[uint32](&r)}}
	flags := codec.Uint[uint8](&r)
	p.More = flags&hasMore != 0
	if flags&hasStarts != 0 {
		for range r.Len(len(data)) {
			p.Starts = append(p.Starts, InstalmentStart{codec.Uint[uint32](&r), codec.Uint[uint32](&r)})
		}
	}
	p.Page = append([]byte(nil), r.Rest()...)
	return r.Done()
}

// MaxExtents is the most in one SegmentsRequest. Together they may have PageBytes.
const MaxExtents = 64

// An Extent is a stretch of a segment.
type Extent struct {
	At     job.Location `json:"at"`
	Length uint32       `json:"length"`
}

// End is the location that follows the extent.
func (e Extent) End() job.Location { return e.At.Segment().At(e.At.Offset() + e.Length) }

// A SegmentsRequest asks for some extents of a job's segments.
type SegmentsRequest struct {
	Job     ident.Job `json:"job"`
	Extents []Extent  `json:"extents"`
	// Doubted tells that an earlier answer did not match its digests. A ledger that has a copy then mends the store.
	Doubted bool `json:"doubted,omitempty"`
}

// SegmentBytes are the extents' bytes, one after another.
type SegmentBytes struct{ Bytes []byte }

// MarshalBinary spares them the cost of JSON.
func (s SegmentBytes) MarshalBinary() ([]byte, error) { return s.Bytes, nil }

// UnmarshalBinary keeps data, which [ReplyKey.Open] makes for each reply.
func (s *SegmentBytes) UnmarshalBinary(data []byte) error {
	s.Bytes = data
	return nil
}
