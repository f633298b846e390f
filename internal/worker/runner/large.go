package runner

import (
	"capline/internal/proto/exchange"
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

// leastResultBytes is the memory that a large result is known to need, by its declared size or by its pieces so far.
func (t *Task) leastResultBytes() int64 {
	if t.Task.IsCombine() {
		return 0
	}
	return max(t.Function.LeastResultMemory(t.documents), t.Function.ResultMemory(t.Function.PaddedSize(t.documents, t.mostMade)))
}

// ownResultBytes is the part of that for which sandboxes make way. A whole group's output is at first in its sandbox,
// where the pool measures it. To count it here too would have that sandbox ended for want of room.
func (t *Task) ownResultBytes() int64 {
	if t.inPieces {
		return t.leastResultBytes()
	}
	return min(t.leastResultBytes(), int64(t.Function.ResultSize(t.documents)))
}

// resultBytes is the memory that is set aside for a large result: all that it may need, or else all that the machine has left for it.
func (m *Runner) resultBytes(t *Task) int64 {
	if t.Task.IsCombine() {
		return 0
	}
	left := max(0, m.config.Memory-t.Size-t.workspace()-t.sharedBytes())
	return min(t.Function.ResultMemory(t.Function.ResultSize(t.documents)), left)
}

// holdRecords counts a report's large records, which wait in memory until the ledger has them. With none, it ends that.
func (m *Runner) holdRecords(t *Task, records *exchange.Chunk) {
	m.noteGarbage(t.unsent)
	m.unsentBytes, t.unsent = m.unsentBytes-t.unsent, 0
	if records != nil {
		t.unsent = int64(len(records.Bytes))
		m.unsentBytes += t.unsent
	}
}
