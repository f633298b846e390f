package shard

import (
	"capline/internal/kernel/roster"
	"capline/internal/migrate/kernel1"
)

// HandOn ends the shard's history under these rules, and describes it to the kernel. The shard is of no use afterwards.
func (s *State) HandOn() *kernel1.Draft {
	draft := &kernel1.Draft{Version: s.version, Barred: s.world.Roster.Barred()}
	for _, merge := range s.world.Roster.Merges() {
		draft.Merges = append(draft.Merges, roster.Merge(merge))
	}
	numbers := map[*run]uint32{}
	for i, r := range s.runs {
		r.job.HandOn()
		draft.Jobs, numbers[r] = append(draft.Jobs, r.job.Draft()), uint32(i+1)
	}
	for _, m := range s.sessions {
		machine := kernel1.DraftMachine{Seq: m.seq, Enrollment: m.enrollment, Barred: m.barred}
		for _, task := range m.hand {
			machine.Held = append(machine.Held, kernel1.Held{Job: numbers[m.run], Task: task})
		}
		draft.Machines = append(draft.Machines, machine)
	}
	return draft
}
