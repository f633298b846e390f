package runner

import "capline/internal/worker/loop"

// SetHalted stops all work where it stands, within about a second, or lets it go on. Halted tasks keep their cores and memory.
func (m *Runner) SetHalted(halted bool, now loop.Moment) {
	if halted == m.Halted() {
		return
	}
	if halted {
		m.haltedAt = now
		m.brake.Apply()
		return
	}
	// The halt was not work, and the shards go by the times that a machine reports.
	lasted := now - m.haltedAt
	for _, r := range m.runs {
		r.began = min(r.began+lasted, now)
		for _, p := range r.active {
			p.began = min(p.began+lasted, now)
		}
	}
	m.brake.Release()
}

// Halted is what SetHalted was last told.
func (m *Runner) Halted() bool { return m.brake.IsOn() }
