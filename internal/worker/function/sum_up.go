package function

import (
	"context"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/worker/sandbox"
)

// recordsAtOnce is how many records a module is given at a time: as many as it may have to print for one group.
const recordsAtOnce = 2048

// bytesAtOnce keeps long records within a module's memory.
const bytesAtOnce = 16 << 20

func (builtIn) SumsUpRecords() bool { return false }

func (builtIn) SumUp(context.Context, []Record) (Summary, error) { return Summary{}, nil }

func (p moduleProgram) SumsUpRecords() bool { return p.description.Summarize }

func (p moduleProgram) SumUp(ctx context.Context, records []Record) (Summary, error) {
	if !p.SumsUpRecords() {
		return Summary{}, nil
	}
	summaries, err := p.summarize(ctx, records)
	if err != nil {
		return Summary{}, err
	}
	return p.sum(ctx, summaries, nil)
}

// summarize returns the module's summary of each batch of the records.
func (p moduleProgram) summarize(ctx context.Context, records []Record) ([][]byte, error) {
	var lines, summaries [][]byte
	for _, record := range records {
		if record.Failure == exchange.NoFailure {
			lines = append(lines, record.Line())
		}
	}
	for batch := range slices.Chunk(lines, min(recordsAtOnce, bytesAtOnce/max(1, int(longestLine(p))))) {
		summary, err := p.call(ctx, p.job, timeLimit(p.spec), sandbox.Summarize, batch)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}
