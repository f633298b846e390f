// Package history is what machines and customers saw during a drill: compact records, one file of them for each job,
// and their CSV form. Times are Unix nanoseconds on the coordinator's clock.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Digest is the first 8 bytes of the SHA-256 of a sealed result.
type Digest uint64

// DigestOf returns the digest of a sealed result.
func DigestOf(sealed []byte) Digest {
	sum := sha256.Sum256(sealed)
	return Digest(binary.BigEndian.Uint64(sum[:]))
}

// A Reply is the keys in one reply to a machine.
type Reply struct {
	Machine uint32
	// Asked is when the machine first sent the request that this reply answers, and Got when it had unwrapped the keys.
	// Idle lies before Got by the time that it had spent awake, asking for work, with a core free.
	Idle, Asked, Got int64
	// Unread marks a reply that was on its way when the machine vanished or hung up. Its keys count as given.
	Unread bool
	Keys   []Key
}

// A Key opens one task.
type Key struct {
	Task ident.Task
	// Inputs are the groups under a combine.
	Inputs []uint32
}

// AppendKeys appends the keys of a reply's grants to dst.
func AppendKeys(dst []Key, grants []exchange.Grant) []Key {
	for _, grant := range grants {
		key := Key{Task: grant.Task, Inputs: make([]uint32, len(grant.Inputs))}
		for i, input := range grant.Inputs {
			key.Inputs[i] = input.Group
		}
		dst = append(dst, key)
	}
	return dst
}

// Groups calls visit with each group that the key exposes.
func (k Key) Groups(visit func(group uint32)) {
	if !k.Task.IsCombine() {
		visit(k.Task.Index())
	}
	for _, group := range k.Inputs {
		visit(group)
	}
}

// A Report is the results in one request of a machine.
type Report struct {
	Machine uint32
	// Acked is zero if no reply ever came.
	Sent, Acked int64
	Results     []Result
}

// A Page is one read by a customer. A job's pages are read one after another, and recorded in that order.
type Page struct {
	At int64
	// The page shows every accepted task of From's kind from there up to, but not including, the index Until.
	From    ident.Task
	Until   uint32
	Final   bool
	Results []Result
}

// ToTheEnd is the Until of a kind's last page.
const ToTheEnd = math.MaxUint32

// A Result is one task's value.
type Result struct {
	Task   ident.Task
	Digest Digest
	// Wrong is set by a customer, on a result that differs from the function computed locally.
	Wrong bool
}

// ResultsOf returns the results among a request's reports.
func ResultsOf(reports []exchange.Report) []Result {
	results := make([]Result, 0, len(reports))
	for _, report := range reports {
		if report.Failure == exchange.NoFailure {
			results = append(results, Result{Task: report.Task, Digest: DigestOf(report.Sealed)})
		}
	}
	return results
}

// A Merge is the operator's declaration that some enrollments of the cast are one owner.
type Merge struct {
	// Acked is zero if it was never acknowledged.
	Sent, Acked int64
	Enrollments []uint32
}

const (
	kindReply uint8 = iota + 1
	kindReport
	kindPage
)

// A Record is a Reply, a Report or a Page.
type Record interface {
	// Append appends the record's encoding to dst.
	Append(dst []byte) []byte
}

// Append appends the record's encoding to dst.
func (h *Reply) Append(dst []byte) []byte {
	dst = appendTimes(codec.AppendUint(append(dst, kindReply), h.Machine), h.Idle, h.Asked, h.Got)
	dst = codec.AppendLen(codec.AppendBool(dst, h.Unread), len(h.Keys))
	for _, key := range h.Keys {
		if dst = codec.AppendUint(dst, key.Task); key.Task.IsCombine() {
			dst = codec.AppendList(dst, key.Inputs)
		}
	}
	return dst
}

func (h *Reply) read(r *codec.Reader) {
	*h = Reply{Machine: codec.Uint[uint32](r), Idle: readTime(r), Asked: readTime(r), Got: readTime(r), Unread: r.Bool(), Keys: h.Keys[:0]}
	for range r.Len(math.MaxInt) {
		key := Key{Task: codec.Uint[ident.Task](r)}
		if key.Task.IsCombine() {
			key.Inputs = codec.List(r, make([]uint32, 0, 16), math.MaxInt)
		}
		h.Keys = append(h.Keys, key)
	}
}

// Append appends the record's encoding to dst.
func (p *Report) Append(dst []byte) []byte {
	return appendResults(appendTimes(codec.AppendUint(append(dst, kindReport), p.Machine), p.Sent, p.Acked), p.Results)
}

func (p *Report) read(r *codec.Reader) {
	*p = Report{Machine: codec.Uint[uint32](r), Sent: readTime(r), Acked: readTime(r), Results: readResults(r, p.Results[:0])}
}

// Append appends the record's encoding to dst.
func (p *Page) Append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(appendTimes(append(dst, kindPage), p.At), p.From), p.Until)
	return appendResults(codec.AppendBool(dst, p.Final), p.Results)
}

func (p *Page) read(r *codec.Reader) {
	*p = Page{At: readTime(r), From: codec.Uint[ident.Task](r), Until: codec.Uint[uint32](r), Final: r.Bool(), Results: readResults(r, p.Results[:0])}
}

func appendResults(dst []byte, results []Result) []byte {
	dst = codec.AppendLen(dst, len(results))
	for _, result := range results {
		dst = binary.LittleEndian.AppendUint64(codec.AppendUint(dst, result.Task), uint64(result.Digest))
		dst = codec.AppendBool(dst, result.Wrong)
	}
	return dst
}

func readResults(r *codec.Reader, dst []Result) []Result {
	for range r.Len(math.MaxInt) {
		dst = append(dst, Result{Task: codec.Uint[ident.Task](r), Digest: Digest(readFixed(r)), Wrong: r.Bool()})
	}
	return dst
}

func appendTimes(dst []byte, times ...int64) []byte {
	for _, t := range times {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(t))
	}
	return dst
}

func readTime(r *codec.Reader) int64 { return int64(readFixed(r)) }

func readFixed(r *codec.Reader) uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// A Log is encoded records, end to end.
type Log []byte

// A Visitor receives a log's records, and skips the kinds for which it has no function.
// A record is valid only during the call, though a key's Inputs may be kept.
type Visitor struct {
	Reply  func(*Reply)
	Report func(*Report)
	Page   func(*Page)
}

// Visit passes the log's records to v, in order.
func (l Log) Visit(v Visitor) error {
	var reply Reply
	var report Report
	var page Page
	r := codec.NewReader(l)
	for r.More() {
		switch codec.Uint[uint8](&r) {
		case kindReply:
			reply.read(&r)
			deliver(&r, v.Reply, &reply)
		case kindReport:
			report.read(&r)
			deliver(&r, v.Report, &report)
		case kindPage:
			page.read(&r)
			deliver(&r, v.Page, &page)
		default:
			r.Fail()
		}
	}
	return r.Err()
}

func deliver[T any](r *codec.Reader, visit func(*T), record *T) {
	if visit != nil && r.Err() == nil {
		visit(record)
	}
}
