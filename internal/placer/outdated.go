package placer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
)

// A worker that is turned away dials again within two seconds, for ever. So only outdatedAtMost in each outdatedEvery get a handshake.
const (
	outdatedAtMost = 200
	outdatedEvery  = time.Second
)

var errOutdated = errors.New("too many workers of earlier releases are connecting")

// outdated has the workers of earlier releases that have come since the directory was last told of them.
type outdated struct {
	mu         sync.Mutex
	handshakes int
	machines   []ident.Machine
}

func (o *outdated) screen(hello *tls.ClientHelloInfo) error {
	if !slices.ContainsFunc(hello.SupportedProtos, func(name string) bool { return slices.Contains(wire.OutdatedProtocols, name) }) {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.handshakes++
	if o.handshakes > outdatedAtMost {
		return errOutdated
	}
	return nil
}

// turnAwayOutdated has a worker of an earlier release tell its volunteer to upgrade, and notes which machine it says it is.
// It waits for the worker to hang up, since a reset could overtake the frame.
func (p *placer) turnAwayOutdated(conn *tls.Conn) {
	defer func() { _ = conn.NetConn().Close() }()
	_ = conn.SetDeadline(time.Now().Add(staleHello)) // the write reports a closed connection
	if _, err := conn.Write(wire.KindUpgrade.Append(nil)); err != nil {
		return
	}
	if frames, err := wire.NewReader(conn, 0, freeBytes).Next(); err == nil && len(frames) > 0 {
		var hello wire.Hello
		if kind, body := frames.Pop(); kind == wire.KindHello && hello.Decode(body) == nil {
			p.outdated.mu.Lock()
			p.outdated.machines = append(p.outdated.machines, hello.Machine)
			p.outdated.mu.Unlock()
		}
	}
	_, _ = io.CopyN(io.Discard, conn, freeBytes)
}

// reportOutdated tells the directory's leader who has been turned away. A report that is lost is made good when they dial again.
func (p *placer) reportOutdated() {
	for o := &p.outdated; sleep.For(p.ctx, outdatedEvery); {
		o.mu.Lock()
		machines := o.machines
		o.handshakes, o.machines = 0, nil
		o.mu.Unlock()
		if leader := p.board.directoryLeader(); len(machines) > 0 && leader != nil {
			ctx, cancel := context.WithTimeout(p.ctx, outdatedEvery)
			rollcall.ReportOutdated(ctx, p.relay.client, leader.address, machines)
			cancel()
		}
	}
}
