package job

import (
	"capline/internal/codec"
	"capline/internal/exchange"
	"capline/internal/ident"
)

// pageScan bounds the tasks that one page looks at, so that a read of a barely started job cannot hold up dealing.
const pageScan = 1 << 18

// A Result is what came of a task: its accepted bytes, which never change, or the failure that ended it.
type Result struct {
	Task    ident.Task
	Sealed  []byte
	Failure exchange.Failure
	// Disputed results were accepted, and then not confirmed by independent owners after a merge.
	Disputed bool
	// Inputs are the groups under a combine.
	Inputs []uint32
}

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

// ReadResults calls visit for each result in a page, until it returns an error. Sealed aliases the page.
func ReadResults(page []byte, visit func(Result) error) error {
	r := codec.NewReader(page)
	for r.More() {
		result := Result{Task: codec.Uint[ident.Task](&r), Failure: codec.Uint[exchange.Failure](&r)}
		if result.Failure == exchange.NoFailure {
			result.Disputed = r.Bool()
			result.Sealed = r.Bytes(exchange.MaxSealedResult)
		}
		if result.Task.IsCombine() {
			result.Inputs = codec.List[uint32](&r, nil, exchange.MaxFanIn)
		}
		if err := r.Err(); err != nil {
			return err
		}
		if err := visit(result); err != nil {
			return err
		}
	}
	return nil
}
