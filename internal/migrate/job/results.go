package job

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// pageScan bounds the tasks that one page looks at, so that a read of a barely started job cannot hold up dealing.
const pageScan = 1 << 18

// Results encodes, in order and in about maxBytes, the results of the tasks of from's kind, starting at from.
// If more is true, the next page starts at next. A page may be empty even then.
func (j *Job) Results(from ident.Task, maxBytes int) (page []byte, next ident.Task, more bool) {
	total := j.listOf(from).Len()
	end := min(total, int(from.Index())+pageScan)
	for next = from; int(next.Index()) < end && len(page) < max(1, maxBytes); next += 2 {
		switch t := j.peek(next); {
		case t.verdict.hasResult():
			page = codec.AppendUint(codec.AppendUint(page, next), exchange.NoFailure)
			page = codec.AppendBytes(codec.AppendBool(page, t.verdict == disputed), j.result(next))
		case t.verdict == givenUp:
			page = codec.AppendUint(codec.AppendUint(page, next), t.decided)
		default:
			continue
		}
		if next.IsCombine() {
			page = codec.AppendList(page, j.inputs(next))
		}
	}
	return page, next, int(next.Index()) < total
}
