package runner

import (
	"crypto/sha256"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/saved"
)

// A task's finished work is saved once there is enough of it to be worth a write: pieces as they end, and then the result.
// It is deleted when the task closes. journal/pieces-and-saved-work.md has the costs.
const (
	// writeAfter is the most finished work of a task that a crash loses.
	writeAfter = 250 * time.Millisecond
	// syncAfter is the least that is worth a wait for the disk. The system writes the rest out within a minute.
	syncAfter = 5 * time.Second
)

// A parcel is finished work, and the time that it took.
type parcel struct {
	pieces []saved.Piece
	took   time.Duration
}

// Recover lists what earlier processes saved. It comes before the first task, outside the lock.
func (m *Runner) Recover() {
	if m.config.Saved == nil {
		return
	}
	tasks, err := m.config.Saved.Tasks()
	m.noteDisk(err)
	m.loop.Lock()
	defer m.loop.Unlock()
	m.leftovers = tasks
}

// DropLeftovers deletes the saved work that no task has taken up, where its task is known to be closed.
func (m *Runner) DropLeftovers(closed func(ident.Shard, ident.Job) bool) {
	m.leftovers = slices.DeleteFunc(m.leftovers, func(task saved.Task) bool {
		if !closed(task.Shard, task.Job) {
			return false
		}
		m.deleteSaved(task)
		return true
	})
}

func (t *Task) savedName() saved.Task { return saved.Task{Shard: t.Shard, Name: t.Name()} }

// findSaved makes a task the one owner of the files under its name, so that no earlier hold on it deletes what it saves.
func (m *Runner) findSaved(t *Task) {
	name := t.savedName()
	t.hasSaved, t.cleared = slices.Contains(m.leftovers, name), m.deleting[name]
	m.leftovers = without(m.leftovers, name)
	for _, r := range m.runs {
		if r.task.hasSaved && r.task.savedName() == name {
			t.hasSaved, r.task.hasSaved = true, false
		}
	}
}

// Shelve comes before Close for a task that may be granted again. Its saved work becomes a leftover.
func (m *Runner) Shelve(t *Task) {
	if t.hasSaved {
		t.hasSaved, m.leftovers = false, append(m.leftovers, t.savedName())
	}
}

// Close follows the end of the machine's hold on a task. A run that is still stopping may yet write, so the last to end deletes.
func (m *Runner) Close(t *Task) {
	t.closed = true
	m.holdRecords(t, nil)
	if t.hasSaved && !slices.ContainsFunc(m.runs, func(r *run) bool { return r.task == t }) {
		t.hasSaved = false
		m.deleteSaved(t.savedName())
	}
}

// deleteSaved leaves what it cannot delete to the next start.
func (m *Runner) deleteSaved(name saved.Task) {
	before, done := m.deleting[name], make(chan struct{})
	m.deleting[name] = done
	m.loop.Go(func() {
		defer close(done)
		if before != nil {
			<-before
		}
		if err := m.config.Saved.Delete(name); err != nil {
			m.noteDisk(err)
		}
		m.loop.Lock()
		defer m.loop.Unlock()
		if m.deleting[name] == done {
			delete(m.deleting, name)
		}
	})
}

// noteDisk warns once for each spell of failures, which cost only work that a restart would have to do again.
func (m *Runner) noteDisk(err error) {
	failedBefore := m.diskFails.Swap(err != nil)
	if err != nil && !failedBefore {
		m.loop.Log.Warn("cannot keep finished work on the disk; working on, but a restart would have to repeat it", "error", err)
	}
}

// savedKey is bound to the run's very input: a group's record, or the results under a combine.
func (r *run) savedKey() keys.SavedKey {
	t, input := r.task, r.report.InputEcho
	for _, in := range t.Inputs {
		input = sha256.Sum256(append(input[:], in.Sealed...))
	}
	return t.resultKey().Saved(t.Job, t.Task, t.Machine, input)
}

func (r *run) readSaved() (found []saved.Piece) {
	if !r.resumes {
		return nil
	}
	entries, err := r.runner.config.Saved.Read(r.task.savedName())
	r.runner.noteDisk(err)
	key := r.savedKey()
	for _, entry := range entries {
		found = append(found, saved.Open(key, entry)...)
	}
	r.runner.loop.Log.Info("carrying on with saved work", "job", r.task.Job, "task", r.task.Task, "pieces", len(found))
	return found
}

// addUnsaved notes a finished piece, under the lock. It returns the parcel that is now due, if any.
func (r *run) addUnsaved(p saved.Piece) (due parcel) {
	if r.runner.config.Saved == nil || r.task.closed || r.runner.distrusted[r.task.savedName()] {
		return due
	}
	if p.Place == saved.Result {
		r.unsaved = nil
	}
	r.unsaved = append(r.unsaved, p)
	if took := r.worked - r.savedWork; took >= writeAfter>>r.runner.loop.Haste {
		due, r.unsaved, r.savedWork, r.task.hasSaved = parcel{r.unsaved, took}, nil, r.worked, true
	}
	return due
}

// entryBytes bounds the large records in one entry, which is a further copy of them in memory.
const entryBytes = 4 * spec.MaxResultBytes

func (r *run) save(b parcel) {
	m, t := r.runner, r.task
	for pieces := range slices.Chunk(b.pieces, max(1, entryBytes/max(1, int(t.Function.ResultBytes)))) {
		if t.cleared != nil {
			<-t.cleared
		}
		resultBytes := 0
		for _, p := range pieces {
			resultBytes += len(p.Bytes)
		}
		if pieces[0].Place != saved.Result {
			resultBytes = t.Function.PaddedSize(len(pieces), resultBytes)
		}
		m.noteDisk(m.config.Saved.Write(t.savedName(), pieces[0].Place, saved.Seal(r.savedKey(), pieces, resultBytes), b.took >= syncAfter))
		m.letGo(int64(resultBytes))
	}
}
