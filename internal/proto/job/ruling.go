package job

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"capline/internal/proto/ident"
)

// A Ruling works out who is barred from a job, from the records of all its slices. Those must have had the same merges and,
// in a rerun, all their earlier charges. The zero value has read none.
type Ruling struct {
	read, forbidden map[ident.Enrollment]uint32
	barred          map[ident.Enrollment]bool
}

func (r *Ruling) init() {
	if r.read == nil {
		r.read, r.forbidden, r.barred = map[ident.Enrollment]uint32{}, map[ident.Enrollment]uint32{}, map[ident.Enrollment]bool{}
	}
}

// Add takes one slice's share of the cap, what each owner has read of it, and its findings.
func (r *Ruling) Add(share uint32, exposures iter.Seq[Exposure], findings []Overrun) {
	r.init()
	for e := range exposures {
		r.read[e.Owner] += e.Groups
		if e.Groups > share {
			r.barred[e.Owner] = true
		}
	}
	for _, o := range Forbidden(findings) {
		r.forbidden[o.Owner] += uint32(len(o.Groups))
	}
}

// KeepLimit bars the merged owners who are over one slice's part of the limit. The others would go on dealing them their parts,
// and so take them past the whole job's. A bar is for good, though the limit may rise.
func (r *Ruling) KeepLimit(part uint32, exposures iter.Seq[Exposure], isMerged func(ident.Enrollment) bool) {
	r.init()
	for e := range exposures {
		if e.Groups > part && isMerged(e.Owner) {
			r.barred[e.Owner] = true
		}
	}
}

// Bars returns the ruling, in the order of the owners.
func (r *Ruling) Bars() (bars []Bar) {
	for owner := range maps.Keys(r.barred) {
		bars = append(bars, Bar{Owner: owner, Groups: r.read[owner]})
	}
	for owner, groups := range r.forbidden {
		bars = append(bars, Bar{Owner: owner, Groups: groups, Forbidden: true})
	}
	slices.SortStableFunc(bars, func(a, b Bar) int { return cmp.Compare(a.Owner, b.Owner) })
	return bars
}
