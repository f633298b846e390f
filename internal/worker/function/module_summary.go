package function

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// A module's partial holds its own summary if it has a combine, and otherwise each label with its count, sorted by label.

// foldFanIn is how many summaries a module is given at a time on the customer's
// machine, so that a large job stays within the module's limits.
const foldFanIn = 256

func (p moduleProgram) Combine(ctx context.Context, results [][]byte) ([]byte, error) {
	size := p.spec.PartialSize(len(results))
	sum := p.Summarize
	if p.spec.Large {
		sum = p.foldEnds
	}
	summary, err := sum(ctx, results)
	if p.spec.Format != 0 && isOwnFault(err) || errors.Is(err, ErrNoPartial) || errors.Is(err, errBadPartial) {
		return noPartial(size), nil
	} else if err != nil {
		return nil, err
	}
	if p.spec.Format == 0 {
		return fitFormat0(summary.encode())
	}
	return encodePartial(summary.encode(), size), nil
}

func (s Summary) encode() []byte {
	encoded := []byte(s.Text)
	for _, label := range slices.Sorted(maps.Keys(s.Counts)) {
		encoded = binary.AppendUvarint(appendField(encoded, label), s.Counts[label])
	}
	return encoded
}

// partialOf returns what a large result ends with. That is only a mark if every document failed.
func (p moduleProgram) partialOf(result moduleResult) []byte {
	if !result.hasLines() {
		return pad([]byte{markFaulty}, p.spec.SummarySize())
	}
	summary := Summary{Text: string(result.summary), Counts: map[string]uint64{}}
	for _, e := range result.entries {
		if e.failure == exchange.NoFailure && !p.HasOwnCombine() {
			summary.Counts[p.lines().LabelOf(e.line)]++
		}
	}
	return encodePartial(summary.encode(), p.spec.SummarySize())
}

func summaryOf(s spec.Spec, result []byte) []byte {
	return result[max(0, len(result)-s.SummarySize()):]
}

// foldEnds sums up large results, which may have come without their records.
func (p moduleProgram) foldEnds(ctx context.Context, results [][]byte) (Summary, error) {
	var partials [][]byte
	for _, result := range results {
		if partial := summaryOf(p.spec, result); !bytes.HasPrefix(partial, []byte{markFaulty}) {
			partials = append(partials, partial)
		}
	}
	return p.Fold(ctx, partials)
}

func (p moduleProgram) Summarize(ctx context.Context, results [][]byte) (Summary, error) {
	counts := map[string]uint64{}
	var summaries [][]byte
	for _, result := range results {
		decoded, records, err := p.decode(result)
		if err != nil {
			return Summary{}, err
		}
		if decoded.hasLines() {
			summaries = append(summaries, decoded.summary)
		}
		for _, record := range records {
			if record.Failure == exchange.NoFailure {
				counts[record.Label]++
			}
		}
	}
	return p.sum(ctx, summaries, counts)
}

func (p moduleProgram) Fold(ctx context.Context, partials [][]byte) (Summary, error) {
	counts := map[string]uint64{}
	summaries := make([][]byte, len(partials))
	for i, partial := range partials {
		var err error
		summaries[i], err = p.openPartial(partial, counts)
		if err != nil {
			return Summary{}, err
		}
	}
	return p.sum(ctx, summaries, counts)
}

func (p moduleProgram) Join(ctx context.Context, parts []Summary) (Summary, error) {
	var texts [][]byte
	for _, part := range parts {
		if part.Text != "" {
			texts = append(texts, []byte(part.Text))
		}
	}
	return p.sum(ctx, texts, addCounts(parts))
}

func (p moduleProgram) CheckPartial(partial []byte) error {
	_, err := p.openPartial(partial, map[string]uint64{})
	return err
}

// openPartial returns the summary of a module with its own combine, and for any other adds to counts.
func (p moduleProgram) openPartial(partial []byte, counts map[string]uint64) (summary []byte, err error) {
	if p.spec.Format != 0 {
		if partial, err = decodePartial(partial); err != nil {
			return nil, err
		}
	}
	if p.HasOwnCombine() {
		if !resultfmt.IsText(partial) {
			return nil, errBadPartial
		}
		return partial, nil
	}
	for len(partial) > 0 {
		label, rest, _ := cutField(partial)
		count, rest, ok := cutNumber(rest)
		if !ok || !resultfmt.IsLabel(label) {
			return nil, errBadPartial
		}
		counts[string(label)] += count
		partial = rest
	}
	return nil, nil
}

func (p moduleProgram) sum(ctx context.Context, summaries [][]byte, counts map[string]uint64) (Summary, error) {
	if !p.HasOwnCombine() {
		return Summary{Counts: counts}, nil
	}
	text, err := p.merge(ctx, summaries)
	return Summary{Text: string(text)}, err
}

// merge reduces summaries to one with the module's combine. Sorting them makes
// two owners agree even if the module is sensitive to order.
func (p moduleProgram) merge(ctx context.Context, summaries [][]byte) ([]byte, error) {
	for len(summaries) > 0 {
		var merged [][]byte
		for batch := range slices.Chunk(slices.SortedFunc(slices.Values(summaries), bytes.Compare), foldFanIn) {
			summary, err := p.call(ctx, p.job, timeLimit(p.spec), sandbox.Combine, batch)
			if err != nil {
				return nil, err
			}
			if !resultfmt.IsText(summary) {
				return nil, resultfmt.ErrBadSummary
			}
			merged = append(merged, summary)
		}
		if len(merged) == 1 {
			return merged[0], nil
		}
		summaries = merged
	}
	return nil, nil
}
