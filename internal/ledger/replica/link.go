package replica

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

const (
	// maxQueuedMessages bounds a link's queue. Raft bounds the bytes in it, and
	// sends again whatever is dropped.
	maxQueuedMessages = 8192
	writeSize         = 256 << 10
	redialAfter       = 100 * time.Millisecond
	dialTimeout       = 3 * time.Second
)

type linkKey struct {
	to      Member
	channel channel
}

// link sends the messages of all groups to one node, over one connection.
type link struct {
	linkKey
	host  *Host
	queue *queue[*wire.Message]
	// peerUp cuts short the wait before the next dial.
	peerUp  chan struct{}
	padding padding
}

func (h *Host) send(to Member, m *wire.Message) {
	key := linkKey{h.locate(to), controlChannel}
	if m.Bulk() {
		key.channel = entriesChannel
	}
	h.mu.RLock()
	l := h.links[key]
	h.mu.RUnlock()
	if l == nil {
		l = h.startLink(key)
	}
	l.queue.add(m, maxQueuedMessages)
}

func (h *Host) startLink(key linkKey) *link {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.links[key] == nil {
		h.links[key] = &link{linkKey: key, host: h, queue: newQueue[*wire.Message](), peerUp: make(chan struct{}, 1)}
		if h.ctx.Err() == nil {
			h.workers.Go(h.links[key].run)
		}
	}
	return h.links[key]
}

func (l *link) run() {
	ctx, log := l.host.ctx, l.host.config.Logger.With("peer", l.to.Node, "addr", l.to.Addr)
	reachable := true
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.queue.filled:
		}
		conn, err := l.host.dial(l.to, l.channel)
		if err == nil {
			reachable = true
			l.feed(conn)
		} else if reachable && l.channel == controlChannel && ctx.Err() == nil {
			reachable = false
			log.Warn("cannot reach a peer, and will keep trying", "error", err)
		}
		l.queue.take(nil)
		select {
		case <-ctx.Done():
		case <-l.peerUp:
		case <-time.After(redialAfter):
		}
	}
}

// feed writes messages to conn until it fails.
func (l *link) feed(conn net.Conn) {
	lost := make(chan struct{})
	go func() {
		defer close(lost)
		l.watch(conn)
	}()
	var messages []*wire.Message
	var buf []byte
	l.padding.reset()
	for {
		messages = l.queue.take(messages)
		for i, m := range messages {
			if m.Report != nil && m.Report.Padded {
				m.Report.Trails = !l.padding.take(time.Now())
			}
			if buf = appendMessage(buf, m); len(buf) >= writeSize || i == len(messages)-1 {
				_, _ = conn.Write(buf) // watch meets the same error
				buf = buf[:0]
			}
		}
		select {
		case <-lost:
			return
		case <-l.queue.filled:
		}
	}
}

// watch reads the peer's pulses, and closes conn when they end.
func (l *link) watch(conn net.Conn) {
	var pulse [16]byte
	var err error
	for err == nil {
		_ = conn.SetReadDeadline(time.Now().Add(silenceLimit)) // fails only if the read will
		_, err = conn.Read(pulse[:])
	}
	if l.channel == controlChannel && !errors.Is(err, os.ErrDeadlineExceeded) && l.host.ctx.Err() == nil {
		for _, g := range l.host.openGroups() {
			g.peerClosed(l.to.Node)
		}
	}
	_ = conn.Close()
}

// dial opens a connection that ends when the host does.
func (h *Host) dial(to Member, ch channel) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	conn, err := h.config.Dial(ctx, to.Addr)
	if err != nil {
		return nil, err
	}
	conn = h.own(conn)
	if _, err := conn.Write(greeting{ch, h.config.Node, to.Node, h.config.Generation}.encode()); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

type ownedConn struct {
	net.Conn
	disown func() bool
}

// own closes conn when the host ends.
func (h *Host) own(conn net.Conn) net.Conn {
	return ownedConn{conn, context.AfterFunc(h.ctx, func() { _ = conn.Close() })}
}

func (c ownedConn) Close() error {
	c.disown()
	return c.Conn.Close()
}

func (h *Host) sendSnapshot(to Member, m *wire.Message, file *store.SnapshotFile) error {
	conn, err := h.dial(h.locate(to), snapshotChannel)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }() // the confirmation says how it went
	stream := impatient{conn}
	if _, err := stream.Write(appendMessage(nil, m)); err != nil {
		return err
	}
	if _, err := file.Stream(stream, nil); err != nil {
		return err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return err
}
