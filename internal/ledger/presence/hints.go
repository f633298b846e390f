package presence

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// maxHintNames keeps a carrier's one address with a whole city behind it from filling the reply.
const maxHintNames = 100

// leastBehindGateway leaves two owners at one address a hint, even if there are no others.
const leastBehindGateway = 3

// A sign is a hint before its enrollments are named.
type sign struct {
	kind, detail string
	enrollments  []ident.Enrollment
}

// Hints lists the signs that different owners may be one.
func (t *Tracker) Hints(d *dirlog.Log) (list api.HintList) {
	var machines []directory.Machine
	var owners *directory.MergedOwners
	d.Inspect(func(state *directory.State) {
		machines, owners = slices.Clone(state.Machines()), state.MergedOwners(nil)
	})
	seen := t.Sightings()
	signs := findSigns(machines, seen.machines, owners.Roster().Merges(), seen.now)
	d.Inspect(func(state *directory.State) {
		list.Unheard = countUnheard(state, seen.machines, seen.now)
		for _, s := range signs {
			names := state.Names(s.enrollments[:min(len(s.enrollments), maxHintNames)])
			list.Hints = append(list.Hints, api.Hint{Kind: s.kind, Detail: s.detail, Names: names})
		}
	})
	return list
}

// countUnheard leaves out barred machines, whose heartbeats never count.
func countUnheard(state *directory.State, sightings []sighting, now tick) (unheard int) {
	for i, machine := range state.Machines() {
		barred := machine.Standing != directory.Active || state.Account(directory.Owner, uint32(machine.Enrollment)).Standing != directory.Active
		if !barred && (i+1 >= len(sightings) || !sightings[i+1].heard.within(seenFor, now)) {
			unheard++
		}
	}
	return unheard
}

// findSigns finds what different owners have in common, strongest first. Owners that are merged no longer count as different.
func findSigns(machines []directory.Machine, sightings []sighting, merges []roster.Merge, now tick) []sign {
	var owners roster.Roster
	for _, merge := range merges {
		owners.Merge(merge)
	}
	var found []sign
	byKey, byNetwork := map[ident.Hash][]ident.Enrollment{}, map[netip.Prefix][]ident.Enrollment{}
	for i, machine := range machines {
		if machine.Vacant() {
			continue
		}
		owner := owners.Owner(machine.Enrollment)
		byKey[machine.Key] = append(byKey[machine.Key], owner)
		if i+1 >= len(sightings) {
			continue
		}
		seen := &sightings[i+1]
		if network, known := networkOf(seen.from); known && seen.heard.within(seenFor, now) {
			byNetwork[network] = append(byNetwork[network], owner)
		}
		if seen.cloned.within(seenFor, now) {
			detail := fmt.Sprintf("two agents run at once as machine %d, so its folder was copied", i+1)
			found = append(found, sign{api.ClonedIdentity, detail, []ident.Enrollment{machine.Enrollment}})
		}
	}
	for _, sharing := range byKey {
		if sharing = distinct(sharing); len(sharing) > 1 {
			found = append(found, sign{api.ClonedIdentity, fmt.Sprintf("%d owners enrolled the same machine key", len(sharing)), sharing})
		}
	}
	found = append(found, setGatewaysAside(byNetwork)...)
	for network, sharing := range byNetwork {
		if sharing = distinct(sharing); len(sharing) > 1 {
			found = append(found, sign{api.SharedAddress, fmt.Sprintf("%d owners have machines at %s", len(sharing), network), sharing})
		}
	}
	slices.SortFunc(found, func(a, b sign) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), slices.Compare(a.enrollments, b.enrollments), cmp.Compare(a.detail, b.detail))
	})
	return found
}

// setGatewaysAside removes the private addresses that owners share, if nine owners in ten come from those. They are then
// a load balancer's, and say nothing of anyone. Public addresses always count, so no crowd of false owners can hide this way.
func setGatewaysAside(byNetwork map[netip.Prefix][]ident.Enrollment) []sign {
	var gateways []netip.Prefix
	var all, behind []ident.Enrollment
	for network, owners := range byNetwork {
		if all = append(all, owners...); (network.Addr().IsPrivate() || network.Addr().IsLoopback()) && slices.Min(owners) != slices.Max(owners) {
			gateways, behind = append(gateways, network), append(behind, owners...)
		}
	}
	if all, behind = distinct(all), distinct(behind); len(behind) < leastBehindGateway || 10*len(behind) < 9*len(all) {
		return nil
	}
	for _, network := range gateways {
		delete(byNetwork, network)
	}
	detail := fmt.Sprintf("%d of %d owners connect from shared private addresses such as %s, as through a load balancer, so their own addresses are unknown",
		len(behind), len(all), slices.MinFunc(gateways, netip.Prefix.Compare).Addr())
	return []sign{{kind: api.HiddenAddresses, detail: detail}}
}

// networkOf returns what one household has to itself: an IPv4 address, or an IPv6 /64.
func networkOf(from [16]byte) (netip.Prefix, bool) {
	addr := netip.AddrFrom16(from).Unmap()
	return netip.PrefixFrom(addr, min(64, addr.BitLen())).Masked(), !addr.IsUnspecified()
}

func distinct(enrollments []ident.Enrollment) []ident.Enrollment {
	slices.Sort(enrollments)
	return slices.Compact(enrollments)
}
