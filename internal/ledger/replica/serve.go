package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"capline/internal/ledger/replica/internal/wire"
)

// ServeConn receives from an authenticated peer until the connection or the host
// ends, and closes the connection.
func (h *Host) ServeConn(conn net.Conn) {
	conn = h.own(conn)
	defer func() { _ = conn.Close() }()
	if !h.enlist() {
		return
	}
	defer h.workers.Done()
	_ = conn.SetDeadline(time.Now().Add(silenceLimit)) // fails only if the read will
	g, err := readGreeting(conn, h.config.Node)
	_ = conn.SetDeadline(time.Time{})
	switch {
	case err != nil:
	case g.channel == snapshotChannel:
		err = h.serveSnapshot(impatient{conn}, g)
	default:
		err = h.serveMessages(conn, g)
	}
	if _, network := errors.AsType[net.Error](err); err != nil && !network && !errors.Is(err, io.EOF) {
		h.config.Logger.Warn("dropped a peer's connection", "peer", g.from, "addr", conn.RemoteAddr(), "error", err)
	}
}

func (h *Host) serveMessages(conn net.Conn, g greeting) error {
	h.redial(g.from)
	ended := make(chan struct{})
	defer close(ended)
	go pulse(conn, ended)
	buffered := bufio.NewReaderSize(conn, 4<<10)
	for {
		m, err := h.readFrom(buffered, g)
		if err != nil {
			return err
		}
		if m.Report != nil && m.Report.GotPadded {
			h.paddingArrived(g.from)
		}
		if group := h.group(m.Group); group != nil {
			group.receive(m)
		}
	}
}

func pulse(conn net.Conn, ended <-chan struct{}) {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ended:
			return
		case <-ticker.C:
			if _, err := conn.Write([]byte{0}); err != nil {
				return
			}
		}
	}
}

// redial tells the links to a node that it is up again.
func (h *Host) redial(node NodeID) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, l := range h.links {
		if l.to.Node == node {
			signal(l.peerUp)
		}
	}
}

func (h *Host) serveSnapshot(conn net.Conn, g greeting) error {
	m, err := h.readFrom(conn, g)
	if err != nil {
		return err
	}
	if m.Raft == nil {
		return wire.ErrMalformed
	}
	group := h.group(m.Group)
	if group == nil {
		return fmt.Errorf("a snapshot came for group %d, which is not open here", m.Group)
	}
	if err := group.receiveSnapshot(m, conn); err != nil {
		return err
	}
	_, err = conn.Write([]byte{0})
	return err
}
