package replicasim

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
)

type node struct {
	id   replica.NodeID
	disk *disk
	// process is nil while the node is down.
	process *process
	// harmed is set from a loss of data until the node has recovered.
	harmed bool
	// These are set while the node cannot reach the blob store, or the witness.
	storeless, witnessless bool
}

// process is one boot of a node.
type process struct {
	paused       bool
	ticks        int64
	backlog      []func()
	snapshotTurn *atomic.Bool
}

func (s *Sim) node(id replica.NodeID) *node { return s.nodes[id-1] }

// Up reports whether a node is running and not paused.
func (s *Sim) Up(id replica.NodeID) bool {
	p := s.node(id).process
	return p != nil && !p.paused
}

// OnNode schedules f within a node's present boot: it waits out a pause, and is
// dropped if the node stops first.
func (s *Sim) OnNode(id replica.NodeID, delay time.Duration, f func()) {
	n := s.node(id)
	p := n.process
	s.After(delay, func() {
		if p == n.process {
			n.run(f)
		}
	})
}

func (n *node) run(f func()) {
	switch {
	case n.process == nil:
	case n.process.paused:
		n.process.backlog = append(n.process.backlog, f)
	default:
		f()
	}
}

// Start boots a node that is down, with new machines.
func (s *Sim) Start(id replica.NodeID) {
	n := s.node(id)
	if n.process != nil {
		return
	}
	s.note("start", "node", id)
	s.startProcess(n, &process{snapshotTurn: new(atomic.Bool)})
	for _, g := range s.groups {
		g.open(n)
	}
}

func (s *Sim) startProcess(n *node, p *process) {
	id := n.id
	n.process = p
	var tick func()
	tick = func() {
		s.OnNode(id, core.TickInterval, tick)
		n.process.ticks++
		for _, g := range s.groups {
			g.tick(id)
		}
	}
	s.OnNode(id, s.upTo(core.TickInterval), tick)
}

// Kill ends a node's process. Its unsynced writes survive and its connections close.
func (s *Sim) Kill(id replica.NodeID) {
	if s.node(id).process == nil {
		return
	}
	s.note("kill", "node", id)
	s.halt(id)
	for _, peer := range s.nodes {
		s.transmit(id, peer.id, func() {
			for _, g := range s.groups {
				g.peerClosed(peer.id, id)
			}
		})
	}
}

// LosePower stops a node in silence, and loses part of its unsynced writes.
func (s *Sim) LosePower(id replica.NodeID) {
	s.note("lose power", "node", id)
	s.halt(id)
	for _, g := range s.groups {
		s.node(id).disk.folder(g.groupID()).losePower()
	}
}

func (s *Sim) halt(id replica.NodeID) {
	n := s.node(id)
	n.process = nil
	n.disk.fuse, n.disk.blown, n.disk.faulty = 0, false, false
	for _, g := range s.groups {
		g.close(id)
	}
}

// stopOnError does what an operator would about a replica that cannot go on.
func (s *Sim) stopOnError(n *node, err error) {
	s.note("replica failed", "node", n.id, "error", err)
	switch {
	case n.disk.blown:
		s.LosePower(n.id)
	case n.disk.faulty || n.harmed:
		s.Kill(n.id)
	default:
		s.Failf("node %d stopped although its disk is sound: %v", n.id, err)
	}
}

// Pause freezes a node until Resume.
func (s *Sim) Pause(id replica.NodeID) {
	if p := s.node(id).process; p != nil {
		s.note("pause", "node", id)
		p.paused = true
	}
}

// Resume wakes a paused node.
func (s *Sim) Resume(id replica.NodeID) {
	if p := s.node(id).process; p != nil && p.paused {
		s.note("resume", "node", id)
		for _, f := range p.backlog {
			s.OnNode(id, 0, f)
		}
		p.paused, p.backlog = false, nil
	}
}

// FailDisk makes one of a node's next few writes or fsyncs fail, so that it stops.
// With cutPower, that is instead the instant at which it loses power.
func (s *Sim) FailDisk(id replica.NodeID, cutPower bool) {
	if d := s.node(id).disk; !d.faulty {
		s.note("disk will fail", "node", id, "power", cutPower)
		d.fuse, d.cutsPower = 1+s.Rand.IntN(12), cutPower
	}
}

// Wipe kills a node and empties its disk.
func (s *Sim) Wipe(id replica.NodeID) {
	s.Kill(id)
	s.note("wipe", "node", id)
	s.node(id).disk, s.node(id).harmed = newDisk(s), true
}

// FlipBit kills a node and flips a bit in one file of each of its groups.
func (s *Sim) FlipBit(id replica.NodeID) {
	s.Kill(id)
	n := s.node(id)
	n.harmed = true
	for _, g := range s.groups {
		f := n.disk.folder(g.groupID())
		if names, _ := f.List(); len(names) > 0 {
			name := names[s.Rand.IntN(len(names))]
			if data := f.files[name].data; len(data) > 0 {
				s.note("flip a bit", "node", id, "file", name)
				data[s.Rand.IntN(len(data))] ^= 1 << s.Rand.IntN(8)
				f.put(name, data)
			}
		}
	}
}

// Backup is a copy of a node's disk.
type Backup struct {
	node replica.NodeID
	disk *disk
}

// Backup copies a node's files, each at a random moment within the next span.
func (s *Sim) Backup(id replica.NodeID, span time.Duration) Backup {
	b := Backup{node: id, disk: newDisk(s)}
	for _, g := range s.groups {
		source := s.node(id).disk.folder(g.groupID())
		for _, name := range slices.Sorted(maps.Keys(source.files)) {
			s.After(s.upTo(span), func() {
				if f := source.files[name]; f != nil {
					b.disk.folder(g.groupID()).put(name, f.data)
				}
			})
		}
	}
	return b
}

// Rollback kills the backup's node and replaces its disk with the backup.
func (s *Sim) Rollback(b Backup) {
	s.Wipe(b.node)
	s.note("roll back", "node", b.node)
	for _, g := range s.groups {
		for name, f := range b.disk.folder(g.groupID()).files {
			s.node(b.node).disk.folder(g.groupID()).put(name, f.data)
		}
	}
}

// Cut loses all messages from one node to another, until Heal.
func (s *Sim) Cut(from, to replica.NodeID) { s.cut[[2]replica.NodeID{from, to}] = true }

// Isolate cuts the given nodes off from the rest, both ways.
func (s *Sim) Isolate(side ...replica.NodeID) {
	s.note("isolate", "nodes", side)
	for _, a := range side {
		for _, b := range s.nodes {
			if !slices.Contains(side, b.id) {
				s.Cut(a, b.id)
				s.Cut(b.id, a)
			}
		}
	}
}

// Heal ends every cut.
func (s *Sim) Heal() {
	s.note("heal")
	clear(s.cut)
	for _, n := range s.nodes {
		n.storeless, n.witnessless = false, false
	}
}

// transmit runs deliver on whichever boot of a node is there when a message arrives.
func (s *Sim) transmit(from, to replica.NodeID, deliver func()) (sent bool) {
	c := s.Conditions
	if s.cut[[2]replica.NodeID{from, to}] || s.chance(c.Loss) {
		return false
	}
	delay := c.Latency + s.upTo(c.Jitter)
	if s.chance(c.Stragglers) {
		delay += s.upTo(5 * time.Second)
	}
	s.After(delay, func() { s.node(to).run(deliver) })
	return true
}
