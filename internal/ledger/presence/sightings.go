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
	// young tells that silence means nothing yet, and told is then what the leaders before had heard.
	young bool
	told  []hearsay
}

// Look shows read what this leader has heard. Heartbeats wait meanwhile, and read must keep nothing.
func (t *Tracker) Look(read func(Sightings)) {
	p := t.heard.Load()
	s := Sightings{young: p.isYoung(time.Now())}
	if s.young {
		s.told = t.recentHearsay()
	}
	if p == nil {
		read(s)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.machines, s.now = p.machines, p.tickAt(time.Now())
	read(s)
}

// Sightings returns a copy of what this leader has heard.
func (t *Tracker) Sightings() (copied Sightings) {
	t.Look(func(s Sightings) {
		copied = s
		copied.machines = slices.Clone(s.machines)
	})
	return copied
}

// Online reports whether a machine's heartbeats are arriving.
func (s Sightings) Online(id ident.Machine) bool {
	heard := int(id) < len(s.machines) && s.machines[id].heard.within(policy.LostAfter, s.now)
	return (heard || slices.ContainsFunc(s.told, func(h hearsay) bool { return h.has(id) })) && !s.Outdated(id)
}

// Unsure reports whether a machine that is not Online may only have yet to be heard, as after a cold start.
func (s Sightings) Unsure() bool {
	return s.young && !slices.ContainsFunc(s.told, func(h hearsay) bool { return h.Whole })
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
