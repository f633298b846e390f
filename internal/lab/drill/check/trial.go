package check

import (
	"iter"

	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
)

// A trial is a case with its records arranged by task.
type trial struct {
	Case
	owners  owners
	verdict Verdict

	replies []reply
	// keys and reports are indexed by task.
	keys    multimap[key]
	reports multimap[report]
	// shown is indexed by the kind of task, and then by its index.
	shown [2][]shown
}

type reply struct {
	machine, enrollment uint32
	idle, asked, got    int64
	unread              bool
}

type key struct {
	reply uint32
	// inputs are a combine's groups. It is a pointer to keep the far more numerous group keys small.
	inputs *[]uint32
}

type report struct {
	enrollment  uint32
	digest      history.Digest
	sent, acked int64
}

// shown is what customers read of one task.
type shown struct {
	digest history.Digest
	// at is when it was first read, or zero.
	at           int64
	wrong, final bool
}

func (t *trial) load() error {
	return t.Log.Visit(history.Visitor{Reply: t.addReply, Report: t.addReport, Page: t.addPage})
}

func (t *trial) addReply(h *history.Reply) {
	enrollment := t.Fleet.Machines[h.Machine]
	for _, given := range h.Keys {
		known := true
		given.Groups(func(group uint32) { known = known && group < t.Terms.Groups })
		if !known {
			t.breach(ChargedFirst, "%s got a key to %s, which is not in the job", t.name(enrollment), given.Task)
			continue
		}
		k := key{reply: uint32(len(t.replies))}
		if given.Task.IsCombine() {
			k.inputs = new(given.Inputs)
		}
		t.keys.add(uint32(given.Task), k)
	}
	if h.Unread {
		t.verdict.UnreadKeys += int64(len(h.Keys))
	}
	t.replies = append(t.replies, reply{h.Machine, enrollment, h.Idle, h.Asked, h.Got, h.Unread})
}

func (t *trial) addReport(r *history.Report) {
	for _, result := range r.Results {
		t.reports.add(uint32(result.Task), report{t.Fleet.Machines[r.Machine], result.Digest, r.Sent, r.Acked})
	}
}

// allKeys yields every key, task by task.
func (t *trial) allKeys() iter.Seq2[ident.Task, key] {
	return func(yield func(ident.Task, key) bool) {
		for task := range t.keys.limit() {
			for k := range t.keys.at(task) {
				if !yield(ident.Task(task), k) {
					return
				}
			}
		}
	}
}

// groups returns the groups that the key exposes, using one for a group's own task.
func (k key) groups(task ident.Task, one *[1]uint32) []uint32 {
	if k.inputs != nil {
		return *k.inputs
	}
	one[0] = task.Index()
	return one[:]
}

// A multimap holds a short list for each of many dense numbers, in three flat arrays. The zero value is empty.
type multimap[T any] struct {
	// last and before hold places in values, plus one.
	last, before []uint32
	values       []T
}

func (m *multimap[T]) add(n uint32, value T) {
	m.last = grown(m.last, n)
	m.values, m.before = append(m.values, value), append(m.before, m.last[n])
	m.last[n] = uint32(len(m.values))
}

// limit is above every number that has a value.
func (m *multimap[T]) limit() uint32 { return uint32(len(m.last)) }

// at yields n's values, the last added first.
func (m *multimap[T]) at(n uint32) iter.Seq[T] {
	return func(yield func(T) bool) {
		if n >= m.limit() {
			return
		}
		for place := m.last[n]; place != 0 && yield(m.values[place-1]); {
			place = m.before[place-1]
		}
	}
}

// grown returns list with room at the given index.
func grown[T any](list []T, index uint32) []T {
	if missing := int(index) + 1 - len(list); missing > 0 {
		return append(list, make([]T, missing)...)
	}
	return list
}
