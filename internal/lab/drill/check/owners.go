package check

import (
	"cmp"
	"math"
	"slices"

	"capline/internal/lab/drill/history"
)

// forever is a time after every merge.
const forever = math.MaxInt64

// owners knows which enrollments were one owner at any time, counting a merge from its acknowledgement.
// It is a union-find whose links carry their time, and are never shortened.
type owners struct {
	links map[uint32]link
	// formed lists the owner that each merge made.
	formed []formation
}

type link struct {
	to    uint32
	since int64
}

type formation struct {
	acked   int64
	members []uint32
}

func newOwners(merges []history.Merge) owners {
	merges = slices.DeleteFunc(slices.Clone(merges), func(m history.Merge) bool { return m.Acked == 0 })
	slices.SortFunc(merges, func(a, b history.Merge) int { return cmp.Compare(a.Acked, b.Acked) })
	o := owners{links: map[uint32]link{}}
	members := map[uint32][]uint32{}
	for _, merge := range merges {
		root := o.at(merge.Enrollments[0], forever)
		for _, enrollment := range merge.Enrollments {
			if other := o.at(enrollment, forever); other != root {
				o.links[other] = link{root, merge.Acked}
				members[root] = append(append(members[root], other), members[other]...)
			}
		}
		o.formed = append(o.formed, formation{merge.Acked, append([]uint32{root}, members[root]...)})
	}
	return o
}

// at returns one enrollment that stands for the owner, counting merges acknowledged before the time.
func (o owners) at(enrollment uint32, time int64) uint32 {
	for {
		next, merged := o.links[enrollment]
		if !merged || next.since >= time {
			return enrollment
		}
		enrollment = next.to
	}
}
