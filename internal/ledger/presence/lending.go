package presence

import (
	"slices"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// What a machine lends is known from the bid that its placer shows with its heartbeat. It changes what `plan` is told, and nothing that is dealt.

// NoteLending takes a machine's word on what it lends.
func (t *Tracker) NoteLending(machine ident.Machine, memoryMiB, cores uint32) {
	if p := t.heard.Load(); p != nil && memoryMiB > 0 {
		p.noteLending(machine, memoryMiB, cores)
	}
}

func (p *presence) noteLending(machine ident.Machine, memoryMiB, cores uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machines = roster.Grow(p.machines, machine)
	p.machines[machine].memoryMiB, p.machines[machine].cores = memoryMiB, cores
}

// An Unfit is who a plan leaves out, of the owners seen in the last day.
type Unfit struct {
	Outdated, Small map[ident.Enrollment]bool
	// Untried counts those who stay in, though none of their machines has shown that it is sure to lend enough.
	Untried int
}

// Has reports whether an owner is left out.
func (u Unfit) Has(owner ident.Enrollment) bool { return u.Outdated[owner] || u.Small[owner] }

// LeftOf returns how many are left of all who were seen.
func (u Unfit) LeftOf(seen int) int { return max(0, seen-len(u.Outdated)-len(u.Small)) }

// A memoryNeed lies between two sizes, according to how well a job's groups compress.
type memoryNeed struct {
	readers           job.Readers
	leastMiB, mostMiB uint64
}

// UnfitFor returns the owners whom the plan of a job leaves out. The caller must not change its sets.
func (t *Tracker) UnfitFor(d *dirlog.Log, terms job.Terms, inputBytes uint64) Unfit {
	need := memoryNeed{terms.Readers, terms.MemoryMiB(inputBytes, 1), terms.MemoryMiB(inputBytes, 0)}
	return t.unfit.answer(need, time.Now(), func() (u Unfit, machines int) {
		_, u.Outdated = t.outdated(d)
		d.Inspect(func(state *directory.State) {
			machines = len(state.Machines())
			if p := t.heard.Load(); p != nil && need.mostMiB > spec.LeastMemory>>20 {
				p.findSmall(&u, state, need.readers, need.leastMiB, need.mostMiB, time.Now())
			}
		})
		return u, machines
	})
}

// findSmall goes by each owner's machines that are in good standing and may have beaten in the last day, if only under an earlier leader.
func (p *presence) findSmall(u *Unfit, state *directory.State, readers job.Readers, leastMiB, mostMiB uint64, at time.Time) {
	now, accounts := p.tickAt(at), state.Accounts(directory.Owner)
	largest, unknown := make([]uint32, len(accounts)+1), make([]bool, len(accounts)+1)
	p.mu.Lock()
	p.machines = roster.Grow(p.machines, uint32(len(state.Machines())))
	for i, machine := range state.Machines() {
		if machine.Standing != directory.Active || accounts[machine.Enrollment-1].Standing != directory.Active {
			continue
		}
		if m, owner := &p.machines[i+1], state.OwnerOf(machine.Enrollment); max(m.heard, 1).within(seenFor, now) && !m.outdated(now) {
			largest[owner], unknown[owner] = max(largest[owner], m.memoryMiB), unknown[owner] || m.memoryMiB == 0
		}
	}
	p.mu.Unlock()
	u.Small = map[ident.Enrollment]bool{}
	for i := range accounts {
		switch e := ident.Enrollment(i + 1); {
		case uint64(largest[e]) >= mostMiB || state.OwnerOf(e) != e || u.Outdated[e] || !state.Seen(e) || !state.MayRead(readers, e):
		case largest[e] == 0 || unknown[e] || uint64(largest[e]) >= leastMiB:
			u.Untried++
		default:
			u.Small[e] = true
		}
	}
}

// A callNeed is the bytes that a module's calls share, and those that each takes.
type callNeed struct {
	readers       job.Readers
	data, perCall int64
}

// CoresFor returns, in ascending order, how many calls of a job's module each owner could make at once, on its machines that are online.
// The caller must not change the list.
func (t *Tracker) CoresFor(d *dirlog.Log, terms job.Terms) []float64 {
	p := t.heard.Load()
	if p == nil || terms.Function.IsBuiltIn() {
		return nil
	}
	data := int64(terms.Function.Data.Bytes)
	need := callNeed{terms.Readers, data, terms.Function.ModuleMemory() - data}
	return t.cores.answer(need, time.Now(), func() (byOwner []float64, machines int) {
		d.Inspect(func(state *directory.State) { byOwner, machines = p.countCalls(state, need), len(state.Machines()) })
		slices.Sort(byOwner)
		return byOwner, machines
	})
}

func (p *presence) countCalls(state *directory.State, need callNeed) []float64 {
	now, byOwner := p.tickAt(time.Now()), make([]float64, len(state.Accounts(directory.Owner))+1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machines = roster.Grow(p.machines, uint32(len(state.Machines())))
	for i, machine := range state.Machines() {
		if m := &p.machines[i+1]; !machine.Vacant() && m.heard.within(policy.LostAfter, now) && state.MayRead(need.readers, machine.Enrollment) {
			byOwner[state.OwnerOf(machine.Enrollment)] += float64(max(0, min(int64(max(1, m.cores)), (int64(m.memoryMiB)<<20-need.data)/need.perCall)))
		}
	}
	return byOwner
}
