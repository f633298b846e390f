// Package exchange defines what a machine and the ledger say to each other inside their sealed channel.
//
// A machine holds at most one hand of tasks from each shard, all of one job. It reports the whole hand
// and asks for the next in one Request, which it repeats until a Reply comes.
package exchange

import (
	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// Limits on one message.
const (
	// MaxHand is the most tasks in a hand.
	MaxHand = 64
	// MaxFanIn is the most inputs of a combine.
	MaxFanIn = 64
	// MaxSealedResult is the largest result with its SIV.
	MaxSealedResult = spec.MaxResult + 16
	// MaxRequest bounds an encoded Request.
	MaxRequest = 64 + MaxHand*(MaxSealedResult+64)
)

// A Request reports on the last hand from a shard, and may ask for another.
type Request struct {
	// Seq is one more than the Seq of the shard's last reply, and 1 before any. A spent number, such as 0,
	// draws nothing and gets the machine's open hand again, free. A new number disowns what it leaves unreported.
	Seq uint64
	// Want is the most tasks that the machine will take. Zero only reports.
	Want uint8
	// Cores is how many tasks the machine runs at once.
	Cores uint8
	// Job is the job of the reports, and WorkedMicros the time that they took, by the machine's word and over all its cores.
	// Both are sent only with reports.
	Job          ident.Job
	WorkedMicros uint64
	Reports      []Report
}

// A Report is the outcome of one attempt.
type Report struct {
	Task    ident.Task
	Failure Failure
	// Sealed is the result, unless the attempt failed.
	Sealed []byte
	// Witness is a keys.Witness of the input. It is sent when Witnessed says so.
	Witness [32]byte
}

// Witnessed reports whether the report speaks of an input that came through a placer.
func (r *Report) Witnessed() bool { return !r.Task.IsCombine() && r.Failure != Disowned }

// Append appends the request's encoding to dst.
func (q *Request) Append(dst []byte) []byte { return q.append(dst, true) }

// AppendVerified is Append without the witnesses, which the log does not need once they are checked.
func (q *Request) AppendVerified(dst []byte) []byte { return q.append(dst, false) }

func (q *Request) append(dst []byte, witnesses bool) []byte {
	dst = codec.AppendUint(dst, q.Seq)
	dst = codec.AppendUint(dst, q.Want)
	dst = codec.AppendUint(dst, q.Cores)
	dst = codec.AppendLen(dst, len(q.Reports))
	if len(q.Reports) > 0 {
		dst = codec.AppendUint(append(dst, q.Job[:]...), q.WorkedMicros)
	}
	for i := range q.Reports {
		report := &q.Reports[i]
		dst = codec.AppendUint(codec.AppendUint(dst, report.Task), report.Failure)
		if report.Failure == NoFailure {
			dst = codec.AppendBytes(dst, report.Sealed)
		}
		if witnesses && report.Witnessed() {
			dst = append(dst, report.Witness[:]...)
		}
	}
	return dst
}

// Decode reads what Append wrote. It reuses q's list of reports, whose results alias data.
func (q *Request) Decode(data []byte) error {
	r := codec.NewReader(data)
	q.read(&r, true)
	return r.Done()
}

// ReadVerified reads what AppendVerified wrote.
func (q *Request) ReadVerified(r *codec.Reader) { q.read(r, false) }

func (q *Request) read(r *codec.Reader, witnesses bool) {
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
			report.Sealed = r.Bytes(MaxSealedResult)
		}
		if witnesses && report.Witnessed() {
			r.Fill(report.Witness[:])
		}
		q.Reports = append(q.Reports, report)
	}
}
