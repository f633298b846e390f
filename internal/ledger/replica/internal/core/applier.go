package core

import (
	"bufio"
	"errors"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
)

// applier owns the machine. It is used only in the machine's lane, and is the
// only source of a valid Applied.
type applier[T any] struct {
	machine Machine[T]
	// broken is set if a restore failed, which leaves the state undefined.
	broken bool
}

// apply applies committed entries. waiters are in order, and within their range.
func (a *applier[T]) apply(entries []*pb.Entry, waiters []waiter[T]) {
	for _, e := range entries {
		var done func(Applied[T], error)
		if len(waiters) > 0 && waiters[0].at.Index == e.GetIndex() {
			switch w := waiters[0]; {
			case a.broken:
				w.done(Applied[T]{}, ErrOutcomeUnknown)
			case w.at.Term != e.GetTerm(): // another leader's entry took its place
				w.done(Applied[T]{}, &NotLeaderError{})
			default:
				done = w.done
			}
			waiters = waiters[1:]
		}
		if a.broken || !isCommand(e) {
			continue
		}
		outcome := a.machine.Apply(e.GetData(), done != nil)
		if done != nil {
			done(Applied[T]{outcome: outcome, index: e.GetIndex()}, nil)
		}
	}
}

func (a *applier[T]) restoreFrom(fs store.FS, s store.Snapshot) error {
	if s.Index == 0 {
		return nil
	}
	file, err := store.OpenSnapshot(fs, s.Index)
	if err != nil {
		return err
	}
	return a.restore(file, s.Index)
}

func (a *applier[T]) restore(file *store.SnapshotFile, index uint64) error {
	_, err := file.Stream(io.Discard, func(state io.Reader) error { return a.restoreState(state, index) })
	a.broken = a.broken || err != nil
	return errors.Join(err, file.Close())
}

func (a *applier[T]) restoreState(state io.Reader, index uint64) error {
	buffered := bufio.NewReader(state)
	if _, err := buffered.Peek(1); errors.Is(err, io.EOF) && index == store.FirstIndex {
		return nil // the group began with a new machine, and this one is still new
	}
	return a.machine.Restore(buffered)
}
