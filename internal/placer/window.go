package placer

import "container/list"

const (
	// leadersWindow is how many requests all placers together leave unanswered at one leader. That is about a second of its work,
	// which keeps it busy through a slow commit, and half of what it queues before it turns requests back.
	leadersWindow = 1 << 16
	// leastWindow is a placer's part of that, however many there are.
	leastWindow = 256
	// While both lines wait, a greeting goes after every lettersPerGreeting others, so that no overload keeps a machine from a shard for good.
	lettersPerGreeting = 3
)

func windowAmong(placers int) int { return max(leadersWindow/max(placers, 1), leastWindow) }

// A window bounds the requests that a placer has at one leader. The rest wait here, which costs nothing, and each answer lets one go.
// So a leader that is behind is sent requests as fast as it answers them, however many are open.
type window struct {
	// out counts the requests that the leader has, or has just turned back.
	out int
	// line and greetings hold the requests that wait, oldest first. passed counts those of line that have gone ahead of the first greeting.
	line, greetings list.List
	passed          int
	// bulky holds the large letters, which also wait while the link is full. So they drain at its speed, and others pass them.
	bulky list.List
}

// A slot is a request's standing in its window. It is out, in a line, or neither.
type slot struct {
	greeting, out bool
	inLine        *list.Element
}

func (w *window) lineOf(r *request) *list.List {
	if r.cost() > 0 {
		return &w.bulky
	} else if r.greeting {
		return &w.greetings
	}
	return &w.line
}

// enter reports whether a request may go at once. Otherwise it is put in line.
func (w *window) enter(r *request, size int) bool {
	if w.leave(r); w.out >= size || r.cost() > 0 || w.line.Len()+w.greetings.Len() > 0 {
		r.inLine = w.lineOf(r).PushBack(r)
		return false
	}
	r.out, w.out = true, w.out+1
	return true
}

// recall puts a request that is out back at the head of its line.
func (w *window) recall(r *request) {
	w.leave(r)
	r.inLine = w.lineOf(r).PushFront(r)
}

func (w *window) leave(r *request) {
	if r.out {
		w.out--
	} else if r.inLine != nil {
		w.lineOf(r).Remove(r.inLine)
	}
	r.out, r.inLine = false, nil
}

// next returns a request that may go now, or nil.
func (w *window) next(size int, to *link) *request {
	first, bulky := w.line.Front(), w.bulky.Front()
	if w.out >= size {
		return nil
	}
	if bulky != nil && (first == nil || bulky.Value.(*request).id < first.Value.(*request).id) && !to.sender.IsFull() {
		first = bulky
	}
	switch {
	case w.greetings.Len() == 0:
	case first == nil || w.passed >= lettersPerGreeting:
		first, w.passed = w.greetings.Front(), 0
	default:
		w.passed++
	}
	if first == nil {
		return nil
	}
	r := first.Value.(*request)
	w.leave(r)
	r.out, w.out = true, w.out+1
	return r
}
