package core

import (
	"errors"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

// A disk learns that an entry is committed only with the next write, so a confirmed entry may look uncommitted on every disk.
// Only a leader can settle that. Where there can be none, all that was confirmed is the state and every entry after it.

var errLogChanged = errors.New("the replica's log changed while it was read")

// Capture passes on the machine's state, and the entry that it ends with. The state is nil if the machine is broken.
func (r *Replica[T]) Capture(done func(state func(io.Writer) error, at wire.Point)) {
	at := r.pointAt(r.handed.Index)
	r.driver.Run(MachineLane, func() func() {
		var state func(io.Writer) error
		if !r.applier.broken {
			state = r.applier.machine.Snapshot()
		}
		done(state, at)
		return nil
	})
}

// CommandsAfter returns the commands of some of the entries that follow a point, committed or not, and the last of those entries.
// At the log's end that is the point itself.
func (r *Replica[T]) CommandsAfter(at wire.Point) (commands [][]byte, through wire.Point, _ error) {
	if !r.log.Has(at.Position) || r.log.Digest(at.Index).Differs(at.Digest) {
		return nil, at, errLogChanged
	}
	entries, err := r.log.Entries(at.Index+1, r.log.Last().Index+1, maxMessageBytes)
	for _, e := range entries {
		if isCommand(e) {
			commands = append(commands, e.GetData())
		}
	}
	return commands, r.pointAt(at.Index + uint64(len(entries))), err
}

func isCommand(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 }
