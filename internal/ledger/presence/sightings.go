package presence

import (
	"slices"
	"time"

	"capline/internal/policy"
	"capline/internal/proto/ident"
)

// Sightings are the news of every machine at one moment.
type Sightings struct {
	machines []sighting
	now      tick
}

// Look shows read what this leader has heard. Heartbeats wait meanwhile, and read must keep nothing.
func (t *Tracker) Look(read func(Sightings)) {
	p := t.heard.Load()
	if p == nil {
		read(Sightings{})
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	read(Sightings{p.machines, p.tickAt(time.Now())})
}

// Sightings returns a copy of what this leader has heard.
func (t *Tracker) Sightings() (copied Sightings) {
	t.Look(func(s Sightings) { copied = Sightings{slices.Clone(s.machines), s.now} })
	return copied
}

// Online reports whether a machine's heartbeats are arriving.
func (s Sightings) Online(id ident.Machine) bool {
	return int(id) < len(s.machines) && s.machines[id].heard.within(policy.LostAfter, s.now) && !s.Outdated(id)
}

// Outdated reports whether a machine needs a new worker.
func (s Sightings) Outdated(id ident.Machine) bool {
	return int(id) < len(s.machines) && s.machines[id].outdated(s.now)
}

// Version returns the version of a machine's worker, if a heartbeat has shown it.
func (s Sightings) Version(id ident.Machine) string {
	if int(id) >= len(s.machines) || s.machines[id].spent == 0 || s.Outdated(id) {
		return ""
	}
	return s.machines[id].version.Value()
}
