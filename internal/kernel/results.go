package kernel

import (
	"encoding/binary"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	chunkBytes = 1 << 16
	lengthSize = 2
	// pageScan bounds the tasks that one page looks at, so that a read of a barely started job cannot hold up dealing.
	pageScan = 1 << 18
)

// results keeps the accepted bytes. It only grows, so slices of it stay valid and a snapshot need not copy it.
type results struct{ chunks [][]byte }

// A place is where a result is: a chunk's number in two halves, and an offset in it.
type place [3]uint16

func (rs *results) add(sealed []byte) place {
	last := len(rs.chunks) - 1
	if last < 0 || len(rs.chunks[last])+lengthSize+len(sealed) > chunkBytes {
		rs.chunks, last = append(rs.chunks, make([]byte, 0, chunkBytes)), last+1
	}
	at := place{uint16(last >> 16), uint16(last), uint16(len(rs.chunks[last]))}
	rs.chunks[last] = append(binary.LittleEndian.AppendUint16(rs.chunks[last], uint16(len(sealed))), sealed...)
	return at
}

func (rs *results) at(p place) []byte {
	stored := rs.chunks[int(p[0])<<16|int(p[1])][p[2]:]
	end := lengthSize + int(binary.LittleEndian.Uint16(stored))
	return stored[lengthSize:end:end]
}

// LeastResultBytes is no more than the accepted results take. A chunk is closed only for a result that does not fit it.
func (j *Job) LeastResultBytes() int64 {
	return int64(max(0, len(j.results.chunks)-1)) * (chunkBytes - lengthSize - exchange.MaxSealedResult)
}

// Results encodes for job.ReadResults, in order and in about maxBytes, the results of the tasks of from's kind, starting at from.
// If more is true, the next page starts at next. A page may be empty even then.
func (j *Job) Results(from ident.Task, maxBytes int) (page []byte, next ident.Task, more bool) {
	total := j.listOf(from).Len()
	end := min(total, int(from.Index())+pageScan)
	for next = from; int(next.Index()) < end && len(page) < max(1, maxBytes); next += 2 {
		page = j.AppendResult(page, next)
	}
	return page, next, int(next.Index()) < total
}

// AppendResult adds one of the job's tasks to a page, if it is settled.
func (j *Job) AppendResult(page []byte, id ident.Task) []byte {
	t := j.peek(id)
	if !t.verdict.HasResult() && t.verdict != GivenUp {
		return page
	}
	result := job.Result{Task: id, Disputed: t.verdict == Disputed}
	if t.verdict == GivenUp {
		result.Failure = exchange.Failure(t.decided)
	} else {
		sealed, location := j.resultOf(id)
		result.Sealed = sealed
		copy(result.Location[:], location)
	}
	if id.IsCombine() {
		result.Inputs = j.Inputs(id)
	}
	return result.Append(page)
}
