// Package lobby bounds the connections that a server keeps for outsiders who are asking for nothing.
//
// To refuse newcomers when it is full would let those stop the server. So the one that has waited longest makes way.
package lobby

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

// A State is how far a connection has come. Earlier ones make way first.
type State int

// The states.
const (
	// Silent has sent nothing yet.
	Silent State = iota
	// Idle has been served, and can connect again.
	Idle
	// Speaking is in the middle of something.
	Speaking
	states
)

// grace is how long a connection keeps its place in each state, so that a crowd of honest ones cannot push each other out.
// An honest one speaks as soon as it has connected.
var grace = [states]time.Duration{Silent: 250 * time.Millisecond, Idle: 2 * time.Second, Speaking: 2 * time.Second}

const lookEvery = 25 * time.Millisecond

// A Lobby is safe for concurrent use.
type Lobby struct {
	places int
	// freed wakes AwaitPlace.
	freed chan struct{}

	mu     sync.Mutex
	seats  map[net.Conn]*list.Element
	queues [states]list.List
}

type seat struct {
	conn  net.Conn
	state State
	since time.Time
}

// New returns a lobby with so many places.
func New(places int) *Lobby {
	return &Lobby{places: max(1, places), freed: make(chan struct{}, 1), seats: map[net.Conn]*list.Element{}}
}

// Seat adds a connection, or changes its state. It must Leave in the end.
func (l *Lobby) Seat(conn net.Conn, state State) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(conn)
	l.seats[conn] = l.queues[state].PushBack(seat{conn, state, time.Now()})
	if state == Idle {
		l.wake()
	}
}

// Leave does nothing for a connection that has no seat.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(conn)
	l.wake()
}

func (l *Lobby) remove(conn net.Conn) {
	if at := l.seats[conn]; at != nil {
		l.queues[at.Value.(seat).state].Remove(at)
		delete(l.seats, conn)
	}
}

func (l *Lobby) wake() {
	select {
	case l.freed <- struct{}{}:
	default:
	}
}

// Dismiss closes one connection, if any has had its time.
func (l *Lobby) Dismiss() bool {
	conn := l.takeOldest()
	if conn != nil {
		_ = conn.Close()
	}
	return conn != nil
}

// takeOldest falls back on an Idle one that is in its grace, since that loses least.
func (l *Lobby) takeOldest() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.queues[Idle].Front()
	for state := range states {
		if first := l.queues[state].Front(); first != nil && time.Since(first.Value.(seat).since) >= grace[state] {
			oldest = first
			break
		}
	}
	if oldest == nil {
		return nil
	}
	conn := oldest.Value.(seat).conn
	l.remove(conn)
	return conn
}

func (l *Lobby) isFull() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.seats) >= l.places
}

// AwaitPlace returns once a newcomer has one, or ctx has ended, and reports whether it dismissed any. It is for the one loop that accepts.
func (l *Lobby) AwaitPlace(ctx context.Context) (dismissed bool) {
	for l.isFull() && ctx.Err() == nil {
		if l.Dismiss() {
			dismissed = true
			continue
		}
		select {
		case <-l.freed:
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
	return dismissed
}
