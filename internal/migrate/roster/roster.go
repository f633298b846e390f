// Package roster knows which enrollments are one owner, and which owners are around, as release 84cb0bb did.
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

// A Standing is what is known of one enrollment apart from its owner.
type Standing struct {
	Presence Presence
	// Barred enrollments are suspended or revoked, and get no keys.
	Barred bool
	// Suspect enrollments have a benched machine and no good work since, so their headroom is not relied on.
	Suspect bool
}

// A Roster maps enrollments to owners. The zero value is ready: every enrollment is its own owner, and absent.
type Roster struct {
	standings []Standing
	// owners reaches only as far as the highest merged enrollment, and holds zero for one that is its own owner.
	owners  []ident.Enrollment
	members map[ident.Enrollment][]ident.Enrollment
	merges  []Merge
	census  *Census
}

// Owner returns the lowest enrollment that is one owner with e.
func (r *Roster) Owner(e ident.Enrollment) ident.Enrollment {
	if int(e) < len(r.owners) && r.owners[e] != 0 {
		return r.owners[e]
	}
	return e
}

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
	r.census = nil
}

// Merges returns every merge so far, in order. The caller must not change them.
func (r *Roster) Merges() []Merge { return slices.Clip(r.merges) }

// Standing returns what is known of an enrollment.
func (r *Roster) Standing(e ident.Enrollment) Standing {
	if int(e) < len(r.standings) {
		return r.standings[e]
	}
	return Standing{}
}

// SetStanding replaces what is known of an enrollment.
func (r *Roster) SetStanding(e ident.Enrollment, standing Standing) {
	if r.Standing(e) != standing {
		r.standings = Grow(r.standings, e)
		r.standings[e], r.census = standing, nil
	}
}

// Barred tells, by enrollment, which are suspended or revoked.
func (r *Roster) Barred() []bool {
	barred := make([]bool, len(r.standings))
	for e, standing := range r.standings {
		barred[e] = standing.Barred
	}
	return barred
}

// A Census lists owners in order. Every reachable owner is also seen.
type Census struct {
	Seen, Reachable []ident.Enrollment
	// Online has the reachable owners, and those who would be but for being suspect.
	Online []ident.Enrollment
}

// Census returns the owners that may get keys. It is kept until the roster changes.
func (r *Roster) Census() *Census {
	if r.census != nil {
		return r.census
	}
	best, online := make([]Presence, len(r.standings)), make([]bool, len(r.standings))
	for e, standing := range r.standings {
		if standing.Barred {
			continue
		}
		owner := r.Owner(ident.Enrollment(e))
		online[owner] = online[owner] || standing.Presence == Reachable
		if standing.Suspect {
			standing.Presence = min(standing.Presence, Seen)
		}
		best[owner] = max(best[owner], standing.Presence)
	}
	r.census = &Census{}
	for owner, presence := range best {
		if online[owner] {
			r.census.Online = append(r.census.Online, ident.Enrollment(owner))
		}
		if presence >= Seen {
			r.census.Seen = append(r.census.Seen, ident.Enrollment(owner))
		}
		if presence == Reachable {
			r.census.Reachable = append(r.census.Reachable, ident.Enrollment(owner))
		}
	}
	return r.census
}

// Grow extends a table with zero values until it has the given index.
func Grow[T any, I ~uint32](table []T, index I) []T {
	if missing := int(index) + 1 - len(table); missing > 0 {
		return append(table, make([]T, missing)...)
	}
	return table
}

// Visit saves the roster, or loads an empty one.
func (r *Roster) Visit(im *image.Image) {
	image.Table(im, &r.standings, func(im *image.Image, s *Standing) {
		image.Int(im, &s.Presence)
		image.Bools(im, &s.Barred, &s.Suspect)
	})
	merges := r.merges
	image.Slice(im, &merges, func(im *image.Image, merge *Merge) {
		image.Slice(im, (*[]ident.Enrollment)(merge), image.Int)
		if im.Loading() && im.Check(len(*merge) > 0 && slices.Max(*merge) <= ident.MaxEnrollment) {
			r.Merge(*merge)
		}
	})
}
