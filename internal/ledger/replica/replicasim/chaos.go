package replicasim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"capline/internal/ledger/replica"
)

// settleLimit is how long a healed cluster may take to agree.
const settleLimit = 60 * time.Second

// Chaos runs for d while random faults overlap: kills, power cuts (of the whole
// cluster too), pauses, partitions, bad networks, slow and failing disks, and
// wiped, rolled back and damaged ones; machines resumed from old images; and a blob
// store that is slow, failing or cut off. If some nodes are not members of a group,
// its membership changes as well.
//
// It keeps to what replication assumes: those that have lost data, and are not yet
// cleared, are always a minority of every group.
func (s *Sim) Chaos(d time.Duration) { s.chaos(d, 700*time.Millisecond) }

// chaos draws the mean time between faults, up to about slowest.
func (s *Sim) chaos(d, slowest time.Duration) {
	c := chaos{Sim: s}
	// Each run has its own pace and its own mixture, which reaches more states than
	// one mixture would.
	faults := slices.DeleteFunc(c.faults(), func(func(replica.NodeID)) bool { return s.chance(0.3) })
	pace := 50*time.Millisecond + s.upTo(slowest)
	stopFaults := s.Every(pace, func() {
		if len(faults) > 0 {
			faults[s.Rand.IntN(len(faults))](c.anyNode())
		}
	})
	stopRepairs := s.Every(min(pace, 750*time.Millisecond)/2, func() { s.Start(c.anyNode()) })
	stopChanges := s.Every(300*time.Millisecond, func() {
		for _, g := range s.groups {
			g.reshuffle()
		}
	})
	s.Run(d)
	stopFaults()
	stopRepairs()
	stopChanges()
}

type chaos struct {
	*Sim
	backups []Backup
	images  []Image
}

func (c *chaos) anyNode() replica.NodeID { return c.nodes[c.Rand.IntN(len(c.nodes))].id }

func (c *chaos) shortly(f func()) { c.After(c.upTo(c.upTo(4*time.Second)), f) }

func (c *chaos) faults() []func(replica.NodeID) {
	harm := func(do func(replica.NodeID)) func(replica.NodeID) {
		return func(id replica.NodeID) {
			if c.mayHarm(id) {
				do(id)
			}
		}
	}
	return []func(replica.NodeID){
		c.Kill, c.LosePower, c.blackOut, c.partition, c.partition, c.cutOneWay, c.degrade, c.backUp,
		harm(c.Wipe), harm(c.FlipBit), harm(c.rollBack), harm(c.rollBack), harm(c.resume), c.takeImage,
		func(id replica.NodeID) {
			if c.setting.HasStore && c.chance(0.5) {
				c.CutFromWitness(id)
			} else {
				c.CutFromStore(id)
			}
			c.shortly(c.Heal)
		},
		func(id replica.NodeID) { c.FailDisk(id, c.chance(0.5)) },
		func(id replica.NodeID) {
			c.Pause(id)
			c.shortly(func() { c.Resume(id) })
		},
	}
}

func (c *chaos) blackOut(replica.NodeID) {
	for _, n := range c.nodes {
		c.LosePower(n.id)
		c.After(c.upTo(300*time.Millisecond), func() { c.Start(n.id) })
	}
}

func (c *chaos) partition(id replica.NodeID) {
	c.Isolate(id, c.anyNode())
	c.shortly(c.Heal)
}

func (c *chaos) cutOneWay(id replica.NodeID) {
	c.Cut(id, c.anyNode())
	c.shortly(c.Heal)
}

func (c *chaos) degrade(replica.NodeID) {
	slow := func(limit time.Duration) time.Duration { return c.upTo(c.upTo(limit)) }
	c.Conditions = Conditions{
		Latency: slow(40 * time.Millisecond), Jitter: slow(80 * time.Millisecond),
		Loss: c.Rand.Float64() / 8, Duplicates: c.Rand.Float64() / 8, Stragglers: c.Rand.Float64() / 16,
		Fsync: slow(200 * time.Millisecond), Apply: slow(200 * time.Millisecond), Snapshot: slow(2 * time.Second),
		Store: slow(200 * time.Millisecond), StoreFailures: c.Rand.Float64() / 8,
	}
	c.note("degrade", "conditions", c.Conditions)
	c.shortly(func() { c.Conditions = Calm })
}

func (c *chaos) backUp(id replica.NodeID) {
	c.backups = append(c.backups, c.Backup(id, c.upTo(200*time.Millisecond)))
}

