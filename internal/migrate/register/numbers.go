package register

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
	"capline/internal/proto/ident"
)

// A reservation is the last owners' numbers that any incarnation set aside.
type reservation struct {
	Incarnation ident.Hash
	directory.Numbers
}

// firstMachines numbers counted as set aside in any store.
const firstMachines = 1000

// Reserved returns the highest numbers that were set aside for owners and for machines.
func (r *Register) Reserved(ctx context.Context) (owners, machines uint32, _ error) {
	last, _, err := life.CellOf[reservation](r.store, r.vault, "owners", "owners' numbers").Load(ctx)
	if err == nil {
		machines, _, err = life.CellOf[uint32](r.store, r.vault, "machines", "machines' numbers").Load(ctx)
	}
	return last.UpTo, max(machines, firstMachines), err
}

// A census is the owners and jobs in the pieces of one incarnation of an earlier release. That release gave a number again
// after a restore if these pieces lacked it, so a job's record means nothing by any higher number than they have owners.
type census struct {
	owners map[ident.Hash]bool
	jobs   []ident.Job
	// void is set if another life may have given the same numbers.
	void bool
}

func (c *census) add(facts []directory.Fact) {
	if c.owners == nil {
		c.owners = map[ident.Hash]bool{}
	}
	for _, fact := range facts {
		if a := fact.Account; a != nil && a.Role == directory.Owner {
			c.owners[a.First] = true
		} else if fact.Job != nil {
			c.jobs = append(c.jobs, fact.Job.Order.ID)
		}
	}
}

func (c *census) facts() (facts []directory.Fact) {
	for _, id := range c.jobs {
		fact := new(directory.JobFact)
		if fact.Order.ID, fact.Owners = id, 1; !c.void {
			fact.Owners = uint32(max(1, len(c.owners)))
		}
		facts = append(facts, directory.Fact{Job: fact})
	}
	return facts
}
