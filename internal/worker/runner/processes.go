package runner

import "capline/internal/worker/function"

// hasProcessesFor reports whether the limit on threads has room for a further call of a task's module. As with memory,
// each run keeps room for one call, so that it can always go on.
func (m *Runner) hasProcessesFor(t *Task) bool {
	further := function.ProcessesPerCall(t.Function)
	taken := further
	for _, r := range m.runs {
		taken += max(1, len(r.active)) * function.ProcessesPerCall(r.task.Function)
	}
	return further == 0 || taken == further || taken <= m.config.Loader.MostProcesses()
}
