package kernel

import (
	"slices"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// A ChargeReader goes through the parts of [Job.Charges] in order, once the job that made them may be gone.
type ChargeReader struct {
	// Groups and Readers count what has been read so far, and Sum is the digest of what Next has returned.
	Groups  uint32
	Readers uint64
	Sum     ident.Hash
}

// Next shows skip each group of a part with its readers, and returns the part for a run that leaves out those that it says.
func (c *ChargeReader) Next(part []byte, skip func(group uint32, readers []ident.Enrollment) bool) []byte {
	next := make([]byte, 0, len(part))
	var readers []ident.Enrollment
	for r := codec.NewReader(part); r.More(); c.Groups++ {
		r.Bool()
		readers = codec.List(&r, readers[:0], anyLength)
		next, c.Readers = codec.AppendList(codec.AppendBool(next, skip(c.Groups, readers)), readers), c.Readers+uint64(len(readers))
	}
	c.Sum = chain(c.Sum, next)
	return next
}

// InheritedAttempts is how many of the attempts stand for the charges of earlier runs. They are the first.
func (j *Job) InheritedAttempts() (n int) {
	for n < j.attempts.Len() && j.attempts.Peek(n).state() == inherited {
		n++
	}
	return n
}

// GivenTo lists, in order, the groups that any of the enrollments, which are in order, was given keys to, in this run or an earlier one.
func (j *Job) GivenTo(enrollments []ident.Enrollment) []uint32 { return j.givenTo(enrollments, true) }

func (j *Job) givenTo(enrollments []ident.Enrollment, inEarlierRuns bool) (groups []uint32) {
	for _, page := range j.attempts.Pages() {
		for i := range page {
			a := &page[i]
			if _, theirs := slices.BinarySearch(enrollments, a.enrollment()); theirs && (inEarlierRuns || a.state() != inherited) {
				groups = j.appendGroups(groups, a.task)
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// appendGroups adds those that a reader of a task is charged for.
func (j *Job) appendGroups(groups []uint32, id ident.Task) []uint32 {
	if id.IsCombine() {
		return append(groups, j.Inputs(id)...)
	}
	return append(groups, id.Index())
}
