package roll

import (
	"container/heap"
	"math"

	"capline/internal/customer/intake"
)

// An Order takes groups in turn, and gives their documents back as they stand in the input.
// It holds a group until its last document is due.
type Order[G any] struct {
	groups Groups
	// next has, for each group, the first row of any that follows it.
	next        []uint32
	waiting     queue[G]
	descriptors []intake.Descriptor
}

// NewOrder returns the order of the groups from first up to end.
func NewOrder[G any](groups Groups, first, end int) *Order[G] {
	o := &Order[G]{groups: groups, next: make([]uint32, end)}
	least := uint32(math.MaxUint32)
	for group := end - 1; group >= first; group-- {
		o.next[group], o.descriptors = least, groups.AppendDescriptors(o.descriptors[:0], group)
		for _, s := range o.descriptors {
			least = min(least, s.Row)
		}
	}
	return o
}

// Add takes the next group, and visits every document that is due, by its group and its place in that.
func (o *Order[G]) Add(number int, group G, visit func(group G, document int) error) error {
	o.descriptors = o.groups.AppendDescriptors(o.descriptors[:0], number)
	if len(o.waiting) == 0 && len(o.descriptors) == 1 && o.descriptors[0].Row < o.next[number] { // A job of ten million such groups spends seconds on the heap.
		return visit(group, 0)
	}
	for i, s := range o.descriptors {
		heap.Push(&o.waiting, document[G]{s.Row, uint32(i), group})
	}
	for len(o.waiting) > 0 && o.waiting[0].row < o.next[number] {
		due := heap.Pop(&o.waiting).(document[G])
		if err := visit(due.group, int(due.place)); err != nil {
			return err
		}
	}
	return nil
}

type document[G any] struct {
	row, place uint32
	group      G
}

type queue[G any] []document[G]

func (q queue[G]) Len() int           { return len(q) }
func (q queue[G]) Less(i, k int) bool { return q[i].row < q[k].row }
func (q queue[G]) Swap(i, k int)      { q[i], q[k] = q[k], q[i] }
func (q *queue[G]) Push(d any)        { *q = append(*q, d.(document[G])) }

func (q *queue[G]) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
