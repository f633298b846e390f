package runner

import (
	"slices"

	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/scratch"
)

// Config.Memory covers the records that are held, the workspaces and data of the tasks that run, and large results until they have left.
// A task that fits in it alone waits its turn, however full it is. Only one that never could is given back.
// A task starts beside others only if its sandbox's overhead and the loaded modules fit too. For one that runs alone, idle modules make way.

// collectAfter is how much memory may lie in large buffers that are no longer used.
const collectAfter = 16 << 20

func (m *Runner) freeMemory() int64 {
	return m.config.Memory - m.recordBytes - m.workspaceBytes - m.dataBytes - m.unsentBytes
}

// sharedBytes is the size of a task's data, if all tasks that read it share one copy.
func (t *Task) sharedBytes() int64 {
	if !function.SharesData(t.Function) {
		return 0
	}
	return int64(t.Function.Data.Bytes)
}

// toStart is the further memory that starting a task would take.
func (m *Runner) toStart(t *Task) int64 {
	if t.sharedBytes() == 0 || m.dataReaders[t.Function.Data] > 0 {
		return t.workspace()
	}
	return t.workspace() + t.sharedBytes()
}

// countReader notes that a task has started, with 1, or ended, with -1.
func (m *Runner) countReader(t *Task, change int) {
	if t.sharedBytes() == 0 {
		return
	} else if m.dataReaders == nil {
		m.dataReaders = map[spec.Data]int{}
	}
	data := t.Function.Data
	m.dataReaders[data] += change
	switch m.dataReaders[data] {
	case 0:
		m.dataBytes -= t.sharedBytes()
		delete(m.dataReaders, data)
	case change:
		m.dataBytes += t.sharedBytes()
	}
}

// Fits reports whether a task could run if it had the machine to itself.
func (m *Runner) Fits(t *Task) bool {
	return t.Size+t.workspace()+t.sharedBytes()+t.leastResultBytes() <= m.config.Memory
}

// HasRoomFor reports whether a task's record fits now, and leaves room to run it beside the other records.
func (m *Runner) HasRoomFor(t *Task) bool {
	return t.Size <= m.freeMemory() && m.recordBytes+t.Size+t.workspace()+t.sharedBytes() <= m.config.Memory
}

// Reserve sets memory aside for a record whose size is known, if there is room.
func (m *Runner) Reserve(t *Task) (reserved bool) {
	if reserved = m.HasRoomFor(t); reserved {
		t.Record, m.recordBytes = scratch.New(), m.recordBytes+t.Size
		m.withRecords = append(without(m.withRecords, t), t)
		m.pressLoader()
		t.Record.Bytes = slices.Grow(t.Record.Bytes, int(t.Size))
	}
	return reserved
}

// FreeRecord gives up what Reserve set aside, if anything.
func (m *Runner) FreeRecord(t *Task) {
	m.withRecords = without(m.withRecords, t)
	if t.Record != nil {
		m.noteGarbage(int64(cap(t.Record.Bytes)))
		t.Record.Release()
		t.Record, m.recordBytes = nil, m.recordBytes-t.Size
	}
}

// makeRoom drops other tasks' records, the latest first, until a task can start. They are fetched again later.
func (m *Runner) makeRoom(first *Task) {
	for _, t := range slices.Backward(slices.Clone(m.withRecords)) {
		if t != first && t.Record != nil && m.toStart(first)+m.resultBytes(first) > m.freeMemory() {
			t.Holder.Evicted()
		}
	}
}

// pressLoader follows whatever takes memory, and has idle modules and sandboxes make way for it.
func (m *Runner) pressLoader() {
	own := m.recordBytes + m.bufferBytes + m.unsentBytes
	for _, r := range m.runs {
		own += r.task.ownResultBytes()
	}
	dropped := m.config.Loader.MakeWay(own, m.freeMemory(), m.isRunning)
	m.garbage.Add(dropped)
}

func (m *Runner) isRunning(module spec.Hash) bool {
	return slices.ContainsFunc(m.runs, func(r *run) bool { return r.task.run == r && r.task.Function.Module == module })
}

func (m *Runner) noteGarbage(bytes int64) {
	if bytes > scratch.LargestPooled {
		m.garbage.Add(bytes)
	}
}

// letGo follows a core's last use of a buffer. A large one goes back to the system before its room is given to a sandbox.
func (m *Runner) letGo(bytes int64) {
	m.noteGarbage(bytes)
	if m.config.Collect != nil && m.garbage.Load() >= collectAfter {
		m.garbage.Store(0)
		m.config.Collect()
	}
}

// UsableCores is how many tasks like the last fit in memory at once.
func (m *Runner) UsableCores() int {
	return int(max(1, min(int64(m.config.Cores), (m.config.Memory-m.dataBytes)/max(m.taskBytes, 1))))
}
