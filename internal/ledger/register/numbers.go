package register

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// leastSpare numbers are set aside beyond those asked for, so that few invitations wait for the store. A restore skips them.
const leastSpare = 100

// A reservation is the last owners' numbers that any incarnation has set aside. It is in a cell of its own, apart from
// the pieces, so it holds when they are lost, and between incarnations that run side by side.
type reservation struct {
	Incarnation ident.Hash
	directory.Numbers
}

func (r *Register) sign(value reservation) []byte {
	key, cell := r.vault.Derive("owners' numbers"), must.Get(binary.Append(nil, binary.BigEndian, value))
	mac := hmac.New(sha256.New, key[:])
	mac.Write(cell)
	return mac.Sum(cell)
}

func (r *Register) verify(cell []byte, into *reservation) bool {
	_, err := binary.Decode(cell, binary.BigEndian, into)
	return err == nil && hmac.Equal(cell, r.sign(*into))
}

// Reserve sets aside, for this incarnation alone, numbers for so many more owners in a directory that has used so many.
func (r *Register) Reserve(ctx context.Context, used, more uint32) (directory.Numbers, error) {
	key := "clusters/" + ident.Hash(r.vault.Root()).String() + "/owners"
	for {
		var last reservation
		cell, version, err := r.store.Load(ctx, key)
		if err == nil && !r.verify(cell, &last) {
			return directory.Numbers{}, fmt.Errorf("%s is damaged: put it back in the blob store from a copy, or remove it", key)
		} else if err != nil && !errors.Is(err, blob.ErrNotFound) {
			return directory.Numbers{}, err
		}
		next := reservation{r.vault.Incarnation(), last.Numbers}
		if last.Incarnation != next.Incarnation {
			next.After = last.UpTo
		}
		needed := min(max(used, next.After)+more, uint32(ident.MaxEnrollment))
		if last == next && needed <= last.UpTo {
			return last.Numbers, nil
		}
		next.UpTo = min(needed+max(leastSpare, needed/16), uint32(ident.MaxEnrollment))
		if _, err = r.store.Swap(ctx, key, version, r.sign(next)); !errors.Is(err, blob.ErrChanged) {
			return next.Numbers, err
		}
	}
}

// A census is the owners and jobs in the pieces of one incarnation of an earlier release. That release gave a number again
// after a restore if these pieces lacked it, so a job's record means nothing by any higher number than they have owners.
type census struct {
	owners map[ident.Hash]bool
	jobs   []ident.Job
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
		fact.Order.ID, fact.Owners = id, uint32(max(1, len(c.owners)))
		facts = append(facts, directory.Fact{Job: fact})
	}
	return facts
}
