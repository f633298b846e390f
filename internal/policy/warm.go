package policy

import "capline/internal/kernel"

// These read an entry's scattered state in tight loops, so that the misses in the processor's cache overlap. They change nothing.

func (p *Policy) warmMachines(asks []*Ask) {
	for _, a := range asks {
		if int(a.Machine) < len(p.machines) && int(a.Enrollment) < len(p.owners) {
			m := &p.machines[a.Machine]
			seq, _ := p.k.Seq(a.Machine)
			p.warmth += m.cores + int(m.restUntil) + len(p.owners[a.Enrollment].invitations) + int(seq)
		}
	}
	for _, a := range asks {
		if int(a.Machine) < len(p.machines) && len(p.machines[a.Machine].held) > 0 {
			p.warmth += int(p.machines[a.Machine].held[0].task)
		}
	}
}

func (p *Policy) warmTasks(replies []kernel.Reply) {
	var r *run
	warm := func(held kernel.Held) {
		if r == nil || r.job.Number() != held.Job {
			r = p.numbered[held.Job]
		}
		if r != nil && int(held.Task.Index()) < r.statesOf(held.Task).Len() {
			p.warmth += int(r.statesOf(held.Task).Peek(int(held.Task.Index())).awaited)
		}
	}
	for i := range replies {
		for n := range replies[i].Closed {
			warm(replies[i].Closed[n].Held)
		}
		for n := range replies[i].Grants {
			warm(replies[i].Grants[n].Held())
		}
	}
}
