package audit

import (
	"slices"

	"capline/internal/proto/ident"
)

// A reader stands for one enrollment. Readers are numbered as they appear, so memory follows the transcript's length.
type reader uint32

// An owner is one or more enrollments, and what they have read between them.
type owner struct {
	lowest      ident.Enrollment
	enrollments []ident.Enrollment
	// groups has each group once, so its length is the owner's exposure.
	groups []uint32
	// given has those that this run gave it, in a rerun that says who may read. Both lists only grow.
	given []uint32
	// acknowledged is the exposure at which the customer last chose to go on without this owner.
	acknowledged int
	// isBarred tells that a ruling has shut it out of a slice.
	isBarred bool
	admission
}

// owners is a union-find forest of readers.
type owners struct {
	readers map[ident.Enrollment]reader
	// parents lead to the reader that holds an owner's record in list. They are apart so that they stay in the cache.
	parents []reader
	list    []owner
	// names has each reader's own enrollment.
	names []ident.Enrollment
}

func newOwners() *owners { return &owners{readers: map[ident.Enrollment]reader{}} }

func (o *owners) readerOf(e ident.Enrollment) reader {
	found, known := o.readers[e]
	if !known {
		found = reader(len(o.list))
		o.readers[e] = found
		o.parents, o.names = append(o.parents, found), append(o.names, e)
		o.list = append(o.list, owner{lowest: e, enrollments: []ident.Enrollment{e}})
	}
	return found
}

// root returns the reader that holds the record of who's owner.
func (o *owners) root(who reader) reader {
	for o.parents[who] != who {
		o.parents[who] = o.parents[o.parents[who]]
		who = o.parents[who]
	}
	return who
}

func (o *owners) rootOf(e ident.Enrollment) reader { return o.root(o.readerOf(e)) }

// merge makes some enrollments one owner, and returns its root. It is for owners who have no groups yet.
func (o *owners) merge(enrollments []uint32) reader {
	owner := o.rootOf(ident.Enrollment(enrollments[0]))
	for _, e := range enrollments[1:] {
		owner = o.join(owner, o.rootOf(ident.Enrollment(e)), nil, nil)
	}
	return owner
}

func (o *owners) exposure(root reader) int { return len(o.list[root].groups) }

// join makes two owners one, and returns its root. It goes through the groups of the one that has read less,
// so a long chain of merges stays cheap. shared tells whether the other has read that group too, and given whether it has in this run.
func (o *owners) join(a, b reader, shared, given func(larger reader, group uint32) bool) reader {
	if a == b {
		return a
	}
	if o.exposure(a) < o.exposure(b) {
		a, b = b, a
	}
	into, from := &o.list[a], o.list[b]
	for _, group := range from.groups {
		if !shared(a, group) {
			into.groups = append(into.groups, group)
		}
	}
	for _, group := range from.given {
		if !given(a, group) {
			into.given = append(into.given, group)
		}
	}
	if len(into.enrollments) < len(from.enrollments) {
		into.enrollments, from.enrollments = from.enrollments, into.enrollments
	}
	into.enrollments = append(into.enrollments, from.enrollments...)
	into.lowest, into.acknowledged = min(into.lowest, from.lowest), max(into.acknowledged, from.acknowledged)
	into.admission, into.isBarred = into.join(from.admission), into.isBarred || from.isBarred
	o.parents[b], o.list[b] = a, owner{}
	return a
}

func sorted[T ~uint32](list []T) []T { return slices.Sorted(slices.Values(list)) }
