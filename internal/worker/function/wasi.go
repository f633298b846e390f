package function

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// foldFanIn is how many summaries a module is given at a time on the customer's
// machine, so that a large job stays within the module's limits.
const foldFanIn = 256

// wasiProgram is a customer's module. Its partial is the module's own summary
// if it has a combine, and otherwise each label with its count, sorted by label.
type wasiProgram struct{ sandbox }

func (p wasiProgram) HasOwnCombine() bool { return p.module.ownCombine }

func (p wasiProgram) Run(ctx context.Context, docs [][]byte) ([]byte, error) {
	if err := checkGroup(docs); err != nil {
		return nil, err
	}
	output, err := p.call(ctx, "run", docs)
	if err != nil {
		return nil, err
	}
	result, err := parseOutput(output, len(docs), p.HasOwnCombine())
	if err != nil {
		return nil, err
	}
	return fit(result.encode(), "use fewer or shorter labels, a shorter summary or smaller groups")
}

func (p wasiProgram) Labels(result []byte) ([]string, error) {
	decoded, err := decodeResult(result)
	return decoded.labels, err
}

func (p wasiProgram) Combine(ctx context.Context, results [][]byte) ([]byte, error) {
	summary, err := p.Summarize(ctx, results)
	if err != nil {
		return nil, err
	}
	partial := []byte(summary.Text)
	for _, label := range slices.Sorted(maps.Keys(summary.Counts)) {
		partial = binary.AppendUvarint(appendField(partial, label), summary.Counts[label])
	}
	return fit(partial, "use fewer labels or a shorter summary, or run the job without a combine")
}

func (p wasiProgram) Summarize(ctx context.Context, results [][]byte) (Summary, error) {
	counts := map[string]uint64{}
	var summaries [][]byte
	for _, result := range results {
		decoded, err := decodeResult(result)
		if err != nil {
			return Summary{}, err
		}
		if p.HasOwnCombine() {
			summaries = append(summaries, decoded.summary)
			continue
		}
		for _, label := range decoded.labels {
			counts[label]++
		}
	}
	if p.HasOwnCombine() {
		return p.merge(ctx, summaries)
	}
	return Summary{Counts: counts}, nil
}

func (p wasiProgram) Fold(ctx context.Context, partials [][]byte) (Summary, error) {
	if p.HasOwnCombine() {
		return p.merge(ctx, partials)
	}
	counts := map[string]uint64{}
	for _, partial := range partials {
		for len(partial) > 0 {
			label, rest, _ := cutField(partial)
			count, rest, ok := cutNumber(rest)
			if !ok || !isLabel(label) {
				return Summary{}, errBadPartial
			}
			counts[string(label)] += count
			partial = rest
		}
	}
	return Summary{Counts: counts}, nil
}

// merge reduces summaries to one with the module's combine. Sorting them makes
// two owners agree even if the module is sensitive to order.
func (p wasiProgram) merge(ctx context.Context, summaries [][]byte) (Summary, error) {
	for len(summaries) > 0 {
		var merged [][]byte
		for batch := range slices.Chunk(slices.SortedFunc(slices.Values(summaries), bytes.Compare), foldFanIn) {
			summary, err := p.call(ctx, "combine", batch)
			if err != nil {
				return Summary{}, err
			}
			if !isText(summary) {
				return Summary{}, fmt.Errorf("%w: %s", ErrBadOutput, summaryRule)
			}
			merged = append(merged, summary)
		}
		if len(merged) == 1 {
			return Summary{Text: string(merged[0])}, nil
		}
		summaries = merged
	}
	return Summary{}, nil
}
