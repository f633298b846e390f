package job

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Result is what came of a task: its accepted bytes, which never change, or the failure that ended it.
type Result struct {
	Task    ident.Task
	Sealed  []byte
	Failure exchange.Failure
	// Location is set for a large result, of which Sealed is only the exchange.Stub. Its sealed Records are in no page, and are fetched from there.
	Location Location
	Records  []byte
	// Disputed results were accepted, and then not confirmed by independent owners after a merge.
	Disputed bool
	// Inputs are the groups under a combine.
	Inputs []uint32
}

// A result's flags in a page.
const (
	isDisputed uint8 = 1 << iota
	hasLocation
)

// IsLarge reports whether the result has records at its Location.
func (r *Result) IsLarge() bool { return r.Location != Location{} }

// Append appends the result as a page has it.
func (r *Result) Append(page []byte) []byte {
	if page = codec.AppendUint(codec.AppendUint(page, r.Task), r.Failure); r.Failure == exchange.NoFailure {
		var flags uint8
		if r.Disputed {
			flags = isDisputed
		}
		if r.IsLarge() {
			page = append(append(page, flags|hasLocation), r.Location[:]...)
		} else {
			page = append(page, flags)
		}
		page = codec.AppendBytes(page, r.Sealed)
	}
	if r.Task.IsCombine() {
		page = codec.AppendList(page, r.Inputs)
	}
	return page
}

// ReadResults calls visit for each result in a page, until it returns an error. Sealed aliases the page.
func ReadResults(page []byte, visit func(Result) error) error {
	r := codec.NewReader(page)
	for r.More() {
		result := Result{Task: codec.Uint[ident.Task](&r), Failure: codec.Uint[exchange.Failure](&r)}
		if result.Failure == exchange.NoFailure {
			flags := codec.Uint[uint8](&r)
			result.Disputed = flags&isDisputed != 0
			if flags&hasLocation != 0 {
				r.Fill(result.Location[:])
			}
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
