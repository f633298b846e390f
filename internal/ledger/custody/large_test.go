package custody

import (
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
)

func TestALargeResultHasOnlyALengthThatItsGroupAllows(t *testing.T) {
	fixed := spec.Spec{Module: spec.Hash{1}, Format: spec.Current, Large: true, ResultBytes: 5000}
	varying, most := fixed, fixed.ResultSize(2)
	varying.Varies = true
	for _, c := range []struct {
		function         spec.Spec
		summary, records int
		noChunk, want    bool
	}{
		{function: fixed, records: most, want: true},
		{function: fixed, records: most, noChunk: true},
		{function: fixed, records: most, summary: 1},
		{function: fixed, records: most + 1},
		{function: fixed, records: 4096},
		{function: varying, records: 4096, want: true},
		{function: varying, records: most, want: true},
		{function: varying, records: 4097},
		{function: varying, records: 16384},
		{function: varying, records: -keys.ResultOverhead},
	} {
		summary := make([]byte, c.function.SummarySize()+keys.ResultOverhead+c.summary)
		report := exchange.Report{Sealed: exchange.NewStub(summary, make([]byte, c.records+keys.ResultOverhead))}
		if !c.noChunk {
			report.Chunk = new(exchange.Chunk)
		}
		if hasItsSize(&report, c.function, 2) != c.want {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
