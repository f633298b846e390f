package replicasim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// instance is one boot of one replica, and its core.Driver.
type instance[T any] struct {
	group   *Group[T]
	node    *node
	replica *core.Replica[T]
	machine *checked[T]
	leader  replica.NodeID
	doubt   replica.Doubt
	lanes   [core.Lanes][]core.Job
	// transfers counts the snapshots that are being sent.
	transfers int
}

func (in *instance[T]) Send(to replica.Member, m *wire.Message) {
	s, encoded := in.group.sim, m.Append(nil)
	_, _ = s.trace.Write(binary.LittleEndian.AppendUint64(encoded, uint64(s.now))) // never fails
	in.group.sent = max(in.group.sent, m.Raft.GetIndex()+uint64(len(m.Raft.GetEntries())))
	deliver := func() {
		if m := in.decode(encoded, to); m != nil {
			in.group.replicas[to.Node].replica.Receive(m)
		}
	}
	if s.options.Bug == OldDiskVotes && m.Report != nil && m.Report.Ask && !m.Fit {
		in.echo(to, m)
	}
	if loses := s.Conditions.LosesBulk; loses != nil && m.Bulk() && loses(in.node.id, to.Node) {
		return
	}
	if to.Node == s.Conditions.Belated {
		if m.Report != nil {
			s.After(5*time.Second, func() { s.transmit(in.node.id, to.Node, deliver) })
		}
		return
	}
	for _, e := range m.Raft.GetEntries() {
		s.bulkBytes += len(e.GetData())
	}
	if delay := s.Conditions.BulkLatency; delay > 0 && m.Bulk() {
		s.After(delay, func() { s.transmit(in.node.id, to.Node, deliver) })
		return
	}
	s.transmit(in.node.id, to.Node, deliver)
	if s.chance(s.Conditions.Duplicates) {
		s.transmit(in.node.id, to.Node, deliver)
	}
}

// echo answers a probe with the prober's own state, as though from a peer.
func (in *instance[T]) echo(peer replica.Member, probe *wire.Message) {
	forged, report := *probe, *probe.Report
	report.Ask, report.Lost, report.Answers = false, false, report.Round
	forged.From, forged.FromBoot, forged.ToBoot, forged.Report = peer.Node, probe.ToBoot, probe.FromBoot, &report
	in.group.sim.OnNode(in.node.id, 0, func() { in.replica.Receive(&forged) })
}

func (in *instance[T]) decode(encoded []byte, to replica.Member) *wire.Message {
	m, err := wire.DecodeMessage(encoded, in.node.id, to.Node)
	if err != nil {
		in.group.sim.Failf("node %d sent a message that does not decode: %v", in.node.id, err)
		return nil
	}
	return m
}

func (in *instance[T]) SendSnapshot(to replica.Member, m *wire.Message, file *store.SnapshotFile) {
	s := in.group.sim
	var stream bytes.Buffer
	_, err := file.Stream(&stream, nil)
	in.transfers++
	took := s.Conditions.SnapshotLatency + s.upTo(s.Conditions.Snapshot)
	s.OnNode(in.node.id, took, func() {
		deliver := func() {
			if m := in.decode(m.Append(nil), to); m != nil {
				in.group.replicas[to.Node].receiveSnapshot(m, &stream)
			}
		}
		if err == nil && !s.transmit(in.node.id, to.Node, deliver) {
			err = errors.New("the connection was lost")
		}
		s.OnNode(in.node.id, 2*s.Conditions.Latency+s.Conditions.Jitter, func() {
			in.transfers--
			in.replica.SnapshotSent(to.Node, err)
		})
	})
}

func (in *instance[T]) receiveSnapshot(m *wire.Message, stream *bytes.Buffer) {
	if !in.replica.Accepts(m) {
		return
	}
	snapshot, err := store.ReadSnapshot(stream)
	var saved store.Snapshot
	if err == nil {
		saved, err = snapshot.Save(in.node.disk.folder(in.group.id), "received")
	}
	if err != nil {
		in.replica.Fail(err)
		return
	}
	in.group.sim.OnNode(in.node.id, in.group.sim.upTo(in.group.sim.Conditions.Fsync), func() { in.replica.ReceiveSnapshot(m, saved) })
}

func (in *instance[T]) Run(lane core.Lane, job core.Job) {
	in.lanes[lane] = append(in.lanes[lane], job)
	if len(in.lanes[lane]) == 1 {
		in.runNext(lane)
	}
}

// runNext lets time pass both before a job and before its result is acted on, so
// that a crash can fall on either side.
func (in *instance[T]) runNext(lane core.Lane) {
	s, c := in.group.sim, in.group.sim.Conditions
	half := [core.Lanes]time.Duration{
		core.LogLane: c.Fsync, core.MachineLane: c.Apply, core.SnapshotLane: c.Snapshot, core.MarkLane: c.Store, core.WitnessLane: c.Store,
		core.SpillLane: c.Store, core.ChainLane: c.Store,
	}[lane] / 2
	s.OnNode(in.node.id, s.upTo(half), func() {
		then := in.lanes[lane][0]()
		s.OnNode(in.node.id, s.upTo(half), func() {
			if then != nil {
				in.replica.Do(then)
			}
			in.lanes[lane] = in.lanes[lane][1:]
			if len(in.lanes[lane]) > 0 {
				in.runNext(lane)
			}
		})
	})
}

func (in *instance[T]) LeaderChanged(leader replica.Member) { in.leader = leader.Node }

func (in *instance[T]) DoubtChanged(doubt replica.Doubt) {
	in.doubt = doubt
	in.group.doubts |= doubt.Why
}

func (in *instance[T]) Failed(err error) {
	in.group.sim.OnNode(in.node.id, 0, func() { in.group.sim.stopOnError(in.node, err) })
}

// ChainWhole has nobody to wake, since the simulation reads the status.
func (in *instance[T]) ChainWhole() {}
