package custody

import (
	"errors"
	"iter"
	"slices"

	"capline/internal/base/erase"
	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

// Reasons for which Release gives no key.
var (
	ErrNotCommitted = errors.New("no committed entry stands behind this reply")
	// ErrOverCap means a bug in the kernel, unless a merge came later in the same entry.
	ErrOverCap = errors.New("by the ledger's second count, the reply would take an owner past the cap")
)

// A Releaser turns committed outcomes into sealed replies. It keeps scratch space, so each goroutine needs its own.
type Releaser struct {
	vault   *Vault
	stamper *Stamper
	parts   []exchange.Part
	grants  []exchange.Grant
	inputs  []exchange.Input
	plain   []byte
}

// Releaser returns a new Releaser.
func (v *Vault) Releaser() *Releaser { return &Releaser{vault: v, stamper: v.Stamper()} }

// Release appends to dst the reply to one turn of a committed entry, with the keys of its grants.
// The reply is sealed to the machine and enrollment that the entry charged, whoever sent the request.
// It is completed from head. The keys of the tasks that are kept are left out.
func (r *Releaser) Release(dst []byte, cleared *Cleared, turn int, request keys.Receipt, head exchange.Reply, kept []exchange.Name) ([]byte, error) {
	if turn >= len(cleared.replies) {
		return nil, ErrNotCommitted
	}
	if slices.Contains(cleared.refused, turn) {
		return nil, ErrOverCap
	}
	outcome := &cleared.replies[turn]
	erase.ShallowStack() // If the stack must grow, it does so while it has no key.
	defer erase.ShallowStack()
	defer r.wipe()
	for grants := range ByJob(outcome.Grants) {
		if machine, enrollment := grants[0].To(); machine != outcome.Machine || enrollment != outcome.Enrollment {
			return nil, ErrNotCommitted
		}
		if err := r.addPart(grants, kept); err != nil {
			return nil, err
		}
	}
	head.Seq, head.Again, head.Parts = outcome.Seq, outcome.Again, r.parts
	head.Proof = r.stamper.prove(head.Shard, outcome.Machine, outcome.Enrollment, outcome.Seq)
	if len(r.parts) > 0 {
		head.Watermark = r.vault.Watermark()
	}
	r.plain = head.Append(r.plain[:0])
	return r.vault.Channel(outcome.Machine, outcome.Enrollment).SealReply(dst, request, r.plain), nil
}

// wipe empties the buffers, which outlive the jobs whose keys they have held.
func (r *Releaser) wipe() {
	clear(r.grants)
	clear(r.inputs)
	clear(r.plain)
	clear(r.parts) // They may point to earlier, smaller buffers.
	r.parts, r.grants, r.inputs, r.plain = r.parts[:0], r.grants[:0], r.inputs[:0], r.plain[:0]
}

// addPart copies one job's grants with their keys, so that no key touches the kernel's memory.
func (r *Releaser) addPart(grants []kernel.Grant, kept []exchange.Name) error {
	order := grants[0].Order()
	schedules := r.vault.jobs.get(order.ID)
	if schedules == nil {
		return ErrNotAdmitted
	}
	schedule := schedules.borrow()
	defer schedules.giveBack(schedule)

	first := len(r.grants)
	for i := range grants {
		grant := exchange.Grant{Task: grants[i].Held().Task}
		grant.Kept = grants[i].From() == kernel.Again && slices.Contains(kept, exchange.Name{Job: order.ID, Task: grant.Task})
		switch {
		case grant.Kept:
		case grant.Task.IsCombine():
			firstInput := len(r.inputs)
			for _, input := range grants[i].Inputs() {
				input.Key = schedule.Result(ident.GroupTask(input.Group))
				r.inputs = append(r.inputs, input)
			}
			grant.Key, grant.Inputs = schedule.Result(grant.Task), r.inputs[firstInput:]
		default:
			grant.Key = schedule.Group(grant.Task.Index())
		}
		r.grants = append(r.grants, grant)
	}
	part := exchange.Part{Job: order.ID, Input: order.Input(), Function: order.Terms.Function, Grants: r.grants[first:]}
	if slices.ContainsFunc(part.Grants, func(g exchange.Grant) bool { return !g.Kept }) {
		part.Params = schedules.params
	}
	r.parts = append(r.parts, part)
	return nil
}

// ByJob yields the stretches of a reply's grants that are of one job.
func ByJob(grants []kernel.Grant) iter.Seq[[]kernel.Grant] {
	return func(yield func([]kernel.Grant) bool) {
		for start, end := 0, 1; start < len(grants); end++ {
			if end < len(grants) && grants[end].Order() == grants[start].Order() {
				continue
			}
			if !yield(grants[start:end]) {
				return
			}
			start = end
		}
	}
}
