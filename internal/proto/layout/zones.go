package layout

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// A zone is a set of servers that may fail together. Every ledger that stays has one, or none has.
// No zone holds a majority of any group: each change of a layout keeps that rule, or is refused.

var zonePattern = regexp.MustCompile(`^[\w.-]{1,63}$`)

// ParseZone gives a zone's name in lower case, so that two spellings cannot make two zones of one.
func ParseZone(name string) (string, error) {
	if !zonePattern.MatchString(name) {
		return "", fmt.Errorf("%.80q is not a zone's name: use up to 63 letters, digits, dots, dashes and underscores", name)
	}
	return strings.ToLower(name), nil
}

// ParsePlace reads where a server is, which is written HOST:PORT or ZONE=HOST:PORT.
func ParsePlace(place string) (zone, addr string, err error) {
	zone, addr, zoned := strings.Cut(place, "=")
	if !zoned {
		return "", place, CheckAddr(place)
	}
	zone, err = ParseZone(zone)
	return zone, addr, cmp.Or(CheckAddr(addr), err)
}

// Place undoes ParsePlace.
func Place(zone, addr string) string { return strings.TrimPrefix(zone+"="+addr, "=") }

// Apart reports whether two ledgers are not known to fail together.
func (n Node) Apart(other Node) bool {
	return n.ID != other.ID && (n.Zone == "" || n.Zone != other.Zone)
}

// AnyApart reports whether two of some ledgers are apart, so that one outlasts the loss of any ledger or zone.
func AnyApart(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Apart(nodes[0]) })
}

// Zones lists the ledgers' zones, in order.
func (l Layout) Zones() (zones []string) {
	for _, node := range l.Nodes {
		if node.Zone != "" {
			zones = append(zones, node.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// Beside counts the members that fail together with a node, which may be one of them.
func (l Layout) Beside(id NodeID, members []NodeID) (n int) {
	node, _ := l.Node(id)
	for _, member := range members {
		if other, _ := l.Node(member); member == id || node.Zone != "" && other.Zone == node.Zone {
			n++
		}
	}
	return n
}

// mostInZone is how many of a group's members may be lost together.
func (l Layout) mostInZone() int { return l.Replicas / 2 }

// admits reports whether a node may join these members.
func (l Layout) admits(members []NodeID, id NodeID) bool {
	return !slices.Contains(members, id) && l.Beside(id, members) < l.mostInZone()
}

// checkZones reports ledgers from which no group can be filled. If one can, so can any that keeps the rule so far.
func (l Layout) checkZones() error {
	staying := l.staying()
	var group []NodeID
	for _, node := range staying {
		if with, without := node, staying[0]; (with.Zone == "") != (without.Zone == "") {
			if with.Zone == "" {
				with, without = without, with
			}
			return fmt.Errorf("%s has a zone and %s has none, but every ledger needs one if any has: write ZONE=HOST:PORT, "+
				"or give the running ledgers theirs with `capline cluster zones`", with.Addr, without.Addr)
		}
		if l.admits(group, node.ID) {
			group = append(group, node.ID)
		}
	}
	if len(group) < l.Replicas {
		return fmt.Errorf("one zone's loss could then stop the cluster: a zone may hold %d of a group's %d replicas, and these zones have ledgers for only %d. "+
			"Add a ledger in another zone", l.mostInZone(), l.Replicas, len(group))
	}
	return nil
}

// SetZones returns the layout in which some ledgers have other zones, and the groups keep the rule.
func (l Layout) SetZones(zones map[NodeID]string) (Layout, error) {
	next := l.next()
	for id, zone := range zones {
		i := slices.IndexFunc(next.Nodes, func(n Node) bool { return n.ID == id })
		if i < 0 {
			return Layout{}, fmt.Errorf("there is no ledger %d: see `capline cluster status`", id)
		}
		next.Nodes[i].Zone = zone
	}
	if err := next.separate(); err != nil {
		return Layout{}, err
	}
	if slices.Equal(next.Nodes, l.Nodes) && reflect.DeepEqual(next.Groups, l.Groups) {
		return l, nil
	}
	return next, nil
}

// CheckKeepsZones refuses a next layout that takes a ledger's zone away, as a program that knows no zones writes it.
func (l Layout) CheckKeepsZones(next Layout) error {
	for _, node := range next.Nodes {
		if before, _ := l.Node(node.ID); before.Zone != "" && node.Zone == "" && node.Generation == before.Generation {
			return fmt.Errorf("that would take the zone of ledger %d away: repeat the command with the program that the ledgers run", node.ID)
		}
	}
	return nil
}

var errCreating = errors.New("that would move a shard that is still being made: wait until `capline cluster status` shows none")

// separate moves replicas out of the zones that hold too many of a group, from the ledgers that hold most.
func (l Layout) separate() error {
	if err := l.checkZones(); err != nil {
		return err
	}
	moved := false
	for i := range l.Groups {
		for group := &l.Groups[i]; len(l.crowded(*group)) > 0; moved = true {
			if group.Creating {
				return errCreating
			}
			fullest := slices.MaxFunc(l.crowded(*group), func(a, b NodeID) int { return cmp.Compare(l.held(a), l.held(b)) })
			group.Members = without(group.Members, fullest)
		}
	}
	if !moved {
		return nil
	}
	for i := range l.Groups {
		if !l.Groups[i].Abandoned() {
			l.fill(&l.Groups[i])
		}
	}
	l.even()
	return nil
}

// crowded lists the members whose zones hold too many of a group.
func (l Layout) crowded(group Group) []NodeID {
	return slices.DeleteFunc(slices.Clone(group.Members), func(id NodeID) bool { return l.Beside(id, group.Members) <= l.mostInZone() })
}

func without(members []NodeID, id NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(members), func(member NodeID) bool { return member == id })
}
