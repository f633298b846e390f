package policy

import "capline/internal/proto/exchange"

// overload is the placers' word on how long input waits. Among many, one is always late, so its word speaks only for its own machines.
// What they say on average holds for all, since the word of the placer that is worst off waits in the same queue as its machines' letters.
type overload struct {
	// Until crowdedUntil some placer has lately said that input waits. said is the most that any has in a period that ends at saidUntil, and saidBefore in the last.
	crowdedUntil, said, saidBefore, saidUntil Moment
	// delay is the mean over the seconds before delayAt. worstDelay is the most that it or their lag has been, until that lapses at worstUntil.
	delay, delayAt, worstDelay, worstUntil Moment
}

func (f *fleet) isCrowded() bool { return f.now < f.crowdedUntil }

func (f *fleet) noteDelay(delay Moment) {
	f.delay += scale(delay-f.delay, float32(min(f.now-f.delayAt, beat))/float32(2*slack))
	f.delayAt = f.now
	if f.now >= f.saidUntil {
		f.said, f.saidBefore, f.saidUntil = 0, f.said, f.now+missedAfter
	}
	f.said = max(f.said, delay)
	if delay > slack {
		f.crowdedUntil = f.now + silentAfter
	}
}

func (f *fleet) noteLag(lag Moment) {
	if worst := max(lag, f.delay); worst >= f.worstDelay || f.now >= f.worstUntil {
		f.worstDelay, f.worstUntil = worst, f.now+missedAfter
	}
}

// isExcused reports whether an overload could explain that an attempt's result, or its machine's word, has not come.
// A choked placer has said a sixth of the true delay, so its word explains eight times as much, and no more, and only while some placer still says as much.
// A machine's word that it has no work stands unless its own input waited, or all input does, since the deal may then be behind that word.
func (w *watch) isExcused(m *machine, h *holding) bool {
	f, excuse := w.fleet, 8*(min(h.inputDelay, max(w.fleet.said, w.fleet.saidBefore))-slack)
	if f.worstDelay > slack && !h.neglected {
		excuse = max(excuse, 8*f.worstDelay)
	}
	switch {
	case h.neglected && f.worstDelay > slack && f.now-h.dealtAt < 2*f.worstDelay:
		return true
	case excuse <= 0:
		return false
	case w.isSilent(m, h):
		return h.awayFor < excuse
	case h.arrived && !h.neglected: // No overload explains a word that the task will take long.
		return 0 < h.saidDueAt && h.saidDueAt < f.now+exchange.ResultsWait && f.now < h.promisedAt+exchange.StillEvery+excuse
	}
	return f.now < h.dealtAt+exchange.StillEvery+excuse
}
