package function

import (
	"context"
	"encoding/binary"
	"fmt"

	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
	"capline/internal/worker/brake"
)

// BuiltIn returns the built-in classifier, which reads each document cost
// times. Zero means spec.DefaultCost.
func BuiltIn(cost uint32) Program {
	return builtIn{spec.Spec{Cost: cost, Format: spec.Current}.WithDefaults()}
}

// builtIn's result is one class code for each document, and its partial is one
// varint count for each class, then zeros.
type builtIn struct{ spec spec.Spec }

type classCounts [len(classes)]uint64

func (b builtIn) Run(ctx context.Context, docs [][]byte) ([]byte, error) {
	if err := checkGroup(docs); err != nil {
		return nil, err
	}
	result, halt := make([]byte, len(docs)), brake.Of(ctx)
	for i, doc := range docs {
		var found evidence
		for range b.spec.Cost {
			if err := halt.Wait(ctx); err != nil {
				return nil, err
			}
			found.read(doc)
		}
		result[i] = found.verdict()
	}
	return result, nil
}

func (b builtIn) Combine(_ context.Context, results [][]byte) ([]byte, error) {
	var counts classCounts
	for _, result := range results {
		if err := checkCodes(result); err != nil {
			return nil, err
		}
		for _, code := range result {
			counts[code]++
		}
	}
	return b.encode(counts, len(results)), nil
}

func (b builtIn) encode(counts classCounts, inputs int) []byte {
	partial := make([]byte, 0, 2*len(counts))
	for _, count := range counts {
		partial = binary.AppendUvarint(partial, count)
	}
	return pad(partial, b.spec.PartialSize(inputs))
}

func (builtIn) Records(result []byte) ([]Record, error) {
	if err := checkCodes(result); err != nil {
		return nil, err
	}
	records := make([]Record, len(result))
	for i, code := range result {
		records[i].Label = classes[code].label
	}
	return records, nil
}

func (builtIn) Fields() []string { return nil }

func (builtIn) HasVectors() bool { return false }

func (builtIn) Each() bool { return true }

func (builtIn) TakesBytes() bool { return false }

func (b builtIn) CheckPartial(partial []byte) error {
	_, err := b.Fold(context.Background(), [][]byte{partial})
	return err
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
		if !isPadding(partial) {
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

func (builtIn) Join(_ context.Context, parts []Summary) (Summary, error) {
	return Summary{Counts: addCounts(parts)}, nil
}

func (builtIn) HasOwnCombine() bool { return false }

var (
	errBadResult  = resultfmt.ErrBadResult
	errBadPartial = fmt.Errorf("%w: not a combine's output of this function", ErrBadInput)
)

func checkCodes(result []byte) error {
	for _, code := range result {
		if int(code) >= len(classes) {
			return errBadResult
		}
	}
	if len(result) == 0 || len(result) > spec.MaxGroupDocs {
		return errBadResult
	}
	return nil
}
