package placer

import "container/list"

const (
	// leadersLimit is how many requests all placers together leave unanswered at one leader. That is about a second of its work,
	// which keeps it busy through a slow commit, and half of what it queues before it turns requests back.
	leadersLimit = 1 << 16
	// leastLimit is a placer's part of that, however many there are.
	leastLimit = 256
	// While both lines wait, a greeting goes after every lettersPerGreeting others, so that no overload keeps a machine from a shard for good.
	lettersPerGreeting = 3
)

func limitAmong(placers int) int { return max(leadersLimit/max(placers, 1), leastLimit) }

// A throttle bounds the requests that a placer has at one leader. The rest wait here, which costs nothing, and each answer lets one go.
// So a leader that is behind is sent requests as fast as it answers them, however many are open.
type throttle struct {
	// out counts the requests that the leader has, or has just turned back.
	out int
	// line and greetings hold the requests that wait, oldest first. passed counts those of line that have gone ahead of the first greeting.
	line, greetings list.List
	passed          int
	// bulky holds the large letters, which also wait while the link is full. So they drain at its speed, and others pass them.
	bulky list.List
}

// A slot is a request's standing in its throttle. It is out, in a line, or neither.
type slot struct {
	greeting, out bool
	inLine        *list.Element
}

func (t *throttle) lineOf(r *request) *list.List {
	if r.cost() > 0 {
		return &t.bulky
	} else if r.greeting {
		return &t.greetings
	}
	return &t.line
}

// enter reports whether a request may go at once. Otherwise it is put in line.
func (t *throttle) enter(r *request, size int) bool {
	if t.leave(r); t.out >= size || r.cost() > 0 || t.line.Len()+t.greetings.Len() > 0 {
		r.inLine = t.lineOf(r).PushBack(r)
		return false
	}
	r.out, t.out = true, t.out+1
	return true
}

// recall puts a request that is out back at the head of its line.
func (t *throttle) recall(r *request) {
	t.leave(r)
	r.inLine = t.lineOf(r).PushFront(r)
}

func (t *throttle) leave(r *request) {
	if r.out {
		t.out--
	} else if r.inLine != nil {
		t.lineOf(r).Remove(r.inLine)
	}
	r.out, r.inLine = false, nil
}

// next returns a request that may go now, or nil.
func (t *throttle) next(size int, to *link) *request {
	first, bulky := t.line.Front(), t.bulky.Front()
	if t.out >= size {
		return nil
	}
	if bulky != nil && (first == nil || bulky.Value.(*request).id < first.Value.(*request).id) && !to.sender.IsFull() {
		first = bulky
	}
	switch {
	case t.greetings.Len() == 0:
	case first == nil || t.passed >= lettersPerGreeting:
		first, t.passed = t.greetings.Front(), 0
	default:
		t.passed++
	}
	if first == nil {
		return nil
	}
	r := first.Value.(*request)
	t.leave(r)
	r.out, t.out = true, t.out+1
	return r
}
