package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

// proposals are the callers that await an outcome.
type proposals[T any] struct {
	// waiting have an entry in the log, and are in its order.
	waiting []waiter[T]
	// held arrived during a handover or a change of membership. They are proposed
	// after it, or refused once the refusal can name the new leader.
	held      []heldProposal[T]
	heldBytes int
}

type waiter[T any] struct {
	at   wire.Position
	done func(Applied[T], error)
}

type heldProposal[T any] struct {
	command []byte
	done    func(Applied[T], error)
}

// Propose appends a copy of command to the log. If it returns nil, done will be
// called once, in the machine's lane.
func (r *Replica[T]) Propose(command []byte, done func(Applied[T], error)) error {
	p := &r.proposals
	switch {
	case len(command) == 0 || len(command) > MaxCommand:
		return ErrCommandSize
	case len(p.waiting)+len(p.held) >= maxWaiting || p.heldBytes >= maxHeldBytes:
		return ErrOverloaded
	case r.leader != r.config.Node:
		return r.notLeader()
	}
	err := ErrOutcomeUnknown // if the disk fails within Raft
	r.Do(func() {
		switch {
		case !r.changePending() && r.appendCommand(command, done):
			err = nil
		case r.changePending() || r.handingOver():
			p.held, p.heldBytes = append(p.held, heldProposal[T]{slices.Clone(command), done}), p.heldBytes+len(command)
			err = nil
		default:
			err = ErrOverloaded
		}
	})
	return err
}

// appendCommand needs Raft to have nothing ready, so that the log is up to date.
func (r *Replica[T]) appendCommand(command []byte, done func(Applied[T], error)) bool {
	if r.raft.Propose(command) != nil {
		return false
	}
	at := wire.Position{Term: r.hard.Term, Index: r.log.Last().Index + 1}
	r.proposals.waiting = append(r.proposals.waiting, waiter[T]{at, done})
	return true
}

// proposeHeld appends the first held proposal, if it can, and reports whether it did.
func (r *Replica[T]) proposeHeld() bool {
	p := &r.proposals
	if len(p.held) == 0 || !r.leads() || r.changePending() || r.handingOver() {
		return false
	}
	if !r.appendCommand(p.held[0].command, p.held[0].done) {
		r.refuseHeldWith(ErrOverloaded)
		return false
	}
	p.heldBytes -= len(p.held[0].command)
	p.held[0], p.held = heldProposal[T]{}, p.held[1:]
	return true
}

func (r *Replica[T]) notLeader() error { return &NotLeaderError{Leader: r.member(r.leader)} }

func (r *Replica[T]) tickProposals() {
	if r.election.cutOff || !r.leads() && r.now-r.election.changedAt >= orphanAfter {
		r.abandonProposals()
		r.refuseHeld()
	}
}

func (r *Replica[T]) abandonProposals() {
	r.fail(r.proposals.waiting, ErrOutcomeUnknown)
	r.proposals.waiting = nil
}

func (r *Replica[T]) refuseHeld() {
	if len(r.proposals.held) > 0 {
		r.refuseHeldWith(r.notLeader())
	}
}

func (r *Replica[T]) refuseHeldWith(err error) {
	var waiters []waiter[T]
	for _, held := range r.proposals.held {
		waiters = append(waiters, waiter[T]{done: held.done})
	}
	r.fail(waiters, err)
	r.proposals.held, r.proposals.heldBytes = nil, 0
}

func (r *Replica[T]) fail(waiters []waiter[T], err error) {
	if len(waiters) == 0 {
		return
	}
	r.driver.Run(MachineLane, func() func() {
		for _, w := range waiters {
			w.done(Applied[T]{}, err)
		}
		return nil
	})
}

// handToMachine queues committed entries, with the callers that await them.
// Changes of membership take effect here, so that a slow machine cannot delay them.
func (r *Replica[T]) handToMachine(m *pb.Message) {
	entries := m.GetEntries()
	last := position(entries[len(entries)-1])
	r.handed = last
	count := 0
	for count < len(r.proposals.waiting) && r.proposals.waiting[count].at.Index <= last.Index {
		count++
	}
	waiters := slices.Clone(r.proposals.waiting[:count])
	clear(r.proposals.waiting[:count])
	r.proposals.waiting = r.proposals.waiting[count:]
	boot := r.boot
	r.driver.Run(MachineLane, func() func() {
		r.applier.apply(entries, waiters)
		return func() {
			r.applied = last.Index
			if boot != r.boot {
				return
			}
			for _, response := range m.GetResponses() {
				r.step(response)
			}
		}
	})
	for _, e := range entries {
		if e.GetType() != pb.EntryNormal {
			r.applyChange(e)
		}
	}
}
