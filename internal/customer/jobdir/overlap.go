package jobdir

import (
	"bytes"
	"cmp"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/roll"
)

// An overlap is what some uploads have in common, as after --fresh-budget. A document that several have counts once.
// Copies of a text in one upload are so many documents.
type overlap struct {
	jobs  []*Job
	rolls []roll.Roll
	room  []intake.Descriptor
	// blanks has the identities of the blank documents that several uploads may have.
	blanks map[rowOf]uint64
	// shared has the most copies of each text that any one upload has, if several have it.
	shared map[uint64]int32
	// Repeats is what the sum of the uploads' sizes counts too often.
	Repeats Size
	// Unknown tells that the uploads may share documents, and that their folders do not tell which.
	Unknown bool
}

type rowOf struct{ upload, row uint32 }

// identityOf is zero for a blank document that no other upload has.
func (o *overlap) identityOf(upload int, s intake.Descriptor) uint64 {
	if s.Text == 0 {
		return o.blanks[rowOf{uint32(upload), s.Row}]
	}
	return s.Text
}

// OverlapOf goes by the jobs' rolls.
func OverlapOf(jobs []*Job) (*overlap, error) {
	o := &overlap{jobs: jobs, rolls: make([]roll.Roll, len(jobs)), blanks: map[rowOf]uint64{}, shared: map[uint64]int32{}}
	if len(jobs) < 2 {
		return o, nil
	}
	for i, j := range jobs {
		groups, err := j.Contents().Roll()
		if err != nil {
			return nil, err
		} else if o.rolls[i] = groups; groups == nil {
			o.Unknown, err = mayShare(jobs)
			return o, err
		}
	}
	if err := o.nameBlanks(); err != nil || o.Unknown {
		return o, err
	}
	type document struct {
		identity     uint64
		upload, size uint32
	}
	var all []document
	for i, j := range jobs {
		for group := range int(j.Terms().Groups) {
			o.room = o.rolls[i].AppendDescriptors(o.room[:0], group)
			for _, s := range o.room {
				if identity := o.identityOf(i, s); identity != 0 {
					all = append(all, document{identity, uint32(i), s.Size})
				}
			}
		}
	}
	slices.SortFunc(all, func(a, b document) int { return cmp.Compare(a.identity, b.identity) })
	copies := make([]int32, len(jobs))
	for len(all) > 0 {
		clear(copies)
		n := 0
		for ; n < len(all) && all[n].identity == all[0].identity; n++ {
			copies[all[n].upload]++
		}
		if most := slices.Max(copies); int(most) < n {
			extra := int64(n) - int64(most)
			o.shared[all[0].identity], o.Repeats = most, Plus(o.Repeats, Size{Documents: extra, Bytes: extra * int64(all[0].size)})
		}
		all = all[n:]
	}
	return o, nil
}

// mayShare is for uploads of which some have no roll.
func mayShare(jobs []*Job) (bool, error) {
	if slices.ContainsFunc(jobs, func(j *Job) bool { return j.Input().FreshBudget() }) {
		return true, nil
	}
	seen := map[uint64]int32{}
	for i, j := range jobs {
		for id, err := range j.Contents().IDs() {
			digest := intake.DigestOfID(bytes.TrimSpace([]byte(id))) // Earlier releases trimmed the IDs of rows.
			if earlier, found := seen[digest]; err != nil || found && int(earlier) != i {
				return true, err
			}
			seen[digest] = int32(i)
		}
	}
	return false, nil
}

// RepeatsIn is what the sum counts too often for an owner who was given these groups of each upload, by the cluster's numbers.
func (o *overlap) RepeatsIn(given [][]uint32) (repeats Size) {
	if len(o.shared) == 0 {
		return repeats
	}
	copies := map[uint64]int32{}
	for i, groups := range given {
		for _, group := range groups {
			o.room = o.rolls[i].AppendDescriptors(o.room[:0], int(o.jobs[i].InputGroup(group)))
			for _, s := range o.room {
				identity := o.identityOf(i, s)
				if most, isShared := o.shared[identity]; isShared {
					copies[identity]++
					if copies[identity] > most {
						repeats = Plus(repeats, Size{Documents: 1, Bytes: int64(s.Size)})
					}
				}
			}
		}
	}
	return repeats
}
