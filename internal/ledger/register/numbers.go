package register

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// leastSpare numbers are set aside beyond those asked for, so that few invitations wait for the store. A restore skips them.
const leastSpare = 100

// A reservation is the last owners' numbers that any incarnation has set aside.
type reservation struct {
	Incarnation ident.Hash
	directory.Numbers
}

func (r *Register) reservation() cell[reservation] {
	return cellOf[reservation](r, "owners", "owners' numbers")
}

// Reserve sets aside, for this incarnation alone, numbers for so many more owners in a directory that has used so many.
func (r *Register) Reserve(ctx context.Context, used, more uint32) (directory.Numbers, error) {
	reserved, err := r.reservation().update(ctx, func(last reservation) (reservation, error) {
		next := reservation{r.vault.Incarnation(), last.Numbers}
		if last.Incarnation != next.Incarnation {
			next.After = last.UpTo
		}
		if needed := min(max(used, next.After)+more, uint32(ident.MaxEnrollment)); last != next || needed > last.UpTo {
			next.UpTo = min(needed+max(leastSpare, needed/16), uint32(ident.MaxEnrollment))
		}
		return next, nil
	})
	return reserved.Numbers, err
}

// FirstMachines numbers count as set aside in any store, so that a small fleet never waits for it.
const FirstMachines = 1000

func (r *Register) machines() cell[uint32] { return cellOf[uint32](r, "machines", "machines' numbers") }

// ReserveMachines records that machines' numbers up to one, and some more, may have been given. It returns the last of them.
func (r *Register) ReserveMachines(ctx context.Context, upTo ident.Machine) (ident.Machine, error) {
	reserved, err := r.machines().update(ctx, func(last uint32) (uint32, error) {
		if last < uint32(upTo) {
			last = uint32(min(upTo+max(FirstMachines, upTo/8), ident.MaxMachine))
		}
		return last, nil
	})
	return ident.Machine(reserved), err
}

// ReservedMachines returns the last number that has been set aside.
func (r *Register) ReservedMachines(ctx context.Context) (uint32, error) {
	reserved, _, err := r.machines().load(ctx)
	return max(reserved, FirstMachines), err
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
