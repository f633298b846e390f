package agent

import (
	"slices"

	"capline/internal/proto/exchange"
)

// Config.Memory covers the records that are held, and the workspaces of the tasks that run.
// A task that fits in it alone waits its turn, however full it is. Only one that never could is given back.

func (a *Agent) freeMemory() int64 { return a.config.Memory - a.recordBytes - a.workspaceBytes }

// checkFit gives back a task that is too large for this machine, and reports whether it is kept.
func (a *Agent) checkFit(t *task, now moment) (fits bool) {
	if fits = t.size+t.workspace() <= a.config.Memory; !fits {
		a.giveBack(t, exchange.NoRoom, now)
	}
	return fits
}

// hasRoomFor reports whether a task's record fits now, and leaves room to run it beside the other records.
func (a *Agent) hasRoomFor(t *task) bool {
	return t.size <= a.freeMemory() && a.recordBytes+t.size+t.workspace() <= a.config.Memory
}

// reserveRecord sets memory aside for a record whose size is known, if there is room.
func (a *Agent) reserveRecord(t *task) (reserved bool) {
	if reserved = a.hasRoomFor(t); reserved {
		t.record, a.recordBytes = newScratch(), a.recordBytes+t.size
		t.record.bytes = slices.Grow(t.record.bytes, int(t.size))
	}
	return reserved
}

func (a *Agent) freeRecord(t *task) {
	if t.record != nil {
		t.record.release()
		t.record, a.recordBytes = nil, a.recordBytes-t.size
	}
}

// makeRoom drops other tasks' records, the latest first, until a task can start. They are fetched again later.
func (a *Agent) makeRoom(first *task) {
	for _, l := range a.lanes {
		for _, t := range slices.Backward(l.tasks) {
			if t != first && t.record != nil && first.workspace() > a.freeMemory() {
				a.move(t, deferred)
			}
		}
	}
}
