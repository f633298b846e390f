package policy

import (
	"cmp"
	"time"

	"capline/internal/proto/exchange"
)

// hear takes a machine's word on its attempt. The soonest time that it has promised stands, so no word puts a copy off twice.
func (h *holding) hear(p *exchange.Progress, now Moment) {
	h.noteWait(waitOf(p), now)
	h.noteAdvance(p.Done)
	// One of which it can tell nothing may be waiting for its input, but not for long.
	h.arrived = p.WorkedMillis|p.LeftMillis > 0 || h.task.IsCombine() || now-h.dealtAt > silentAfter+h.inputDelay
	h.spent, h.saidDueAt = time.Duration(p.WorkedMillis)*time.Millisecond, 0
	if p.LeftMillis > 0 {
		h.saidDueAt = now + time.Duration(p.LeftMillis)*time.Millisecond
		h.promisedAt = min(h.saidDueAt, cmp.Or(h.promisedAt, never))
	}
}

// An estimate is how long an attempt has left, and its task's size. It decides when the attempt is copied, and never who gets the copy.
type estimate struct {
	left, size time.Duration
	overdue    bool
}

// estimate goes by the machine's word or, without that, by its pace and the size. What is late will take as long again, or half if the machine says otherwise.
// A machine can judge a task only by its bytes, so it has at least as much left as the other reader's time shows.
func (f *fleet) estimate(r *run, m *machine, h *holding) estimate {
	left, size, pace := h.saidDueAt-f.now, r.meanSize(h.task), r.paceFor(m, h.task)
	if v := &r.tasks.state(h.task).firstVote; v.isBelieved(f) {
		// A boast would make any copy seem too long, and a false claim of slowness too short.
		size = max(min(v.size(f), scale(v.worked(), farOff/r.quickPace)), min(size, scale(h.spent+max(0, left), 1/m.pace)))
		if h.arrived {
			left = max(left, m.heardAt-f.now+scale(size-scale(h.spent, 1/m.pace), pace))
		}
	} else {
		size = max(size, scale(h.spent+max(0, left), 1/m.pace))
	}
	if m.saidPace == 0 && m.leastPace > farOff && h.saidDueAt == 0 { // Nothing shows how slow it is, only how slow at least.
		left = max(left, f.now-h.startedAt())
	}
	dueAt := h.awayFor + h.seenWait + cmp.Or(h.promisedAt, h.startedAt()+h.inputDelay+h.queuedFor+scale(size, pace))
	late := f.now - dueAt - f.graceFor(m, r.liveJob)
	if h.saidDueAt > 0 {
		late = max(late, f.now-h.saidDueAt-f.graceFor(m, r.liveJob))
		return estimate{max(left, late/2), size, late > 0}
	}
	return estimate{max(left, late, dueAt-f.now), size, late > 0}
}

// graceFor is how long a machine's result may take to arrive.
func (f *fleet) graceFor(m *machine, j *liveJob) time.Duration {
	if !j.ending() {
		return slack + exchange.StillEvery // it may be waiting to share a message
	} else if m.prompt {
		return slack
	}
	return slack + min(exchange.ResultsWait, f.now-m.reportedAt) // or for the machine's other tasks
}
