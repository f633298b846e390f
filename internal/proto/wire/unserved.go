package wire

import (
	"slices"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// MaxUnserved is more jobs than a cluster runs at once, so a full list has some that have ended.
const MaxUnserved = 1 << 14

// Unserved is, from a placer, all the jobs whose input the blob store does not give it. It stands until the next.
// From a ledger it is some of those that are still running.
type Unserved []ident.Job

// Append implements Message.
func (u Unserved) Append(dst []byte) []byte {
	dst, start := begin(dst, KindUnserved)
	dst = codec.AppendLen(dst, len(u))
	for _, job := range u {
		dst = append(dst, job[:]...)
	}
	return finish(dst, start)
}

// Decode reads a frame's body into a new list, which it puts in order.
func (u *Unserved) Decode(body []byte) error {
	r := codec.NewReader(body)
	*u = make(Unserved, r.Len(MaxUnserved))
	for i := range *u {
		r.Fill((*u)[i][:])
	}
	slices.SortFunc(*u, compareJobs)
	return r.Done()
}

// Has searches a list that is in order.
func (u Unserved) Has(job ident.Job) bool {
	_, has := slices.BinarySearchFunc(u, job, compareJobs)
	return has
}

func compareJobs(a, b ident.Job) int { return slices.Compare(a[:], b[:]) }
