package runner

import (
	"slices"
	"time"

	"capline/internal/worker/brake"
	"capline/internal/worker/loop"
)

// A stint is a step's time on its cores. The loop's lock guards it.
type stint struct {
	// brake is on while the step is halted, as it has been since haltedAt.
	brake           brake.Brake
	began, haltedAt loop.Moment
}

// spent leaves out the halts, since the shards go by the times that a machine reports.
func (s *stint) spent(now loop.Moment) time.Duration {
	if s.brake.IsOn() {
		now = s.haltedAt
	}
	return now - s.began
}

func (s *stint) restart(now loop.Moment) { s.began, s.haltedAt = now, now }

func (s *stint) setHalted(halted bool, now loop.Moment) {
	switch {
	case halted == s.brake.IsOn():
	case halted:
		s.haltedAt = now
		s.brake.Apply()
	default:
		s.began = now - s.spent(now)
		s.brake.Release()
	}
}

// SetHalted stops all work where it stands, at once, or lets it go on. Halted tasks keep their memory.
func (m *Runner) SetHalted(halted bool, now loop.Moment) {
	m.halted.Store(halted)
	m.reviewBrakes(now)
}

// Halted is what SetHalted was last told.
func (m *Runner) Halted() bool { return m.halted.Load() }

// SetLimits changes Config.Cores and Config.Memory. The newest steps are halted until there are cores for them.
func (m *Runner) SetLimits(cores int, memory int64) {
	m.config.Cores, m.config.Memory = cores, memory
	m.config.Loader.SetMemory(memory)
	m.pressLoader()
}

// reviewBrakes gives the cores to the steps that cannot be halted, then to combines, to tasks that go first, and to the rest, oldest first.
// The first runs even if it has borrowed more than there are by now.
func (m *Runner) reviewBrakes(now loop.Moment) {
	short := m.Halted() || m.busy > m.config.Cores
	if !short && !m.braking {
		return
	}
	m.braking = short
	taken := 0
	review := func(s *stint, cores int, needed bool) {
		fits := taken == 0 || taken+cores <= m.config.Cores
		s.setHalted(m.Halted() || !fits && !needed, now)
		taken += cores
	}
	var reviewed []*station
	byClaim := slices.Clone(m.runs)
	slices.SortStableFunc(byClaim, func(a, b *run) int { return b.claim() - a.claim() })
	for _, r := range byClaim {
		if r.hasCore {
			review(&r.stint, 1, !r.begun)
		} else {
			r.setHalted(false, now)
		}
		for _, p := range r.active {
			if !slices.Contains(reviewed, p.station) {
				review(&p.stint, p.cores, false)
				reviewed = append(reviewed, p.station)
			}
		}
	}
}

// claim ranks a run's right to keep its cores. One that has not begun may be compiling a module that others wait for.
func (r *run) claim() int {
	if !r.begun {
		return combine + 1
	}
	return max(r.task.Urgency(), prompt)
}
