// Package function is what volunteers run: the built-in classifier, or a
// customer's WASI module in a sandbox.
//
// Data takes three steps. Run turns a group's documents into a result, Combine
// turns some results into a partial, and the customer's Fold turns partials into
// a Summary. The summary does not depend on how results were ordered or divided
// among combines. Two owners' outputs are compared byte for byte, so every
// encoding here is canonical.
package function

import (
	"context"
	"errors"

	"capline/internal/proto/exchange"
	"capline/internal/proto/resultfmt"
	"capline/internal/worker/sandbox"
)

// Function is the part of a job that volunteers run. It is deterministic and
// safe for concurrent use, and keeps none of its arguments.
// No error ever quotes a document.
type Function interface {
	// Run returns the result of one group, of spec.PaddedSize and spec.SummarySize bytes. A module that fails on a document by its own
	// fault still has a result: see Faulty. A job of format 0 has results of any length, and errors instead.
	Run(ctx context.Context, docs [][]byte) (result []byte, err error)
	Piecewise
	// Combine returns the partial of one or more results of Run, of spec.PartialSize bytes. Of a large result it needs only the summary.
	Combine(ctx context.Context, results [][]byte) (partial []byte, err error)
}

// Program is a Function with what the customer needs to read its output.
type Program interface {
	Function
	// Records splits a result of Run into one record for each document.
	Records(result []byte) ([]Record, error)
	// Fields names the values that records have besides their label, in order.
	Fields() []string
	// HasVectors reports whether any of those is a vector, which has meaning only beside those of the same data.
	HasVectors() bool
	// Each reports whether the function is called on one document at a time, so that no record depends on the grouping.
	Each() bool
	// TakesBytes reports whether the function reads any bytes, such as a PDF's. Otherwise it reads text.
	TakesBytes() bool
	// CheckPartial reports whether Fold can use a partial, without running a module. It fails with ErrNoPartial
	// if the combine left its groups to the customer.
	CheckPartial(partial []byte) error
	// Fold sums up any number of partials from Combine.
	Fold(ctx context.Context, partials [][]byte) (Summary, error)
	// Summarize sums up any number of results of Run, for a job that has no
	// network combine or is unfinished. It agrees with Combine and Fold, and leaves out failed documents.
	Summarize(ctx context.Context, results [][]byte) (Summary, error)
	// Join sums up what Fold and Summarize returned for different parts of a job.
	Join(ctx context.Context, parts []Summary) (Summary, error)
	// HasOwnCombine reports whether summaries hold Text rather than Counts.
	HasOwnCombine() bool
	// SumUp returns the Text that a module makes of records alone, if SumsUpRecords. The Text of Summarize and Fold
	// comes from what volunteers wrote beside the records, and is only their claim.
	SumUp(ctx context.Context, records []Record) (Summary, error)
	SumsUpRecords() bool
}

// What a Program gives.
type (
	Record = resultfmt.Record
	Field  = resultfmt.Field
)

// Summary is the final answer of a job.
type Summary struct {
	// Counts is the number of documents with each label that occurs.
	Counts map[string]uint64 `json:"counts,omitempty"`
	// Text is a module's own summary.
	Text string `json:"text,omitempty"`
}

func addCounts(parts []Summary) map[string]uint64 {
	counts := map[string]uint64{}
	for _, part := range parts {
		for label, count := range part.Counts {
			counts[label] += count
		}
	}
	return counts
}

// The ways in which a function fails. Test for them with errors.Is. When the
// caller's context ends first, the error is the context's and none of these.
var (
	ErrTrap           = sandbox.ErrTrap
	ErrTimeLimit      = sandbox.ErrTimeLimit
	ErrMemoryLimit    = sandbox.ErrMemoryLimit
	ErrOutputTooLarge = sandbox.ErrOutputTooLarge
	ErrBadOutput      = resultfmt.ErrBadOutput
	ErrBadInput       = resultfmt.ErrBadInput
	ErrTooLong        = errors.New("the function declined a document as too long")
	ErrBadModule      = sandbox.ErrBadModule
	// ErrWrongModule is the source's fault, not the task's: fetch again.
	ErrWrongModule = errors.New("the module does not match the job's hash")
	// ErrNoPartial marks a combine whose output did not fit, or whose module failed. Summarize its groups instead.
	ErrNoPartial = errors.New("the combine left its groups to the customer")
)

// Failures of the machine, which say nothing about the function or the task.
var (
	// ErrSandbox means that the sandbox cannot start, or was ended from outside.
	ErrSandbox = sandbox.ErrBroken
	// ErrNoRoom means that the machine lacks memory that the function is allowed.
	ErrNoRoom = sandbox.ErrNoRoom
)

// FailureOf returns the code that stands for a function's error.
func FailureOf(err error) exchange.Failure {
	switch {
	case err == nil:
		return exchange.NoFailure
	case errors.Is(err, ErrTimeLimit):
		return exchange.TimeLimit
	case errors.Is(err, ErrMemoryLimit):
		return exchange.MemoryLimit
	case errors.Is(err, ErrOutputTooLarge):
		return exchange.ResultTooLarge
	case errors.Is(err, ErrBadOutput):
		return exchange.BadOutput
	case errors.Is(err, ErrTooLong):
		return exchange.TooLong
	case errors.Is(err, ErrBadInput):
		return exchange.BadInput
	case errors.Is(err, ErrTrap), errors.Is(err, ErrBadModule):
		return exchange.Crashed
	case errors.Is(err, ErrNoRoom):
		return exchange.NoRoom
	}
	return exchange.Disowned
}

// Labels splits a result of Run into one label for each document, which is empty if the document failed.
func Labels(p Program, result []byte) ([]string, error) {
	records, err := p.Records(result)
	if err != nil {
		return nil, err
	}
	labels := make([]string, len(records))
	for i, record := range records {
		labels[i] = record.Label
	}
	return labels, nil
}
