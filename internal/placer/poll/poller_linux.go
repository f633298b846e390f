package poll

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// mostEvents bounds what is taken from the kernel at once. After so many the next follow at once.
	mostEvents = 4096
	// roundPerCore bounds a round, so that what a starved placer has read does not wait seconds for the rest.
	roundPerCore = 256
	// eventsPerGoroutine spreads a large round over the cores.
	eventsPerGoroutine = 128
)

// A Poller watches connections with an epoll instance of its own.
type Poller struct {
	epoll int
	// bell is a second instance, which Go's scheduler watches and which watches the first. It is armed for one ring,
	// and only when a round has found nothing. Otherwise every packet would wake a thread.
	bell   *os.File
	bellFD int
	// adopted is closed with the first connection. Until then Run waits in Go, not in the kernel, as it does for good
	// on a network that has no sockets.
	adopted chan struct{}
	backlog atomic.Int64

	mu sync.Mutex
	// conns is indexed by file descriptor. An event that outlives its connection only costs the next a read.
	conns   []*conn
	stopped bool
}

// New returns a Poller, which must then Run.
func New() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, bellErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = errors.Join(err, bellErr, unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, epoll, new(unix.EpollEvent)))
	if err != nil {
		_, _ = unix.Close(epoll), unix.Close(bell)
		return nil, fmt.Errorf("cannot watch connections: %w", err)
	}
	return &Poller{epoll: epoll, bell: os.NewFile(uintptr(bell), "epoll"), bellFD: bell, adopted: make(chan struct{})}, nil
}

// Run serves until ctx ends, and then closes every connection. It passes each round to around, which must run it,
// and returns the least time from its start to the next. A message that comes alone waits for nothing.
func (p *Poller) Run(ctx context.Context, around func(round func()) time.Duration) {
	defer p.stop()
	select {
	case <-p.adopted:
	case <-ctx.Done():
	}
	defer context.AfterFunc(ctx, func() { _ = p.bell.SetReadDeadline(time.Now()) })()
	events := make([]unix.EpollEvent, mostEvents)
	var ready, part []event
	round := func() { serveAll(part) }
	for ctx.Err() == nil {
		began, n := time.Now(), pendingEvents(p.epoll, events)
		if n == 0 {
			p.backlog.Store(0)
			p.awaitBell(events)
			continue
		}
		ready = p.lookUp(ready[:0], events[:n])
		var every time.Duration
		for part = range slices.Chunk(ready, roundPerCore*runtime.GOMAXPROCS(0)) {
			every = around(round)
			p.backlog.Store(int64(max(p.Backlog(), time.Since(began))))
		}
		p.backlog.Store(int64(time.Since(began)))
		if n < mostEvents {
			time.Sleep(every - time.Since(began))
		}
	}
}

// Backlog is about how long a message now waits to be read.
func (p *Poller) Backlog() time.Duration { return time.Duration(p.backlog.Load()) }

func (p *Poller) awaitBell(scratch []unix.EpollEvent) {
	raw, err := p.bell.SyscallConn()
	if err != nil {
		return
	}
	armed := false
	_ = raw.Read(func(uintptr) bool { // it fails when Run is to end
		if !armed {
			_ = unix.EpollCtl(p.bellFD, unix.EPOLL_CTL_MOD, p.epoll, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
			armed = true
		}
		return pendingEvents(p.bellFD, scratch) > 0
	})
}

type event struct {
	conn  *conn
	flags uint32
}

func (p *Poller) lookUp(ready []event, events []unix.EpollEvent) []event {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range events {
		if c := p.conns[e.Fd]; c != nil {
			ready = append(ready, event{c, e.Events})
		}
	}
	return ready
}

func serveAll(ready []event) {
	serve := func(ready []event) {
		for i, e := range ready {
			e.conn.notice(e.flags)
			GiveWay(i)
		}
	}
	each := max(eventsPerGoroutine, len(ready)/runtime.GOMAXPROCS(0)+1)
	mine := min(len(ready), each)
	var others sync.WaitGroup
	for share := range slices.Chunk(ready[mine:], each) {
		others.Go(func() { serve(share) })
	}
	serve(ready[:mine])
	others.Wait()
	clear(ready)
}

// Adopt takes over a connection, which the caller must use no more.
func (p *Poller) Adopt(original net.Conn) Conn {
	fd, err := duplicate(original)
	if err != nil {
		return plainConn{original}
	}
	c := &conn{poller: p, fd: fd, local: original.LocalAddr(), remote: original.RemoteAddr()}
	c.state.Store(running) // until Start
	if p.add(c) != nil {
		_ = unix.Close(fd)
		return plainConn{original}
	}
	_ = original.Close() // which takes it out of the scheduler's own epoll
	return c
}

func (p *Poller) add(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return net.ErrClosed
	}
	watch := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.fd)}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, c.fd, &watch); err != nil {
		return err
	}
	if p.conns == nil {
		close(p.adopted)
	}
	p.conns = append(p.conns, make([]*conn, max(0, c.fd+1-len(p.conns)))...)
	p.conns[c.fd] = c
	return nil
}

func (p *Poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns[fd] = nil
	if !p.stopped {
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) // closing does the same, unless a fork holds a copy
	}
}

func (p *Poller) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped = true
	for _, c := range p.conns {
		if c != nil {
			_ = c.Close()
		}
	}
	_, _ = p.bell.Close(), unix.Close(p.epoll)
}
