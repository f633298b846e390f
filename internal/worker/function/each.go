package function

import (
	"context"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/worker/sandbox"
)

// A piece is what a module made of one document alone: its line and a summary of it, or why it failed. It depends on
// nothing else, so a group's pieces may be made in any order, and at any time before they are assembled.
type piece struct {
	entry
	summary []byte
}

// runOneByOne has one limit for all of its calls, as the group had when it ran whole.
func (p moduleProgram) runOneByOne(ctx context.Context, docs [][]byte, limit time.Duration) ([]byte, error) {
	return p.runEach(sandbox.WithBudget(ctx, limit), docs)
}

// runEach gives every document the time limit.
func (p moduleProgram) runEach(ctx context.Context, docs [][]byte) ([]byte, error) {
	pieces := make([]piece, len(docs))
	for i, doc := range docs {
		var err error
		if pieces[i], err = p.runOne(ctx, doc); err != nil {
			return nil, err
		}
	}
	return p.assemble(ctx, pieces)
}

// runOne fails only if another machine might not: the module's own faults are in the piece.
func (p moduleProgram) runOne(ctx context.Context, doc []byte) (piece, error) {
	alone, err := p.runTogether(ctx, [][]byte{doc})
	switch {
	case isOwnFault(err):
		return piece{entry: p.failed(err)}, nil
	case err != nil:
		return piece{}, err
	}
	return piece{alone.entries[0], alone.summary}, nil
}

// assemble returns the result of the group whose documents gave these pieces.
func (p moduleProgram) assemble(ctx context.Context, pieces []piece) (_ []byte, err error) {
	size := p.spec.ResultSize(len(pieces))
	entries, summaries := p.fit(pieces, size)
	result := moduleResult{entries: entries}
	if len(pieces) == 1 && len(summaries) == 1 {
		result.summary = summaries[0]
	} else if p.HasOwnCombine() {
		result.summary, err = p.merge(ctx, summaries)
	}
	if err == nil && len(result.encode()) > size {
		err = errOverfull
	}
	if isOwnFault(err) { // A summary must cover every record, so without one there are none.
		result = failAll(len(pieces), p.failed(err).failure)
	} else if err != nil {
		return nil, err
	}
	return p.finish(result, result.encode()), nil
}

// fit marks as failed each record that a result of this size has no room for. It returns the summaries of the others.
func (p moduleProgram) fit(pieces []piece, size int) (entries []entry, summaries [][]byte) {
	// Every document has room to be marked as failed, and each record takes what more it needs.
	spare := size - len(failAll(len(pieces), exchange.ResultTooLarge).encode()) - int(p.spec.SummaryBytes)
	numbers := lineNumbers{}
	for _, one := range pieces {
		if one.failure != exchange.NoFailure {
			entries = append(entries, one.entry)
			continue
		}
		_, repeated := numbers[one.line]
		if more := len(numbers.appendEntry(nil, one.entry)) - 1; more <= spare {
			entries, summaries, spare = append(entries, one.entry), append(summaries, one.summary), spare-more
			continue
		}
		entries = append(entries, p.failed(errOverfull))
		if !repeated {
			delete(numbers, one.line)
		}
	}
	return entries, summaries
}
