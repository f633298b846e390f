// Package roster knows which enrollments are one owner.
package roster

import (
	"slices"

	"capline/internal/base/image"
	"capline/internal/base/sparse"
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
	members sparse.Map[ident.Enrollment, []ident.Enrollment]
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
	if members := r.members.Get(r.Owner(e)); members != nil {
		return members
	}
	return []ident.Enrollment{e}
}

// Union returns, in order, the enrollments that would be one owner after the merge.
func (r *Roster) Union(merge Merge) (union []ident.Enrollment) {
	for _, owner := range r.ownersIn(merge) {
		union = append(union, r.Members(owner)...)
	}
	slices.Sort(union)
	return union
}

func (r *Roster) ownersIn(merge Merge) (owners Merge) {
	for _, e := range merge {
		owners = append(owners, r.Owner(e))
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// Bags returns an empty bag of numbers below a limit for each owner that the merges name, under all its enrollments.
func (r *Roster) Bags(merges []Merge, limit uint32) *sparse.Bags[ident.Enrollment] {
	bags := &sparse.Bags[ident.Enrollment]{Limit: limit}
	for _, owner := range r.ownersIn(slices.Concat(merges...)) {
		bags.Join(r.Members(owner))
	}
	return bags
}

// Implies reports whether a merge's enrollments are one owner already.
func (r *Roster) Implies(merge Merge) bool {
	return !slices.ContainsFunc(merge, func(e ident.Enrollment) bool { return r.Owner(e) != r.Owner(merge[0]) })
}

// Merge applies a merge of one or more enrollments, and returns the owners that it joins.
func (r *Roster) Merge(merge Merge) (parts Merge) {
	parts, union := r.ownersIn(merge), r.Union(merge)
	r.owners = Grow(r.owners, union[len(union)-1])
	for _, part := range parts[1:] {
		for _, e := range r.Members(part) {
			r.owners[e] = union[0]
		}
		r.members.Delete(part)
	}
	r.owners[union[0]], r.merges = union[0], append(r.merges, merge)
	r.members.Set(union[0], union)
	return parts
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
