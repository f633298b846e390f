package layout

import (
	"cmp"
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// maxGroups is one more than the highest shard number that the wire carries.
const maxGroups = 1024

func (l Layout) next() Layout {
	l.Version++
	l.Nodes, l.Groups = slices.Clone(l.Nodes), slices.Clone(l.Groups)
	for i := range l.Groups {
		l.Groups[i].Members = slices.Clone(l.Groups[i].Members)
	}
	return l
}

// Add returns the layout with one more node, which gets new shards to lead and its share of the replicas.
func (l Layout) Add(place string) (Layout, error) {
	l = l.next()
	added, err := l.bringIn(place, "")
	if err = cmp.Or(err, l.checkZones()); err != nil {
		return Layout{}, err
	}
	for l.ShardCount() < ShardsPerNode*len(l.staying()) && len(l.Groups) < maxGroups {
		l.Groups = append(l.Groups, Group{ID: ident.Shard(len(l.Groups)), Members: []NodeID{added}, Creating: true})
		l.fill(&l.Groups[len(l.Groups)-1])
	}
	for l.takeOverOne(added) {
	}
	l.spreadLeaders()
	return l, nil
}

// Remove returns the layout in which a node is leaving, and the others hold its replicas.
func (l Layout) Remove(id NodeID) (Layout, error) {
	l = l.next()
	if err := l.retire(id); err != nil {
		return Layout{}, err
	}
	if left := len(l.staying()); left < l.Replicas {
		return Layout{}, fmt.Errorf("that would leave %d ledgers for %d replicas: replace ledger %d, or add another first", left, l.Replicas, id)
	}
	if err := l.checkZones(); err != nil {
		return Layout{}, err
	}
	for i := range l.Groups {
		if group := &l.Groups[i]; !group.Abandoned() {
			group.Members = without(group.Members, id)
			l.fill(group)
		}
	}
	l.spreadLeaders()
	return l, nil
}

// Replace returns the layout in which a node is leaving, and a new one has its replicas. That one is in the same zone
// unless the place names another, and then has those that its zone may hold.
func (l Layout) Replace(id NodeID, place string) (Layout, error) {
	l = l.next()
	if err := l.retire(id); err != nil {
		return Layout{}, err
	}
	old, _ := l.Node(id)
	if _, addr, _ := ParsePlace(place); addr == old.Addr {
		return Layout{}, sameAddress(old)
	}
	successor, err := l.bringIn(place, old.Zone)
	if err != nil {
		return Layout{}, err
	}
	for _, group := range l.Groups {
		if i := slices.Index(group.Members, id); i >= 0 {
			group.Members[i] = successor
		}
	}
	return l, l.separate()
}

func sameAddress(node Node) error {
	return fmt.Errorf("ledger %d already has the address %s, where a new machine needs no command: start it with that ledger's config and an empty data folder", node.ID, node.Addr)
}

// Advance returns the next layout if health shows that a change has finished:
// a new shard runs on all its members, or no group has a leaving node any more.
func (h Health) Advance() (Layout, bool) {
	l := h.Layout.next()
	changed, settled := false, true
	for i, group := range l.Groups {
		settled = settled && (group.Abandoned() || h.Settled(group))
		missing := slices.ContainsFunc(group.Members, func(id NodeID) bool {
			replica, _ := h.Replica(id, group.ID)
			return !replica.Cleared
		})
		if group.Creating && h.Settled(group) && !missing {
			l.Groups[i].Creating, changed = false, true
		}
	}
	if staying := l.staying(); settled && len(staying) < len(l.Nodes) {
		l.Nodes, changed = staying, true
	}
	return l, changed
}

// Changing reports whether a shard is being made or a node is leaving.
func (l Layout) Changing() bool {
	return len(l.staying()) < len(l.Nodes) || l.ShardCount() > len(l.ReadyShards())
}

// bringIn adds a node, or takes back the one that is leaving that address. So a change that cannot finish can be undone.
func (l *Layout) bringIn(place, defaultZone string) (NodeID, error) {
	zone, addr, err := ParsePlace(place)
	if err != nil {
		return 0, err
	}
	if i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.Addr == addr && n.Leaving }); i >= 0 {
		l.Nodes[i].Leaving, l.Nodes[i].Zone = false, cmp.Or(zone, l.Nodes[i].Zone, defaultZone)
		return l.Nodes[i].ID, l.checkSize()
	}
	err = l.appendNode(cmp.Or(zone, defaultZone), addr)
	return l.LastNode, cmp.Or(err, l.checkSize())
}

func (l *Layout) retire(id NodeID) error {
	i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.ID == id })
	if i < 0 || l.Nodes[i].Leaving {
		return fmt.Errorf("there is no ledger %d, or it is leaving already: see `capline cluster status`", id)
	}
	l.Nodes[i].Leaving = true
	l.abandonShardsOf(id)
	return nil
}

// abandonShardsOf gives up those that a node was still to make. A shard's first members must all create it alike,
// so neither they nor their addresses can change halfway.
func (l Layout) abandonShardsOf(id NodeID) {
	for i, group := range l.Groups {
		if group.Creating && slices.Contains(group.Members, id) {
			l.Groups[i].Members = nil
		}
	}
}

func (l Layout) staying() []Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return n.Leaving })
}

func (l Layout) count(match func(Group) bool) (n int) {
	for _, group := range l.Groups {
		if !group.Abandoned() && match(group) {
			n++
		}
	}
	return n
}

// ShardCount leaves out the directory.
func (l Layout) ShardCount() int { return l.count(func(g Group) bool { return g.ID != Directory }) }

func (l Layout) held(id NodeID) int {
	return l.count(func(g Group) bool { return slices.Contains(g.Members, id) })
}

func (l Layout) led(id NodeID) int {
	return l.count(func(g Group) bool { return g.ID != Directory && g.Members[0] == id })
}

// fill brings a group up to strength from the nodes that hold least.
func (l Layout) fill(group *Group) {
	nodes := l.staying()
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(l.held(a.ID), l.held(b.ID)) })
	for _, node := range nodes {
		if len(group.Members) < l.Replicas && l.admits(group.Members, node.ID) {
			group.Members = append(group.Members, node.ID)
		}
	}
}

// even moves replicas and leads until no such move evens out the nodes any further.
func (l Layout) even() {
	for moved := true; moved; {
		moved = false
		l.spreadLeaders()
		for _, node := range l.staying() {
			moved = l.takeOverOne(node.ID) || moved
		}
	}
}

// takeOverOne moves a follower's replica to a node from the fullest other, if that evens them out.
func (l Layout) takeOverOne(id NodeID) bool {
	var best *NodeID
	most := l.held(id) + 1
	for _, group := range l.Groups {
		if group.Creating || slices.Contains(group.Members, id) {
			continue
		}
		for i := 1; i < len(group.Members); i++ {
			if held := l.held(group.Members[i]); held > most && l.admits(without(group.Members, group.Members[i]), id) {
				best, most = &group.Members[i], held
			}
		}
	}
	if best != nil {
		*best = id
	}
	return best != nil
}

// spreadLeaders passes shards to other members until no such move evens out the nodes any further.
func (l Layout) spreadLeaders() {
	for moved := true; moved; {
		moved = false
		for _, group := range l.Groups[1:] {
			for i := 1; i < len(group.Members); i++ {
				if members := group.Members; l.led(members[0]) > l.led(members[i])+1 {
					members[0], members[i], moved = members[i], members[0], true
				}
			}
		}
	}
}
