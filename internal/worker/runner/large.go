package runner

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
)

// seal returns what is reported of a task's result.
func (t *Task) seal(result []byte) (sealed []byte, records *exchange.Chunk) {
	key := t.resultKey()
	if !t.Function.Large || t.Task.IsCombine() {
		return key.Seal(t.Job, t.Task, result), nil
	}
	end := max(0, len(result)-t.Function.SummarySize())
	records = &exchange.Chunk{Bytes: key.SealRecords(t.Job, t.Task, result[:end])}
	return exchange.NewStub(key.Seal(t.Job, t.Task, result[end:]), records.Bytes), records
}

// resultBytes is what a large result may take while it is made: as pieces, encoded and sealed.
func (t *Task) resultBytes() int64 {
	if !t.Function.Large || t.Task.IsCombine() {
		return 0
	}
	return 3 * int64(t.Function.ResultSize(keys.ClaimedDocuments(t.Record.Bytes)))
}
