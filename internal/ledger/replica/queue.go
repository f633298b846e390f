package replica

import (
	"sync"

	"capline/internal/ledger/replica/internal/core"
)

// queue passes items to one goroutine, which takes all that have gathered at once.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	// filled has a token whenever there may be items.
	filled chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{filled: make(chan struct{}, 1)} }

// add appends item, unless limit is positive and that many are waiting.
func (q *queue[T]) add(item T, limit int) {
	q.mu.Lock()
	if limit <= 0 || len(q.items) < limit {
		q.items = append(q.items, item)
	}
	q.mu.Unlock()
	signal(q.filled)
}

// take returns the waiting items, and reuses the slice that it returned last.
func (q *queue[T]) take(previous []T) []T {
	clear(previous)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}

func signal(token chan struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

// lane runs jobs in order on a goroutine. The replica bounds how many it queues.
type lane struct {
	jobs  *queue[core.Job]
	ended chan struct{}
}

func startLane(run func(core.Job)) *lane {
	l := &lane{jobs: newQueue[core.Job](), ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		var jobs []core.Job
		for range l.jobs.filled {
			jobs = l.jobs.take(jobs)
			for _, job := range jobs {
				if job == nil {
					return
				}
				run(job)
			}
			clear(jobs)
		}
	}()
	return l
}

func (l *lane) add(job core.Job) { l.jobs.add(job, 0) }

// finish runs the jobs that are queued, and ends the goroutine.
func (l *lane) finish() {
	l.add(nil)
	<-l.ended
}