// rollBack restores one of a node's backups, and makes another for later.
func (c *chaos) rollBack(id replica.NodeID) {
	own := slices.DeleteFunc(slices.Clone(c.backups), func(b Backup) bool { return b.node != id })
	if len(own) > 0 && c.chance(0.7) {
		c.Rollback(own[c.Rand.IntN(len(own))])
	} else {
		c.backUp(id)
	}
}

func (c *chaos) takeImage(id replica.NodeID) {
	c.TakeImage(id, func(image Image) { c.images = append(c.images, image) })
}

// resume puts a node back to an image: an old one, or one of a moment ago, whose term is likely to be the present one.
func (c *chaos) resume(id replica.NodeID) {
	own := slices.DeleteFunc(slices.Clone(c.images), func(i Image) bool { return i.node != id })
	if len(own) > 0 && c.chance(0.3) {
		c.ResumeImage(own[c.Rand.IntN(len(own))])
		return
	}
	c.TakeImage(id, func(image Image) {
		c.After(c.upTo(c.upTo(300*time.Millisecond)), func() {
			if c.mayHarm(id) {
				c.ResumeImage(image)
			}
		})
	})
}

// mayHarm reports whether a node can lose data and leave the harmed a minority.
func (c *chaos) mayHarm(id replica.NodeID) bool {
	allowed := (len(c.nodes) - 1) / 2
	for _, g := range c.groups {
		allowed = min(allowed, (g.size()-1)/2)
	}
	return c.harmed(id) <= allowed
}

// harmed counts the nodes that have lost data and not yet recovered, and one more unless that is zero.
func (s *Sim) harmed(also replica.NodeID) (count int) {
	for _, n := range s.nodes {
		n.harmed = n.harmed && slices.ContainsFunc(s.groups, func(g simulated) bool { return !g.recovered(n.id) })
		if n.harmed || n.id == also {
			count++
		}
	}
	return count
}

func (g *Group[T]) size() int { return g.voters }

// recovered reports whether a node is cleared, or has no part in the group.
func (g *Group[T]) recovered(id replica.NodeID) bool {
	status := g.Status(id)
	return status.Cleared && status.CommitIndex >= g.forgotten[id] || !g.everMember[id]
}

// reshuffle takes a step towards a random change. The number of voters stays at
// its first value or one above.
func (g *Group[T]) reshuffle() {
	s, leader := g.sim, g.Leader()
	if leader == 0 {
		return
	}
	members := g.Status(leader).Members
	voters := slices.DeleteFunc(slices.Clone(members), func(m replica.MemberStatus) bool { return m.Learner })
	anyNode := s.nodes[s.Rand.IntN(len(s.nodes))].id
	switch {
	case s.chance(0.1):
		g.TransferLeadership(anyNode)
	case g.voters == len(s.nodes):
	case len(voters) > g.voters:
		g.RemoveMember(anyNode)
	case len(members) > len(voters):
		g.AddMember(members[len(voters)].Node)
	default:
		g.AddMember(anyNode)
	}
}

// Settle ends every fault and runs until each group has a leader and all its
// members are cleared and have applied every command. Stop the workload first. It
// returns the run's first broken promise, which may be that this never happened.
func (s *Sim) Settle() error {
	var problem string
	for start := s.now; s.err == nil && s.now < start+settleLimit; {
		s.Conditions = Calm
		s.Heal()
		for _, n := range s.nodes {
			n.disk.fuse = 0
			s.Resume(n.id)
			s.Start(n.id)
		}
		s.Run(200 * time.Millisecond)
		problem = ""
		for _, g := range s.groups {
			problem += g.disagreement()
		}
		if problem == "" {
			return s.err
		}
	}
	s.Failf("no progress after healing: %s\n%s", problem, s.Describe())
	return s.err
}

// Describe lists the status of every replica.
func (s *Sim) Describe() string {
	var lines []string
	for _, g := range s.groups {
		for _, n := range s.nodes {
			status := g.Status(n.id)
			lines = append(lines, fmt.Sprintf("group %d node %d: %s in term %d, snapshot %d, applied %d, commit %d, last %d; %s",
				status.Group, n.id, status.Role, status.Term, status.SnapshotIndex, status.AppliedIndex, status.CommitIndex, status.LastIndex, status.Waiting))
		}
	}
	return strings.Join(lines, "\n")
}
