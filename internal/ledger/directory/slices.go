package directory

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Each slice of a job is a Job of its own, and the first has the whole job's ID. One command binds them all, and one deletes them all,
// so no crash or restore leaves a part of a job.

// Slices returns a job's, in order. A job in one piece is its only one, and the ID of a later slice has none.
func (s *jobTable) Slices(id ident.Job) (all []Job) {
	first := s.job(id)
	if first == nil || first.Order.WholeID() != id {
		return nil
	}
	all = append(all, *first)
	for _, at := range s.laterSlices[id] {
		all = append(all, s.Bindings[at])
	}
	// A restore may have found them in any order.
	slices.SortFunc(all, func(a, b Job) int { return cmp.Compare(a.Order.Slice.Index, b.Order.Slice.Index) })
	return all
}

// WholeID is job.Order.WholeID for an ID that may not be known.
func (s *jobTable) WholeID(id ident.Job) ident.Job {
	if j := s.job(id); j != nil {
		return j.Order.WholeID()
	}
	return id
}

// WholeIDs returns the jobs that some slices are of, each once and in their order.
func WholeIDs(s *State, ids []ident.Job) (whole []ident.Job) {
	seen := map[ident.Job]bool{}
	for _, id := range ids {
		if id = s.WholeID(id); !seen[id] {
			seen[id], whole = true, append(whole, id)
		}
	}
	return whole
}

// A Seat is a job, or one slice of it, and the shard that is to have it.
type Seat struct {
	Order job.Order   `json:"order"`
	Shard ident.Shard `json:"shard"`
}

// checkSlices keeps the shares of a job within its cap, and has each slice of a rerun follow the same slice of one upload.
func (s *jobTable) checkSlices(seats []Seat) error {
	first := &seats[0].Order
	places, terms := make([]job.Slice, len(seats)), make([]job.Terms, len(seats))
	for i := range seats {
		order := &seats[i].Order
		places[i], terms[i] = order.Slice, order.Terms
		if s.Knows(order.ID) || slices.ContainsFunc(seats[:i], func(earlier Seat) bool { return earlier.Order.ID == order.ID }) {
			return errorf(ErrConflict, "the secret of slice %d has opened another job", i)
		}
		if (order.Rerun == nil) != (first.Rerun == nil) || order.Rerun != nil && !s.followsSameSlice(order, first.Rerun) {
			return errorf(ErrInvalid, "a rerun must have the slices of the job that it runs again: repeat the command with this release")
		}
	}
	if len(seats) == 1 && first.Slice.IsZero() {
		return nil
	}
	if err := job.CheckSlices(first.ID, places, terms); err != nil {
		return errorf(ErrInvalid, "%v", err)
	}
	return nil
}

// followsSameSlice is for a rerun that has passed checkRerun. whole is that of its first slice.
func (s *jobTable) followsSameSlice(order *job.Order, whole *job.Rerun) bool {
	isSame := func(earlier, inJob ident.Job) bool {
		theirs, own := s.job(earlier).Order.Slice, order.Slice
		theirs.Job, own.Job = ident.Job{}, ident.Job{}
		return s.WholeID(earlier) == inJob && theirs == own
	}
	return isSame(order.Rerun.Input, whole.Input) && isSame(cmp.Or(order.Rerun.Completes, order.Rerun.Input), cmp.Or(whole.Completes, whole.Input))
}

// A Slicing is the operator's rule for cutting jobs: see api.Slicing. A field that is zero has the default.
type Slicing struct {
	Groups   uint32 `json:"groups,omitempty"`
	Machines uint32 `json:"machines,omitempty"`
}

// defaultSlicing spreads a job once one writer would take some seconds over it, and the fleet could keep several busy. See journal/slices.md.
var defaultSlicing = Slicing{Groups: 500_000, Machines: 2000}

// Or fills in the fields that are zero.
func (r Slicing) Or(other Slicing) Slicing {
	return Slicing{cmp.Or(r.Groups, other.Groups), cmp.Or(r.Machines, other.Machines)}
}

// Cut applies the rule to a new upload.
func (r Slicing) Cut(terms job.Terms, machines, shards int) job.Cut {
	return terms.Cut(min(int(terms.Groups/r.Groups), machines/int(r.Machines), shards))
}
