// Package layout says which ledger nodes a cluster has, and which of them hold each replicated group.
//
// The directory stores one Layout, as the goal. Each group's leader moves its Raft membership towards it.
package layout

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"capline/internal/proto/ident"
)

// Directory is the number of the directory's group. Shards follow it.
const Directory ident.Shard = 0

// Limits on a layout.
const (
	// ShardsPerNode is how many shards there are for each node to lead.
	ShardsPerNode = 2
	// MaxNodes does not count those that are leaving, of which there may be as many again.
	MaxNodes = 64
	maxAddr  = 255
)

// A NodeID names a ledger node, from 1. A number is never used twice.
type NodeID uint32

// A Node is one ledger process.
type Node struct {
	ID   NodeID `json:"id"`
	Addr string `json:"addr"`
	Zone string `json:"zone,omitempty"`
	// Generation counts the times that the number has moved to another host.
	Generation uint32 `json:"generation,omitempty"`
	// Leaving nodes are assigned nothing, and are dropped once no group has them as a member.
	Leaving bool `json:"leaving,omitempty"`
}

// A Group is the directory or a shard.
type Group struct {
	ID ident.Shard `json:"id"`
	// Members should hold it, and the first should lead it.
	Members []NodeID `json:"members"`
	// Creating is true until every member has made a new shard. It gets no job before then.
	Creating bool `json:"creating,omitempty"`
	// Remade is the version at which an earlier release's salvage last gave up the end of the shard's log, and with it the stamps so far.
	Remade uint64 `json:"remade,omitempty"`
}

// Abandoned reports a shard that lost a member before it was made. It never held a job, and its number stays unused.
func (g Group) Abandoned() bool { return g.Creating && len(g.Members) == 0 }

// A Layout is never changed in place: each change returns the next Version.
type Layout struct {
	Version  uint64 `json:"version"`
	Replicas int    `json:"replicas"`
	LastNode NodeID `json:"last_node"`
	Nodes    []Node `json:"nodes"`
	// Groups is indexed by ID.
	Groups []Group `json:"groups"`
	// AddedPlacers are addresses that machines and customers use beside those in their tokens.
	AddedPlacers []string `json:"added_placers,omitempty"`
	// Mirrors are the URLs from which machines take jobs' data, before they ask a placer.
	Mirrors []string `json:"mirrors,omitempty"`
}

// New lays out a new cluster, whose ledgers are at places that ParsePlace reads.
func New(places []string, replicas int) (Layout, error) { return Spread(places, replicas, 0) }

// Spread lays out a new cluster with at least so many shards.
func Spread(places []string, replicas, shards int) (Layout, error) {
	if replicas != 3 && replicas != 5 {
		return Layout{}, fmt.Errorf("a cluster keeps 3 or 5 replicas, not %d", replicas)
	}
	if len(places) < replicas {
		return Layout{}, fmt.Errorf("%d replicas need at least %d ledgers, and there are %d", replicas, replicas, len(places))
	}
	l := Layout{Version: 1, Replicas: replicas}
	for _, place := range places {
		if _, err := l.bringIn(place, ""); err != nil {
			return Layout{}, err
		}
	}
	for id := range 1 + max(shards, ShardsPerNode*len(places)) {
		group := Group{ID: ident.Shard(id)}
		for i := range replicas {
			group.Members = append(group.Members, l.Nodes[(id+i)%len(places)].ID)
		}
		l.Groups = append(l.Groups, group)
	}
	return l, l.separate()
}

var hostPattern = regexp.MustCompile(`^[\w.:-]+$`)

// CheckAddr reports an address that no peer could dial.
func CheckAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	if err != nil || !hostPattern.MatchString(host) || number < 1 || number > 65535 || len(addr) > maxAddr {
		return fmt.Errorf("%.80q is not an address: write HOST:PORT, such as ledger1.example.com:7400", addr)
	}
	return nil
}

func (l *Layout) appendNode(zone, addr string) error {
	if node, taken := l.NodeAt(addr); taken {
		return fmt.Errorf("ledger %d already has the address %s", node.ID, addr)
	}
	l.LastNode++
	l.Nodes = append(l.Nodes, Node{ID: l.LastNode, Addr: addr, Zone: zone})
	return nil
}

func (l Layout) checkSize() error {
	switch {
	case len(l.staying()) > MaxNodes:
		return fmt.Errorf("a cluster has at most %d ledgers", MaxNodes)
	case len(l.Nodes) > 2*MaxNodes:
		return fmt.Errorf("%d ledgers are leaving: wait until `capline cluster status` no longer lists them", len(l.Nodes)-len(l.staying()))
	}
	return nil
}

// Node finds a node by number.
func (l Layout) Node(id NodeID) (Node, bool) { return l.find(func(n Node) bool { return n.ID == id }) }

// NodeAt finds a node by address.
func (l Layout) NodeAt(addr string) (Node, bool) {
	return l.find(func(n Node) bool { return n.Addr == addr })
}

func (l Layout) find(match func(Node) bool) (Node, bool) {
	if i := slices.IndexFunc(l.Nodes, match); i >= 0 {
		return l.Nodes[i], true
	}
	return Node{}, false
}

// Addrs lists every node's address.
func (l Layout) Addrs() []string {
	addrs := make([]string, len(l.Nodes))
	for i, node := range l.Nodes {
		addrs[i] = node.Addr
	}
	return addrs
}

// Members lists the nodes that should hold a group.
func (l Layout) Members(group ident.Shard) []Node {
	if int(group) >= len(l.Groups) {
		return nil
	}
	var members []Node
	for _, id := range l.Groups[group].Members {
		node, _ := l.Node(id)
		members = append(members, node)
	}
	return members
}

// ReadyShards lists the shards that may be given jobs.
func (l Layout) ReadyShards() []ident.Shard {
	var shards []ident.Shard
	for _, group := range l.Groups {
		if group.ID != Directory && !group.Creating {
			shards = append(shards, group.ID)
		}
	}
	return shards
}

// Validate reports a layout that contradicts itself, as one from a damaged file may.
func (l Layout) Validate() error {
	if len(l.Groups) < 2 || l.checkSize() != nil {
		return errors.New("the layout needs a directory, a shard and no more than the most ledgers allowed")
	}
	for i, group := range l.Groups {
		distinct := len(slices.Compact(slices.Sorted(slices.Values(group.Members))))
		if int(group.ID) != i || l.Replicas < 3 || distinct != l.Replicas && !group.Abandoned() {
			return fmt.Errorf("the layout's group %d is malformed", i)
		}
		for _, id := range group.Members {
			if _, known := l.Node(id); !known {
				return fmt.Errorf("the layout's group %d names ledger %d, which it does not list", i, id)
			}
		}
	}
	return nil
}
