package presence

import (
	"time"
	"unique"

	"capline/internal/ledger/directory"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A machine names its GPU in its heartbeats. That changes what people are told, and nothing that is dealt.

// GPU names the one that a machine lent at its last heartbeat, if any.
func (s Sightings) GPU(id ident.Machine) string {
	if int(id) >= len(s.machines) || !s.machines[id].hasGPU() {
		return ""
	}
	return s.machines[id].gpu.Value()
}

func (m *sighting) hasGPU() bool { return m.gpu != unique.Handle[string]{} }

func (m *sighting) noteGPU(name string) {
	m.gpu = (unique.Handle[string]{})
	if name != "" {
		m.gpu = unique.Make(name)
	}
}

// GPUsOnline counts the machines that are online and lend one, of the owners who may read. Only the directory's leader knows of any.
func (t *Tracker) GPUsOnline(readers job.Readers) int {
	d, p := t.presenceHere()
	if p == nil {
		return 0
	}
	return t.gpus.answer(readers, time.Now(), func() (gpus, machines int) {
		d.Inspect(func(state *directory.State) {
			gpus, machines = p.countGPUs(state, readers, time.Now()), len(state.Machines())
		})
		return gpus, machines
	})
}

func (p *presence) countGPUs(state *directory.State, readers job.Readers, at time.Time) (gpus int) {
	now := p.tickAt(at)
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, machine := range state.Machines() {
		if i+1 >= len(p.machines) || machine.Vacant() {
			continue
		}
		if m := &p.machines[i+1]; m.hasGPU() && m.heard.within(policy.LostAfter, now) && state.MayRead(readers, machine.Enrollment) {
			gpus++
		}
	}
	return gpus
}
