package function

import (
	"context"
	"encoding/binary"
	"fmt"

	"capline/internal/proto/spec"
)

// BuiltIn returns the built-in classifier, which reads each document cost
// times. Zero means spec.DefaultCost.
func BuiltIn(cost uint32) Program {
	return builtIn{spec.Spec{Cost: cost}.WithDefaults().Cost}
}

// builtIn's result is one class code for each document, and its partial is one
// varint count for each class.
type builtIn struct{ cost uint32 }

type classCounts [len(classes)]uint64

func (b builtIn) Run(ctx context.Context, docs [][]byte) ([]byte, error) {
	if err := checkGroup(docs); err != nil {
		return nil, err
	}
	result := make([]byte, len(docs))
	for i, doc := range docs {
		var found evidence
		for range b.cost {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			found.read(doc)
		}
		result[i] = found.verdict()
	}
	return result, nil
}

func (builtIn) Combine(_ context.Context, results [][]byte) ([]byte, error) {
	var counts classCounts
	for _, result := range results {
		if err := checkCodes(result); err != nil {
			return nil, err
		}
		for _, code := range result {
			counts[code]++
		}
	}
	partial := make([]byte, 0, 2*len(counts))
	for _, count := range counts {
		partial = binary.AppendUvarint(partial, count)
	}
	return partial, nil
}

func (builtIn) Labels(result []byte) ([]string, error) {
	if err := checkCodes(result); err != nil {
		return nil, err
	}
	labels := make([]string, len(result))
	for i, code := range result {
		labels[i] = classes[code].label
	}
	return labels, nil
}

func (builtIn) Fold(_ context.Context, partials [][]byte) (Summary, error) {
	counts := map[string]uint64{}
	for _, partial := range partials {
		for _, class := range classes {
			count, rest, ok := cutNumber(partial)
			if !ok {
				return Summary{}, errBadPartial
			}
			if partial = rest; count > 0 {
				counts[class.label] += count
			}
		}
		if len(partial) > 0 {
			return Summary{}, errBadPartial
		}
	}
	return Summary{Counts: counts}, nil
}

func (b builtIn) Summarize(ctx context.Context, results [][]byte) (Summary, error) {
	partial, err := b.Combine(ctx, results)
	if err != nil {
		return Summary{}, err
	}
	return b.Fold(ctx, [][]byte{partial})
}

func (builtIn) HasOwnCombine() bool { return false }

var (
	errBadResult  = fmt.Errorf("%w: not a result of this function", ErrBadInput)
	errBadPartial = fmt.Errorf("%w: not a combine's output of this function", ErrBadInput)
)

func checkCodes(result []byte) error {
	for _, code := range result {
		if int(code) >= len(classes) {
			return errBadResult
		}
	}
	if len(result) == 0 {
		return errBadResult
	}
	return nil
}
