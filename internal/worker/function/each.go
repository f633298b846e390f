package function

import (
	"context"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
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
	pieceOf, stop := p.piecesOf(ctx, docs)
	defer stop()
	return p.assemble(ctx, len(docs), pieceOf)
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

// assemble returns the result of the group whose documents give these pieces.
func (p moduleProgram) assemble(ctx context.Context, docs int, pieceOf func(doc int) (piece, error)) ([]byte, error) {
	size := p.resultSize(docs)
	entries, summaries, err := p.fit(ctx, docs, pieceOf, size)
	result := moduleResult{entries: entries, apart: docs > 1 && p.spec.Format.Unfitted() == spec.Matched}
	if docs == 1 && len(summaries) == 1 {
		result.summary = summaries[0]
	} else if err == nil && p.HasOwnCombine() {
		result.summary, err = p.merge(ctx, summaries)
	}
	if err == nil && result.size() > size {
		err = errOverfull
	}
	if isOwnFault(err) { // A summary must cover every record, so without one there are none.
		result = failAll(docs, p.failed(err).failure)
	} else if err != nil {
		return nil, err
	}
	return p.finish(result), nil
}

// MostSummaries is the most bytes that a group's documents' summaries have, if none is longer than a job can declare.
// A faulty module's could take 4 GiB, so past this they are combined as they come.
const MostSummaries = spec.MaxGroupDocs * spec.MaxSummaryBytes

// fit marks as failed each record that a result of this size has no room for. It returns the summaries of the others.
// It asks for one piece at a time, and keeps no more lines than fit, since all of them may take 32 times as much.
func (p moduleProgram) fit(ctx context.Context, docs int, pieceOf func(doc int) (piece, error), size int) (entries []entry, summaries [][]byte, _ error) {
	// Every document has room to be marked as failed, and each record takes what more it needs.
	spare := size - failAll(docs, exchange.ResultTooLarge).size() - p.spec.SummaryRoom()
	numbers, lines, summaryBytes := lineNumbers{}, []string{}, 0
	for doc := range docs {
		if summaryBytes > MostSummaries {
			merged, err := p.merge(ctx, summaries)
			if err != nil {
				return nil, nil, err
			}
			summaries, summaryBytes = [][]byte{merged}, len(merged)
		}
		one, err := pieceOf(doc)
		if err != nil {
			return nil, nil, err
		} else if one.failure != exchange.NoFailure {
			entries = append(entries, one.entry)
			continue
		}
		_, repeated := numbers[one.line]
		if more := numbers.sizeOf(one.entry) - 1; more <= spare {
			if !repeated {
				lines = append(lines, one.line)
			}
			entries, summaries, spare = append(entries, entry{line: lines[numbers[one.line]]}), append(summaries, one.summary), spare-more
			summaryBytes += len(one.summary)
			continue
		}
		entries = append(entries, p.failed(errOverfull))
		if !repeated {
			delete(numbers, one.line)
		}
	}
	return entries, summaries, nil
}
