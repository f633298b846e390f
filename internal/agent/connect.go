package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"capline/internal/pki"
	"capline/internal/sleep"
	"capline/internal/wire"
)

const (
	// The pause before another connection is random, up to a bound that doubles between these.
	shortestPause, longestPause = 100 * time.Millisecond, 2 * time.Second
	// A placer is given a time to answer that doubles between these while connections keep failing,
	// so that a fleet does not worsen an overload by starting over.
	leastPatience, mostPatience = 2500 * time.Millisecond, 30 * time.Second
	// awayFromHome is about how long a machine stays with a placer other than its first choice.
	// Without it, a placer that had been restarted would get no machines.
	awayFromHome = 10 * time.Minute
	// readBuffer holds any frame of a hand of small groups.
	readBuffer = 4 << 10
)

var errRefused = errors.New("the ledger refused this machine's secret")

// backOff doubles least for each doubling, up to most.
func backOff(least, most time.Duration, doublings int) time.Duration {
	return min(least<<min(doublings, 16), most)
}

// jitter returns between a half and one and a half of d.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// rounds is how many times every placer has been tried since the ledger last answered. The caller holds the lock.
func (a *Agent) rounds() int { return a.troubles / len(a.token.Addrs) }

// stayConnected goes from placer to placer, in an order of its own, until ctx ends or the agent cannot go on.
func (a *Agent) stayConnected(ctx context.Context) error {
	order := rand.Perm(len(a.token.Addrs))
	// A refused dial is no sign of overload, so only connections that timed out add to the patience.
	for turn, timeouts := 0, 0; ctx.Err() == nil; turn++ {
		address := a.token.Addrs[order[turn%len(order)]]
		l := &link{address: address, patience: backOff(leastPatience, mostPatience, timeouts/len(order)), homeAt: never}
		if turn%len(order) != 0 {
			l.homeAt = a.now() + jitter(awayFromHome)
		}
		online, err := a.visit(ctx, l)
		if ctx.Err() != nil {
			break
		}
		if online {
			timeouts = 0
		}
		if errors.Is(err, errHomesick) {
			turn = -1
			continue
		}
		if errors.Is(err, errSilent) || errors.Is(err, errCutOff) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
			timeouts++
		}
		if errors.Is(err, errRefused) {
			if err := a.enrollAgain(ctx); err != nil {
				return err
			}
		}
		sleep.For(ctx, a.noteTrouble(address, err))
	}
	return ctx.Err()
}

// noteTrouble counts a failed connection, and returns how long to pause before the next.
func (a *Agent) noteTrouble(address string, err error) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.troubles++; a.troubles&(a.troubles-1) == 0 { // a long outage logs ever less often
		a.log.Warn("no connection to the cluster; still trying", "placer", address, "reason", err)
	}
	return rand.N(backOff(shortestPause, longestPause, a.rounds()))
}

// visit runs one connection until it fails, and reports whether the ledger ever answered on it.
func (a *Agent) visit(ctx context.Context, l *link) (online bool, err error) {
	conn, err := a.dial(ctx, l.address, l.patience)
	if err != nil {
		return false, err
	}
	hangUp := func() { _ = conn.NetConn().Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	l.conn = conn
	a.change(func() { a.attach(l) })
	defer a.change(a.detach)
	for frames := wire.NewReader(l, readBuffer, wire.MaxReplyFrame); ; {
		batch, err := frames.Next()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil // the alarm
		}
		if online, err = a.receive(batch, err); err != nil {
			return online, err
		}
	}
}

// dial connects to a placer. The handshake runs on a goroutine of its own, whose large stack is then freed.
func (a *Agent) dial(ctx context.Context, address string, patience time.Duration) (conn *tls.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		var raw net.Conn
		if raw, err = pki.DialTCP(ctx, address); err != nil {
			return
		}
		if wrap := a.config.Hooks.WrapConn; wrap != nil {
			raw = wrap(raw)
		}
		conn = tls.Client(raw, a.token.Cluster.CA.Client().TLS(pki.Placer, wire.MachineProtocol))
		if err = conn.HandshakeContext(ctx); err != nil {
			_ = raw.Close()
		}
	}()
	<-done
	return conn, err
}

// SendVia sends a copy of a request through another placer, on a connection of its own, and waits for the answer.
// The ledger treats copies as one request, so at most one of them draws.
func (a *Agent) SendVia(ctx context.Context, placer string, request wire.Request) error {
	asked := time.Now()
	conn, err := a.dial(ctx, placer, mostPatience)
	if err != nil {
		return err
	}
	hangUp := func() { _ = conn.NetConn().Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	a.mu.Lock()
	hello := a.hello()
	a.mu.Unlock()
	request.Bounceable = false
	if _, err := conn.Write(request.Append(hello.Append(nil))); err != nil {
		return err
	}
	for frames := wire.NewReader(conn, readBuffer, wire.MaxReplyFrame); ; {
		batch, err := frames.Next()
		if err != nil {
			return err
		}
		for kind, body := range batch.All() {
			if kind == wire.KindAnswer {
				return a.takeCopy(body, request.Sealed, asked)
			}
		}
	}
}

func (a *Agent) takeCopy(body, request []byte, asked time.Time) error {
	var answer wire.Answer
	if err := answer.Decode(body); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	reply, err := a.openReply(request, answer.Sealed, asked)
	if l := a.findLane(answer.Shard); err == nil && l != nil && len(reply.Grants) > 0 && reply.Seq > l.spent {
		l.unsearched = true // the copy drew, and the first may have been bounced
		a.advance(a.now())
	}
	return err
}
