package results

import (
	"context"

	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// foldAtOnce bounds the bytes that a fold holds.
const foldAtOnce = 8 << 20

// A fold sums up results, partials or records, a batch at a time. Its first error ends it, and leaves it no total.
type fold[T any] struct {
	sum   func(context.Context, []T) (function.Summary, error)
	size  func(T) int
	held  []T
	bytes int
	parts []function.Summary
	err   error
}

func foldOfBytes(sum func(context.Context, [][]byte) (function.Summary, error)) *fold[[]byte] {
	const sliceBytes = 24
	return &fold[[]byte]{sum: sum, size: func(plain []byte) int { return sliceBytes + len(plain) }}
}

func foldOfRecords(program function.Program) *fold[function.Record] {
	return &fold[function.Record]{sum: program.SumUp, size: sizeOfRecord}
}

func sizeOfRecord(r function.Record) int {
	const valueBytes = 64
	size := valueBytes + len(r.Label)
	for _, field := range r.Fields {
		size += valueBytes + field.Size()
	}
	return size
}

// foldOfOutcomes sums up groups' own results, and reads none again that it need not.
func foldOfOutcomes(program function.Program) *fold[outcome] {
	const outcomeBytes, recordBytes = 160, 64
	size := func(o outcome) int { return outcomeBytes + len(o.combined) + recordBytes*len(o.records) }
	return &fold[outcome]{size: size, sum: func(ctx context.Context, outcomes []outcome) (function.Summary, error) {
		records, counts := foldOfRecords(program), map[string]uint64{}
		var results [][]byte
		for _, o := range outcomes {
			switch {
			case program.SumsUpRecords():
				records.add(ctx, o.records...)
			case program.HasOwnCombine():
				results = append(results, o.combined)
			default:
				countLabels(counts, o.records)
			}
		}
		switch {
		case program.SumsUpRecords():
			total := records.total(ctx, program)
			return total, records.err
		case program.HasOwnCombine():
			return program.Summarize(ctx, results)
		}
		return function.Summary{Counts: counts}, nil
	}}
}

func countLabels(counts map[string]uint64, records []function.Record) {
	for _, record := range records {
		if record.Failure == exchange.NoFailure {
			counts[record.Label]++
		}
	}
}

func (f *fold[T]) add(ctx context.Context, items ...T) {
	for _, item := range items {
		f.held, f.bytes = append(f.held, item), f.bytes+f.size(item)
	}
	if f.bytes >= foldAtOnce {
		f.flush(ctx)
	}
}

func (f *fold[T]) flush(ctx context.Context) {
	if len(f.held) > 0 && f.err == nil {
		var part function.Summary
		part, f.err = f.sum(ctx, f.held)
		f.parts = append(f.parts, part)
	}
	f.held, f.bytes = f.held[:0], 0
}

func (f *fold[T]) total(ctx context.Context, program function.Program) (total function.Summary) {
	f.flush(ctx)
	if f.err == nil {
		total, f.err = program.Join(ctx, f.parts)
	}
	return total
}
