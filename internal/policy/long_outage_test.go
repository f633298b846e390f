package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel/roster"
)

// The directory ceases to know the owners after six days. They then come back in two parts.
func TestAnOutageThatOutlastsTheDirectorysMemoryMovesNoLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f, all := tightFleet(t, seed)
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runFor(2*time.Second - f.now)
		gone := all[:len(all)/2+1]
		cutOff(gone)
		f.step = time.Second
		f.setPresence(gone, roster.Seen)
		f.runFor(10 * time.Minute)
		f.setPresence(gone, roster.Absent)
		f.runFor(time.Minute)
		f.failOver()
		f.runFor(2 * time.Hour)
		for _, back := range [][]*machine{gone[:2], gone[2:]} {
			away(f, back, false)
			f.setPresence(back, roster.Reachable)
			f.runFor(time.Minute)
		}
		f.ends(j, 20*time.Minute)
	}
}

func TestAJobThatComesAfterSuchAnOutageIsPlannedOnTheOwnersWhoAreLeft(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	gone := f.enroll(30, 1)[:16]
	cutOff(gone)
	f.setPresence(gone, roster.Absent)
	f.finish(f.submit(terms(400, 200)), 5*time.Minute)
}

func TestASuspensionThatLeavesTheBareRoomRaisesNoLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		f := newFleet(t, seed)
		f.step = 250 * time.Millisecond
		f.takes(2*time.Second, 3*time.Second)
		f.vary(f.enroll(12, 2), [2]int{4, 16}, [2]float64{1, 1})
		asked := terms(80, 32)
		asked.Combine = false
		j := f.submit(asked)
		f.watchLimit(j, 16)
		f.runFor(2 * time.Second)
		f.suspend(f.machines[:4], true)
		f.runUntil([]time.Duration{90 * time.Minute, time.Minute}[seed%2], j.Ended)
		f.suspend(f.machines[:4], false)
		f.ends(j, 5*time.Minute)
	}
}
