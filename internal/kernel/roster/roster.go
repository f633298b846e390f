// Package roster knows which enrollments are one owner.
package roster

import (
	"slices"

	"capline/internal/base/image"
	"capline/internal/proto/ident"
)

// Presence is how lately an enrollment was heard from.
type Presence uint8

// The presences, from least to most.
const (
	// Absent enrollments have no machine, or none that was heard from in the last day.
	Absent Presence = iota
	// Seen enrollments were heard from in the last day.
	Seen
	// Reachable enrollments enrolled a machine, or were heard from, within lost_after.
	Reachable
)

// A Merge declares enrollments, and all that were merged with them before, to be one owner.
type Merge []ident.Enrollment

// A Roster maps enrollments to owners. The zero value is ready: every enrollment is its own owner.
type Roster struct {
	// owners reaches only as far as the highest merged enrollment, and holds zero for one that is its own owner.
	owners  []ident.Enrollment
	members map[ident.Enrollment][]ident.Enrollment
	merges  []Merge
}

// Owner returns the lowest enrollment that is one owner with e.
func (r *Roster) Owner(e ident.Enrollment) ident.Enrollment {
	if r.Merged(e) {
		return r.owners[e]
	}
	return e
}

// Merged reports whether e has been in a merge.
func (r *Roster) Merged(e ident.Enrollment) bool { return int(e) < len(r.owners) && r.owners[e] != 0 }

// Members returns the enrollments of e's owner in order. The caller must not change them.
func (r *Roster) Members(e ident.Enrollment) []ident.Enrollment {
	if members := r.members[r.Owner(e)]; members != nil {
		return members
	}
	return []ident.Enrollment{e}
}

// Union returns, in order, the enrollments that would be one owner after the merge.
func (r *Roster) Union(merge Merge) []ident.Enrollment {
	var union []ident.Enrollment
	taken := map[ident.Enrollment]bool{}
	for _, e := range merge {
		if owner := r.Owner(e); !taken[owner] {
			taken[owner] = true
			union = append(union, r.Members(e)...)
		}
	}
	slices.Sort(union)
	return union
}

// Implies reports whether a merge's enrollments are one owner already.
func (r *Roster) Implies(merge Merge) bool {
	return !slices.ContainsFunc(merge, func(e ident.Enrollment) bool { return r.Owner(e) != r.Owner(merge[0]) })
}

// Merge applies a merge of one or more enrollments.
func (r *Roster) Merge(merge Merge) {
	union := r.Union(merge)
	if r.members == nil {
		r.members = map[ident.Enrollment][]ident.Enrollment{}
	}
	r.owners = Grow(r.owners, union[len(union)-1])
	for _, e := range union {
		r.owners[e] = union[0]
		delete(r.members, e)
	}
	r.members[union[0]] = union
	r.merges = append(r.merges, merge)
}

// Merges returns every merge so far, in order. The caller must not change them.
func (r *Roster) Merges() []Merge { return slices.Clip(r.merges) }

// At returns a table's row, or zero beyond its end.
func At[T any, I ~uint32](table []T, index I) (row T) {
	if int(index) < len(table) {
		row = table[index]
	}
	return row
}

// Grow extends a table with zero values until it has the given index.
func Grow[T any, I ~uint32](table []T, index I) []T {
	if missing := int(index) + 1 - len(table); missing > 0 {
		if int(index) >= cap(table) {
			table = slices.Grow(table, len(table)+missing) // Left to append, a large table would be copied five times over.
		}
		return append(table, make([]T, missing)...)
	}
	return table
}

// Visit saves the roster, or loads an empty one.
func (r *Roster) Visit(im *image.Image) {
	merges := r.merges
	image.Slice(im, &merges, func(im *image.Image, merge *Merge) {
		image.Slice(im, (*[]ident.Enrollment)(merge), image.Int)
		if im.Loading() && im.Check(len(*merge) > 0 && slices.Max(*merge) <= ident.MaxEnrollment) {
			r.Merge(*merge)
		}
	})
}
