package agent

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// Config.Memory covers the records that are held, and the workspaces and data of the tasks that run.
// A task that fits in it alone waits its turn, however full it is. Only one that never could is given back.
// A task starts beside others only if its sandbox's overhead and the loaded modules fit too. For one that runs alone, idle modules make way.

// collectAfter is how much memory may lie in large buffers that are no longer used.
const collectAfter = 16 << 20

func (a *Agent) freeMemory() int64 {
	return a.config.Memory - a.recordBytes - a.workspaceBytes - a.dataBytes
}

// sharedBytes is the size of a task's data, if all tasks that read it share one copy.
func (t *task) sharedBytes() int64 {
	if !function.SharesData {
		return 0
	}
	return int64(t.function.Data.Bytes)
}

// toStart is the further memory that starting a task would take.
func (a *Agent) toStart(t *task) int64 {
	if t.sharedBytes() == 0 || a.dataReaders[t.function.Data] > 0 {
		return t.workspace()
	}
	return t.workspace() + t.sharedBytes()
}

// countReader notes that a task has started, with 1, or ended, with -1.
func (a *Agent) countReader(t *task, change int) {
	if t.sharedBytes() == 0 {
		return
	} else if a.dataReaders == nil {
		a.dataReaders = map[spec.Data]int{}
	}
	data := t.function.Data
	if a.dataReaders[data] += change; a.dataReaders[data] == 0 {
		a.dataBytes -= t.sharedBytes()
		delete(a.dataReaders, data)
	} else if a.dataReaders[data] == change {
		a.dataBytes += t.sharedBytes()
	}
}

// checkFit gives back a task that is too large for this machine, and reports whether it is kept.
func (a *Agent) checkFit(t *task, now moment) (fits bool) {
	if fits = t.size+t.workspace()+t.sharedBytes() <= a.config.Memory; !fits {
		a.giveBack(t, exchange.NoRoom, now)
	}
	return fits
}

// hasRoomFor reports whether a task's record fits now, and leaves room to run it beside the other records.
func (a *Agent) hasRoomFor(t *task) bool {
	return t.size <= a.freeMemory() && a.recordBytes+t.size+t.workspace()+t.sharedBytes() <= a.config.Memory
}

// reserveRecord sets memory aside for a record whose size is known, if there is room.
func (a *Agent) reserveRecord(t *task) (reserved bool) {
	if reserved = a.hasRoomFor(t); reserved {
		t.record, a.recordBytes = newScratch(), a.recordBytes+t.size
		a.pressLoader()
		t.record.bytes = slices.Grow(t.record.bytes, int(t.size))
	}
	return reserved
}

func (a *Agent) freeRecord(t *task) {
	if t.record != nil {
		a.noteGarbage(int64(cap(t.record.bytes)))
		t.record.release()
		t.record, a.recordBytes = nil, a.recordBytes-t.size
	}
}

// makeRoom drops other tasks' records, the latest first, until a task can start. They are fetched again later.
func (a *Agent) makeRoom(first *task) {
	for _, l := range a.lanes {
		for _, t := range slices.Backward(l.tasks) {
			if t != first && t.record != nil && a.toStart(first) > a.freeMemory() {
				a.move(t, deferred)
			}
		}
	}
}

// pressLoader follows whatever takes memory, and has idle modules and sandboxes make way for it.
func (a *Agent) pressLoader() {
	dropped := a.config.Loader.MakeWay(a.recordBytes+a.bufferBytes, a.freeMemory(), a.isRunning)
	a.garbage.Add(dropped)
}

func (a *Agent) isRunning(module spec.Hash) bool {
	return slices.ContainsFunc(a.lanes, func(l *lane) bool {
		return slices.ContainsFunc(l.tasks, func(t *task) bool { return t.stage == running && t.function.Module == module })
	})
}

func (a *Agent) noteGarbage(bytes int64) {
	if bytes > largestPooled {
		a.garbage.Add(bytes)
	}
}

// letGo follows a core's last use of a buffer. A large one goes back to the system before its room is given to a sandbox.
func (a *Agent) letGo(bytes int64) {
	if a.noteGarbage(bytes); a.config.Collect != nil && a.garbage.Load() >= collectAfter {
		a.garbage.Store(0)
		a.config.Collect()
	}
}
