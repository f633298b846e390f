package policy

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An attempt that has outlasted one leader has its clocks left in the job's note, or elections could put off its loss for ever.
// A note has so many at most, and others get their turn as those end.
const mostNotedAttempts = 128

// earlier is what earlier leaders had counted against an attempt.
type earlier struct{ silentFor, keptFor time.Duration }

func (p *Policy) inheritClocks(r *run) {
	r.stall.idleFor = max(r.stall.idleFor, time.Duration(r.note.IdleSeconds)*time.Second)
	for _, noted := range r.note.Attempts {
		if !p.fleet.hasMet(noted.Machine) {
			continue
		}
		if h := p.fleet.at(noted.Machine).find(r.liveJob, noted.Task); h != nil {
			h.earlier = earlier{time.Duration(noted.SilentSeconds) * time.Second, time.Duration(noted.KeptSeconds) * time.Second}
			h.saidWait = time.Duration(noted.WaitSeconds) * time.Second
		}
	}
}

// silentBefore is for how long earlier leaders had not heard a machine that this one has not either.
func (m *machine) silentBefore() (longest time.Duration) {
	for i := 0; m.heardAt == 0 && i < len(m.held); i++ {
		longest = max(longest, m.held[i].earlier.silentFor)
	}
	return longest
}

// keptUntil is how long an attempt had been out by some time, less what the ledger kept it waiting.
func (h *holding) keptUntil(at Moment) time.Duration {
	if h.takenUpAt != 0 {
		return at - h.startedAt() - h.seenWait
	}
	return at - h.dealtAt - h.seenWait + h.earlier.keptFor
}

// gatherClocks leaves out the time of an outage, or of a missing key, which says nothing against a machine.
func (w *watch) gatherClocks(r *run, id ident.Machine, m *machine, h *holding) {
	if len(r.clocks) == mostNotedAttempts || !r.admitted || r.hasOutage() || !r.Verdict(h.task).NeedsWork() {
		return
	}
	whole := func(d time.Duration) uint32 { return uint32(max(0, d) / time.Second) }
	r.clocks = append(r.clocks, job.AttemptClocks{
		Machine: id, Task: h.task, SilentSeconds: whole(min(m.silentBefore()+w.fleet.now-m.silentFrom(), LostAfter+silentAfter)),
		KeptSeconds: whole(h.keptUntil(m.heardAt)), WaitSeconds: whole(h.excused()),
	})
}

// noteClocks follows a round in which the watch has looked at every attempt. Silence counts only under a leader whom machines have had time to find.
func (r *run) noteClocks() {
	if now := r.fleet.now; now >= max(missedAfter, r.clocksAt+exchange.StillEvery) && !slices.Equal(r.clocks, r.note.Attempts) {
		r.note.Attempts, r.clocksAt = r.clocks, now
		r.saveNote()
	}
	r.clocks = nil
}

// noteIdleness leaves the next leader enough of the time to call the owners itself.
func (r *run) noteIdleness() {
	if idle := uint32(min(r.stall.idleFor, LostAfter-rollTakes).Truncate(rollTakes) / time.Second); idle != r.note.IdleSeconds {
		r.note.IdleSeconds = idle
		r.saveNote()
	}
}

// isUntold reports whether an earlier leader dealt an attempt, and its machine's word on it is not due yet. Its estimate is then a mere guess.
func (h *holding) isUntold(now Moment) bool { return h.dealtAt == 0 && !h.arrived && now < missedAfter }
