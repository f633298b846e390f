package runner

import "capline/internal/worker/saved"

// DistrustSaved deletes a task's saved work, which faulty hardware had a part in. This process saves and takes up no more
// under that name, since the task may be handed over again while a run that is stopping still writes.
func (m *Runner) DistrustSaved(t *Task) {
	if m.config.Saved == nil {
		return
	} else if m.distrusted == nil {
		m.distrusted = map[saved.Task]bool{}
	}
	m.distrusted[t.savedName()] = true
	m.deleteSaved(t.savedName())
}
