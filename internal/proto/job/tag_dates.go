package job

import (
	"slices"

	"capline/internal/proto/ident"
)

// TagDates orders, within one run, enrollments' keys and their losses of the tags that it requires.
// A date is how many such losses the run had seen. The zero value is that of a run in which there was none.
type TagDates struct {
	// Lost is the date from which an enrollment lacked a tag, and LastKey that of the last key that it was sent.
	Lost, LastKey map[ident.Enrollment]uint32
}

// TagsOf returns the tags by which the run judges the owner that a merge makes of some enrollments, with these tags in common.
// The required ones count if each enrollment lost them only after the last key to any.
func (d TagDates) TagsOf(members []ident.Enrollment, common Tags, readers Readers) Tags {
	var last uint32
	for _, e := range members {
		last = max(last, d.LastKey[e])
	}
	if slices.ContainsFunc(members, func(e ident.Enrollment) bool { return d.Lost[e] <= last }) {
		return common
	}
	return readers.Require
}
