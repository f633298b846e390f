package function

import (
	"context"
	"slices"

	"capline/internal/proto/spec"
)

// paddedBuiltIn is the built-in classifier in a job with large results. It stands in for a model with long records, as its
// cost stands in for a slow one. Its records are the documents' codes, and then zeros.
type paddedBuiltIn struct{ builtIn }

// PaddedBuiltIn returns the built-in classifier with records of so many bytes.
func PaddedBuiltIn(recordBytes uint32) Program {
	return paddedBuiltIn{builtIn{spec.Spec{Format: spec.Current, Large: true, ResultBytes: recordBytes}.WithDefaults()}}
}

func (p paddedBuiltIn) Run(ctx context.Context, docs [][]byte) ([]byte, error) {
	codes, err := p.builtIn.Run(ctx, docs)
	if err != nil {
		return nil, err
	}
	return p.Assemble(ctx, [][]byte{codes})
}

func (p paddedBuiltIn) Assemble(ctx context.Context, pieces [][]byte) ([]byte, error) {
	codes := slices.Concat(pieces...)
	summary, err := p.builtIn.Combine(ctx, [][]byte{codes})
	return append(pad(appendField(nil, codes), p.spec.ResultSize(len(codes))), summary...), err
}

// Combine leaves out a summary that is none, on which only owners in league can have agreed.
func (p paddedBuiltIn) Combine(ctx context.Context, results [][]byte) ([]byte, error) {
	var counts classCounts
	for _, result := range results {
		summary, _ := p.Fold(ctx, [][]byte{summaryOf(p.spec, result)})
		for code, class := range classes {
			counts[code] += min(summary.Counts[class.label], spec.MaxGroupDocs)
		}
	}
	return p.encode(counts, len(results)), nil
}

func (p paddedBuiltIn) Records(result []byte) ([]Record, error) {
	codes, _, _ := cutField(result)
	return p.builtIn.Records(codes)
}

func (p paddedBuiltIn) Summarize(ctx context.Context, results [][]byte) (Summary, error) {
	codes := make([][]byte, len(results))
	for i, result := range results {
		codes[i], _, _ = cutField(result)
	}
	return p.builtIn.Summarize(ctx, codes)
}
