package function

import (
	"bytes"
	"context"
	"encoding/json"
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
			lines = append(lines, record.line())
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

// line undoes parseRecord. It has only what a row shows, so nothing that a row hides can reach a summary.
func (r Record) line() []byte {
	if len(r.Fields) == 0 {
		return []byte(r.Label)
	}
	start := bytes.NewBufferString("[")
	label := json.NewEncoder(start)
	label.SetEscapeHTML(false) // A module need not decode what it printed with no escape.
	_ = label.Encode(r.Label)  // Any string can be written.
	line := bytes.TrimSuffix(start.Bytes(), []byte("\n"))
	for _, field := range r.Fields {
		line = append(append(line, ','), field.printed()...)
	}
	return append(line, ']')
}
