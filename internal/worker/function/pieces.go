package function

import (
	"context"
	"slices"
	"unsafe"

	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

// Piecewise is Run in steps. Where documents stand alone, Assemble of each document's piece, in the group's order, gives the
// very bytes that Run gives, whenever and wherever the pieces were made.
type Piecewise interface {
	// RunPiece fails only if another machine might not: the function's own faults are in the piece, which is never empty.
	RunPiece(ctx context.Context, doc []byte) (piece []byte, err error)
	Assemble(ctx context.Context, pieces [][]byte) (result []byte, err error)
}

// InPieces reports whether a function's groups are worth running as Piecewise. At its default cost the built-in reads
// a document in less time than it takes to hand one to a core.
func InPieces(s spec.Spec) bool {
	if s.IsBuiltIn() {
		return s.Cost > spec.DefaultCost
	}
	return moduleProgram{spec: s}.Each()
}

func (b builtIn) RunPiece(ctx context.Context, doc []byte) ([]byte, error) {
	return b.Run(ctx, [][]byte{doc})
}

func (builtIn) Assemble(_ context.Context, pieces [][]byte) ([]byte, error) {
	return slices.Concat(pieces...), nil
}

// A module's piece is its failure's code, a field with its line, and its summary. Workers keep these on their disks.
func (p moduleProgram) RunPiece(ctx context.Context, doc []byte) ([]byte, error) {
	one, err := p.runOne(ctx, doc)
	if err != nil {
		return nil, err
	}
	return append(appendField([]byte{byte(one.failure)}, one.line), one.summary...), nil
}

func (p moduleProgram) Assemble(ctx context.Context, encoded [][]byte) ([]byte, error) {
	return p.assemble(ctx, len(encoded), func(i int) (piece, error) {
		failure, rest, _ := cutNumber(encoded[i])
		line, summary, ok := cutField(rest)
		if !ok {
			return piece{}, errBadResult
		}
		text := unsafe.String(unsafe.SliceData(line), len(line)) // No piece changes, and nothing keeps this past the call.
		return piece{entry{line: text, failure: exchange.Failure(failure)}, summary}, nil
	})
}
