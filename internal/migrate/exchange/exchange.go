// Package exchange is a machine's request as release 84cb0bb logged it, and the grants that answered it.
package exchange

import (
	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

const (
	// MaxHand is the most tasks in a hand, and MaxFanIn the most inputs of a combine.
	MaxHand  = 64
	MaxFanIn = 64

	maxSealedResult = 4096 + 16
)

// A Request reports on the last hand from a shard, and may ask for another.
type Request struct {
	// A spent Seq draws nothing and gets the machine's open hand again. A new one disowns what it leaves unreported.
	Seq         uint64
	Want, Cores uint8
	// Job and WorkedMicros are logged only with reports.
	Job          ident.Job
	WorkedMicros uint64
	Reports      []Report
}

// A Report is the outcome of one attempt.
type Report struct {
	Task    ident.Task
	Failure Failure
	Sealed  []byte
}

// A Grant is one task, and for a combine the groups under it.
type Grant struct {
	Task   ident.Task
	Inputs []uint32
}

// Append appends the request as the log has it.
func (q *Request) Append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, q.Seq), q.Want), q.Cores)
	if dst = codec.AppendLen(dst, len(q.Reports)); len(q.Reports) > 0 {
		dst = codec.AppendUint(append(dst, q.Job[:]...), q.WorkedMicros)
	}
	for _, report := range q.Reports {
		if dst = codec.AppendUint(codec.AppendUint(dst, report.Task), report.Failure); report.Failure == NoFailure {
			dst = codec.AppendBytes(dst, report.Sealed)
		}
	}
	return dst
}

// Read reads what Append wrote. It reuses q's list of reports, whose results alias the log.
func (q *Request) Read(r *codec.Reader) {
	*q = Request{Seq: codec.Uint[uint64](r), Want: codec.Uint[uint8](r), Cores: codec.Uint[uint8](r), Reports: q.Reports[:0]}
	count := r.Len(MaxHand)
	if count > 0 {
		r.Fill(q.Job[:])
		q.WorkedMicros = codec.Uint[uint64](r)
	}
	for range count {
		report := Report{Task: codec.Uint[ident.Task](r), Failure: codec.Uint[Failure](r)}
		if report.Failure > Disowned {
			r.Fail()
		}
		if report.Failure == NoFailure {
			report.Sealed = r.Bytes(maxSealedResult)
		}
		q.Reports = append(q.Reports, report)
	}
}
