package placer

import (
	"context"
	"slices"
	"sync"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// loading is the memory for records that machines are reading. A job may have as much as is still free, so its slow readers
// hold up no other job. What does not fit waits its turn.
type loading struct {
	mu      sync.Mutex
	used    int
	byJob   map[ident.Job]int
	waiting []*load
}

type load struct {
	job   ident.Job
	bytes int
	// taken is closed once it has its room.
	taken chan struct{}
}

// ask puts a load in line. Whether or not it gets its room, end must follow.
func (g *loading) ask(job ident.Job, bytes int) *load {
	l := &load{job, bytes, make(chan struct{})}
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.ContainsFunc(g.waiting, func(other *load) bool { return other.job == job }) || !g.take(l) {
		g.waiting = append(g.waiting, l)
	}
	return l
}

func (g *loading) take(l *load) bool {
	if g.byJob[l.job] > loadingBytes-g.used-l.bytes {
		return false
	}
	if g.byJob == nil {
		g.byJob = map[ident.Job]int{}
	}
	g.used, g.byJob[l.job] = g.used+l.bytes, g.byJob[l.job]+l.bytes
	close(l.taken)
	return true
}

func (g *loading) end(l *load) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.hasRoom() {
		g.used, g.byJob[l.job] = g.used-l.bytes, g.byJob[l.job]-l.bytes
		if g.byJob[l.job] == 0 {
			delete(g.byJob, l.job)
		}
	}
	g.waiting = slices.DeleteFunc(g.waiting, func(other *load) bool { return other == l || g.take(other) })
}

// state returns the bytes in use, and whether any load waits.
func (g *loading) state() (used int, wanted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.used, len(g.waiting) > 0
}

func (l *load) hasRoom() bool {
	select {
	case <-l.taken:
		return true
	default:
		return false
	}
}

// await reports whether the load got its room before ctx ended, and calls meanwhile every wire.MovingEvery.
func (l *load) await(ctx context.Context, meanwhile func()) bool {
	for ; ; meanwhile() {
		select {
		case <-l.taken:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(wire.MovingEvery):
		}
	}
}
