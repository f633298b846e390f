package policy

import (
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A machine's word stops an attempt's clock for wordStands, or the job's time limit if that is more, and for as long
// as its bytes would take at the least rate. After that a job waits for it only if it is short of reads.
// All of that ends at longestWait, so that no machine can keep a task for good.
const wordStands, longestWait = time.Hour, 24 * time.Hour

// A waitKind is what an attempt does when no core works on it.
type waitKind uint8

const (
	notWaiting waitKind = iota
	// unbegun attempts wait for their input, or for their turn on a core.
	unbegun
	// sending ones are finished, and the ledger lacks some of their result, or has yet to store it.
	sending
	waitKinds
)

// waits is the part of an attempt's time that says nothing against its machine.
type waits struct {
	// waiting is by its machine's last word on it, at toldAt.
	waiting waitKind
	toldAt  Moment
	// saidWait is by the machine's word, and seenWait is what the ledger has kept its result waiting.
	saidWait, seenWait time.Duration
	// advancedFor is the time up to its last word of further finished documents, of which done is the highest. sinceAdvance is the work since.
	advancedFor, sinceAdvance time.Duration
	done                      uint16
	// waitsUntil is set while only that word, which no longer stands, keeps it from being lost.
	waitsUntil Moment
	// uploaded is the most that the ledger has had of its result, and moved what it has got of all the machine's since the deal.
	uploaded, moved uint32
}

// setWaiting keeps the job's counts.
func (h *holding) setWaiting(kind waitKind) {
	if h.stage != writtenOff {
		h.job.waiting[h.waiting]--
		h.job.waiting[kind]++
	}
	h.waiting = kind
}

// noteWait takes the time since the last word for a wait if either word tells of one.
func (h *holding) noteWait(kind waitKind, now Moment) {
	switch passed := now - max(h.toldAt, h.startedAt()); {
	case kind == sending && h.job.resultsWait != job.ResultsMove:
		h.seenWait += passed
	case kind != notWaiting || h.waiting != notWaiting:
		h.saidWait += passed
	default:
		h.sinceAdvance += passed
	}
	h.toldAt = now
	h.setWaiting(kind)
}

// noteAdvance follows noteWait. Where each document has the time limit, only the machine knows how many a group has,
// so an attempt's time runs from the last that it has finished.
func (h *holding) noteAdvance(done uint16) {
	if h.job.terms.Function.Format.IsOneByOne() && done > h.done && done != exchange.AllDone {
		h.advancedFor, h.sinceAdvance, h.done = h.advancedFor+h.sinceAdvance, 0, done
	}
}

// excused is the time that its machine's word has explained. Waits and advances share one ceiling, so that neither lie adds to the other.
func (h *holding) excused() time.Duration { return h.saidWait + h.advancedFor }

func waitOf(p *exchange.Progress) waitKind {
	switch {
	case p.Done == exchange.AllDone:
		return sending
	case p.WorkedMillis == 0:
		return unbegun
	}
	return notWaiting
}

// hearUploads takes the reports that the depot has kept out of a letter. A machine's results share its line, so each waits for the others.
func (m *machine) hearUploads(uploads []exchange.Unfinished, now Moment) {
	var moved uint32
	for _, u := range uploads {
		if h := m.named(u.Name); h != nil {
			h.noteWait(sending, now)
			moved, h.uploaded, h.saidDueAt = moved+u.Offset-min(u.Offset, h.uploaded), max(u.Offset, h.uploaded), 0
		}
	}
	for i := 0; moved > 0 && i < len(m.held); i++ {
		m.held[i].moved = max(m.held[i].moved, m.held[i].moved+moved)
	}
}

// mostWait is the ceiling on a machine's word that an attempt waits. Tasks that this shard has dealt it for other jobs may take their own time limits.
func (m *machine) mostWait(h *holding) time.Duration {
	j, turn := h.job, wordStands
	for i := range m.held {
		if other := m.held[i].job; !other.over {
			turn = max(turn, other.timeLimit())
		}
	}
	bytes := farOff*max(j.note.RecordBytes, j.order.InputBytes/uint64(j.terms.Groups)) + uint64(h.moved)
	return max(j.timeLimit(), min(turn+seconds(float64(bytes)/exchange.LeastRate), longestWait))
}

// hasOutwaitedItsWord reports whether an attempt has said for longer than wordStands that it waits or gets on, and has done nothing else wrong.
func (w *watch) hasOutwaitedItsWord(m *machine, h *holding) bool {
	return h.excused() >= wordStands && !w.isKeptBeyond(m, h, max(longestWait, h.job.timeLimit()))
}

// aloneHoldsUp reports whether others have done their part of a job, which now waits only for tasks that one machine has long failed to begin.
func (w *watch) aloneHoldsUp(r *run, m *machine, h *holding) bool {
	return h.waiting == unbegun && h.saidWait > LostAfter && !h.isInUsualWait(w.fleet.now) && !w.fleet.isCrowded() &&
		r.Counts().Accepted > 0 && len(r.lots.byTask) == 0 && r.budget.wanted == 0 &&
		r.awaited == m.count(func(other *holding) bool {
			return other.job == h.job && other.stage != writtenOff && other.waiting == unbegun
		})
}

// isInUsualWait reports whether a machine cannot tell when an attempt's wait will end, and the job's tasks are usually out for about as long. A copy would wait too.
func (h *holding) isInUsualWait(now Moment) bool {
	mayWait := h.waiting != notWaiting || h.job.terms.Function.Large && h.toldAt == 0 && now-h.dealtAt < silentAfter
	return mayWait && h.saidDueAt == 0 && now-h.dealtAt-h.seenWait < 2*seconds(h.job.timeOut.Value)+exchange.StillEvery
}

// isUploading reports whether an attempt's result waits only for a line that the ledger sees move.
func (h *holding) isUploading(now Moment) bool {
	return h.isSending(now) && seconds(float64(h.moved)/exchange.LeastRate) >= h.saidWait
}

// NoteResults tells whether the ledger keeps a job's large results waiting. That wait makes no attempt late.
func (p *Policy) NoteResults(id ident.Job, wait job.ResultsWait) {
	if r := p.runOf(id); r != nil && r.resultsWait != wait {
		r.resultsWait, r.resultsWaitAt, p.surveyAt = wait, p.fleet.now, p.fleet.now
		p.market.epoch++
	}
}

// isSending reports whether an attempt's result is on its way. Its machine has reported on it, and so may say that it has no work.
func (h *holding) isSending(now Moment) bool {
	return h.waiting == sending && now-h.toldAt <= LostAfter
}

// isClogged reports whether a job's results have waited at the ledger for so long that no more of it should be dealt.
func (r *run) isClogged() bool {
	return r.resultsWait != job.ResultsMove && r.fleet.now-r.resultsWaitAt >= silentAfter
}
