package presence

import (
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

// A machine is outdated from when a placer turns its worker away until its next heartbeat, or for a day.
// Only the placer's word shows that, so it changes what the operator and `plan` are told, and nothing that is dealt.

// NoteOutdated takes a placer's word that these machines have come with the worker of an earlier release.
func (t *Tracker) NoteOutdated(machines []ident.Machine) {
	d, p := t.presenceHere()
	if p == nil {
		return
	}
	var enrolled int
	d.Inspect(func(state *directory.State) { enrolled = len(state.Machines()) })
	p.turnAway(machines, enrolled, time.Now())
}

func (p *presence) turnAway(machines []ident.Machine, enrolled int, at time.Time) {
	now := p.tickAt(at)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range machines {
		if id == 0 || int(id) > enrolled {
			continue
		}
		p.machines = roster.Grow(p.machines, id)
		if !p.machines[id].spent.within(policy.LostAfter, now) {
			p.machines[id].turnedAway, p.turnedAway = now, now
		}
	}
}

func (t *Tracker) presenceHere() (*dirlog.Log, *presence) {
	if d := t.Directory.Local(); d != nil {
		return d, t.heard.Load()
	}
	return nil, nil
}

func (m *sighting) outdated(now tick) bool { return m.turnedAway.within(seenFor, now) }

// Outdated counts the machines that need a new worker. Only the directory's leader knows of any.
func (t *Tracker) Outdated() int {
	d, _ := t.presenceHere()
	if d == nil {
		return 0
	}
	machines, _ := t.outdated(d)
	return machines
}

func (t *Tracker) outdated(d *dirlog.Log) (machines int, owners map[ident.Enrollment]bool) {
	if p := t.heard.Load(); p != nil {
		d.Inspect(func(state *directory.State) { machines, owners = p.outdated(state, time.Now()) })
	}
	return machines, owners
}

// outdated counts the active machines that are outdated, and returns those of their owners, seen in the last day, who have none that works.
func (p *presence) outdated(state *directory.State, at time.Time) (machines int, owners map[ident.Enrollment]bool) {
	now, accounts := p.tickAt(at), state.Accounts(directory.Owner)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.turnedAway.within(seenFor, now) {
		return 0, nil
	}
	byOwner := make([]struct{ outdated, working, seen bool }, len(accounts)+1)
	for i, machine := range state.Machines() {
		if machine.Vacant() {
			continue
		}
		account := &accounts[machine.Enrollment-1]
		if i+1 >= len(p.machines) || machine.Standing != directory.Active || account.Standing != directory.Active {
			continue
		}
		owner := &byOwner[state.OwnerOf(machine.Enrollment)]
		owner.seen = owner.seen || account.Presence != roster.Absent
		if m := &p.machines[i+1]; m.outdated(now) {
			machines, owner.outdated = machines+1, true
		} else if m.spent.within(seenFor, now) {
			owner.working = true
		}
	}
	owners = map[ident.Enrollment]bool{}
	for e, owner := range byOwner {
		if owner.outdated && owner.seen && !owner.working {
			owners[ident.Enrollment(e)] = true
		}
	}
	return machines, owners
}
