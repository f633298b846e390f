package api

import (
	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// PageBytes is about the size of the largest page of results or records.
const PageBytes = 2 << 20

// A ResultsRequest asks for settled tasks of From's kind, in order. Start at GroupTask(0) or CombineTask(0).
type ResultsRequest struct {
	Job  ident.Job  `json:"job"`
	From ident.Task `json:"from"`
	// MaxBytes asks for a page smaller than PageBytes.
	MaxBytes int `json:"max_bytes,omitempty"`
	// Partial takes an ended job's results though the blob store has yet to confirm its archive, so that a restore may lose them.
	Partial bool `json:"partial,omitempty"`
}

// A ResultsPage holds every result in its range that was accepted before the call.
type ResultsPage struct {
	// Page is for job.ReadResults.
	Page []byte
	Next ident.Task
	More bool
}

// MarshalBinary spares results the cost of JSON.
func (p ResultsPage) MarshalBinary() ([]byte, error) {
	return append(codec.AppendBool(codec.AppendUint(nil, p.Next), p.More), p.Page...), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (p *ResultsPage) UnmarshalBinary(data []byte) error {
	r := codec.NewReader(data)
	*p = ResultsPage{Next: codec.Uint[ident.Task](&r), More: r.Bool(), Page: append([]byte(nil), r.Rest()...)}
	return r.Done()
}

// A RecordsRequest asks for a transcript's records from number From up to, but not including, To.
type RecordsRequest struct {
	Job  ident.Job  `json:"job"`
	From int        `json:"from"`
	To   int        `json:"to"`
	Pass ident.Hash `json:"pass,omitzero"`
}

// A RecordsPage has the first of the records asked for, and at least one if any was.
type RecordsPage struct {
	Records [][]byte
}

// MarshalBinary spares records the cost of JSON.
func (p RecordsPage) MarshalBinary() ([]byte, error) {
	var data []byte
	for _, record := range p.Records {
		data = codec.AppendBytes(data, record)
	}
	return data, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (p *RecordsPage) UnmarshalBinary(data []byte) error {
	r := codec.NewReader(append([]byte(nil), data...))
	for p.Records = nil; r.More(); {
		p.Records = append(p.Records, r.Bytes(MaxReply))
	}
	return r.Done()
}
