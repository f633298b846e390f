package gate

import (
	"bytes"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/ledger/depot"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/wire"
)

// A letter with large results leaves its batch, and goes through the depot on a goroutine of its own before it joins the queue.

// detainedBytes bounds the letters that are doing so. Each counts as at least leastDetained. Its chunks count only until the
// depot has taken them, or one owner's machines that wait for room in the spool would keep out everybody's letters.
const detainedBytes, leastDetained = 128 << 20, 8 << 10

func hasChunks(q *exchange.Request) bool {
	for i := range q.Reports {
		if q.Reports[i].Chunk != nil {
			return true
		}
	}
	return false
}

// detain copies a turn for the depot, and reports whether there was room.
func (s *Shard) detain(out *wire.Sender, staged *turn) bool {
	size, chunks := int64(leastDetained), int64(0)
	for _, report := range staged.Request.Reports {
		size += int64(len(report.Sealed))
		if report.Chunk != nil {
			chunks += int64(len(report.Chunk.Bytes))
		}
	}
	if !s.gate.detained.TryAcquire(size + chunks) {
		return false
	}
	b := &batch{out: out, turns: []turn{*staged}}
	t := &b.turns[0]
	t.Request.Reports = slices.Clone(staged.Request.Reports)
	clear(staged.Request.Reports)
	*staged = turn{} // Its other lists are the copy's now.
	for i := range t.Request.Reports {
		report := &t.Request.Reports[i]
		b.plaintext = append(b.plaintext, report.Sealed...)
		report.Sealed = slices.Clip(b.plaintext[len(b.plaintext)-len(report.Sealed):])
		if report.Chunk != nil {
			report.Chunk.Bytes = bytes.Clone(report.Chunk.Bytes)
		}
	}
	go func() {
		t.Unfinished = depot.Receive(t.Machine, t.Enrollment, &t.Request, s.tenure.intakeOf, func() { s.gate.detained.Release(chunks) })
		s.gate.detained.Release(size)
		if !s.enqueue(func() bool { return s.queue.addBatch(b) }) {
			s.gate.metrics.retries.Inc()
			out.Send((&wire.Verdict{ID: t.id, Status: wire.Retry}).Append(nil))
		}
	}()
	return true
}

func (t *tenure) intakeOf(id ident.Job) *depot.Intake {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.admissions[id]; a != nil {
		return a.intake
	}
	return nil
}

// tellOfResults runs before each entry is planned, under the lock.
func (t *tenure) tellOfResults(p *policy.Policy) {
	for id, a := range t.admissions {
		if a.intake != nil {
			p.NoteResults(id, a.intake.Wait())
		}
	}
}

// locate is for the scribe, whose caller holds the lock.
func (t *tenure) locate(id ident.Job, task ident.Task, stub []byte) (location job.Location) {
	if a := t.admissions[id]; a != nil && a.intake != nil {
		location = a.intake.Locate(task, stub)
	}
	return location
}

// A depotShard is a Shard as the depot sees it.
type depotShard struct{ *Shard }

func (s depotShard) Inspect(read func(*kernel.Kernel)) { s.group.Inspect(func() { read(s.kernel) }) }

func (s depotShard) Round() time.Duration { return s.round() }

func (s depotShard) Hosted() bool { return s.group.Status().Role != replica.Stopped }
