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
	"fmt"

	"capline/internal/proto/spec"
)

// Function is the part of a job that volunteers run. It is deterministic and
// safe for concurrent use, keeps none of its arguments, and returns at most
// spec.MaxResult bytes. No error ever quotes a document.
type Function interface {
	// Run returns the result of one group.
	Run(ctx context.Context, docs [][]byte) (result []byte, err error)
	// Combine returns the partial of one or more results of Run.
	Combine(ctx context.Context, results [][]byte) (partial []byte, err error)
}

// Program is a Function with what the customer needs to read its output.
type Program interface {
	Function
	// Labels splits a result of Run into one label for each document.
	Labels(result []byte) ([]string, error)
	// Fold sums up any number of partials from Combine.
	Fold(ctx context.Context, partials [][]byte) (Summary, error)
	// Summarize sums up any number of results of Run, for a job that has no
	// network combine or is unfinished. It agrees with Combine and Fold.
	Summarize(ctx context.Context, results [][]byte) (Summary, error)
	// HasOwnCombine reports whether summaries hold Text rather than Counts.
	HasOwnCombine() bool
}

// Summary is the final answer of a job.
type Summary struct {
	// Counts is the number of documents with each label that occurs.
	Counts map[string]uint64 `json:"counts,omitempty"`
	// Text takes the place of Counts for a module with its own combine.
	Text string `json:"text,omitempty"`
}

// The ways in which a function fails. Test for them with errors.Is. When the
// caller's context ends first, the error is the context's and none of these.
var (
	ErrTrap           = errors.New("the function crashed")
	ErrTimeLimit      = errors.New("the function ran past its time limit")
	ErrMemoryLimit    = errors.New("the function ran past its memory limit")
	ErrOutputTooLarge = errors.New("the function's output is too large")
	ErrBadOutput      = errors.New("the function's output is malformed")
	ErrBadInput       = errors.New("the function's input is malformed")
	ErrBadModule      = errors.New("the module is not a Capline function")
	// ErrWrongModule is the source's fault, not the task's: fetch again.
	ErrWrongModule = errors.New("the module does not match the job's hash")
)

// fit returns output if the ledger can store it.
func fit(output []byte, advice string) ([]byte, error) {
	if len(output) > spec.MaxResult {
		return nil, fmt.Errorf("%w: %d bytes where the limit is %d; %s", ErrOutputTooLarge, len(output), spec.MaxResult, advice)
	}
	return output, nil
}
