package follow

import (
	"cmp"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// pages keeps the standings and tags that have come ahead of an update, through any number of polls that fail.
type pages struct {
	ahead feed.Update
	next  directory.Cursor
}

// add returns the whole update once it has the last portion.
func (p *pages) add(portion directory.Portion) (_ feed.Update, complete bool) {
	update := portion.Update
	if portion.Continues {
		update.Enrollments, update.Machines = append(p.ahead.Enrollments, update.Enrollments...), append(p.ahead.Machines, update.Machines...)
		update.Tags, update.SuspendedMachines = append(p.ahead.Tags, update.Tags...), append(p.ahead.SuspendedMachines, update.SuspendedMachines...)
	}
	if portion.Next != (directory.Cursor{}) {
		*p = pages{update, portion.Next}
		return feed.Update{}, false
	}
	if *p = (pages{}); portion.Continues {
		update.Enrollments = latest(update.Enrollments, func(e feed.Enrollment) uint32 { return uint32(e.ID) })
		update.Machines = latest(update.Machines, func(m feed.Machine) uint32 { return uint32(m.ID) })
		update.SuspendedMachines = slices.DeleteFunc(update.SuspendedMachines, func(id ident.Machine) bool {
			_, stated := slices.BinarySearchFunc(update.Machines, id, func(m feed.Machine, id ident.Machine) int { return cmp.Compare(m.ID, id) })
			return stated
		})
	}
	return update, true
}

// latest leaves, in order, the last standing under each number.
func latest[T any](standings []T, number func(T) uint32) []T {
	slices.SortStableFunc(standings, func(a, b T) int { return cmp.Compare(number(a), number(b)) })
	kept := standings[:0]
	for i, standing := range standings {
		if i+1 == len(standings) || number(standings[i+1]) != number(standing) {
			kept = append(kept, standing)
		}
	}
	return kept
}
