package agent

// HasHalted reports whether a pause has halted the work in hand by now.
func (a *Agent) HasHalted() bool { return a.runner.Halted() }
