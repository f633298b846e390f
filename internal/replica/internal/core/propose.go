package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/replica/internal/wire"
)

// proposals are the callers that await an outcome.
type proposals[T any] struct {
	// waiting have an entry in the log, and are in its order.
	waiting []waiter[T]
	// held arrived during a handover. Their refusal waits until it can name the
	// new leader.
	held []waiter[T]

	preferred wire.NodeID
	// nextYield is the earliest time to try a handover to the preferred leader.
	nextYield ticks
}

type waiter[T any] struct {
	at   wire.Position
	done func(Applied[T], error)
}

// Propose appends a copy of command to the log. If it returns nil, done will be
// called once, in the machine's lane.
func (r *Replica[T]) Propose(command []byte, done func(Applied[T], error)) error {
	p := &r.proposals
	switch {
	case len(command) == 0 || len(command) > MaxCommand:
		return ErrCommandSize
	case len(p.waiting)+len(p.held) >= maxWaiting:
		return ErrOverloaded
	case r.leader != r.config.Node:
		return r.notLeader()
	}
	err := ErrOutcomeUnknown // if the disk fails within Raft
	r.Do(func() {
		w := waiter[T]{at: wire.Position{Term: r.hard.Term, Index: r.log.Last().Index + 1}, done: done}
		switch {
		case r.raft.Propose(command) == nil:
			p.waiting, err = append(p.waiting, w), nil
		case r.handingOver():
			p.held, err = append(p.held, w), nil
		default:
			err = ErrOverloaded
		}
	})
	return err
}

func (r *Replica[T]) notLeader() error { return &NotLeaderError{Leader: r.member(r.leader)} }

func (r *Replica[T]) tickProposals() {
	orphaned := !r.leads() && r.now-r.election.changedAt >= orphanAfter
	if orphaned || r.election.cutOff {
		r.abandonProposals()
	}
	if len(r.proposals.held) > 0 && (orphaned || r.leads() && !r.handingOver()) {
		r.refuseHeld()
	}
}

func (r *Replica[T]) abandonProposals() { r.fail(&r.proposals.waiting, ErrOutcomeUnknown) }

func (r *Replica[T]) refuseHeld() { r.fail(&r.proposals.held, r.notLeader()) }

func (r *Replica[T]) fail(list *[]waiter[T], err error) {
	waiters := *list
	if len(waiters) == 0 {
		return
	}
	*list = nil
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
	r.driver.Run(MachineLane, func() func() {
		r.applier.apply(entries, waiters)
		return func() {
			r.applied = last.Index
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
