package poll_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/placer/poll"
)

// A collector keeps what it reads, and rests after every read that starts with restByte.
type collector struct {
	conn  poll.Conn
	got   []byte
	reads chan struct{}
	ended chan error
}

const restByte = 'z'

func (c *collector) Receive() (time.Duration, error) {
	for p := make([]byte, 1000); ; {
		n, err := c.conn.Read(p)
		if c.got = append(c.got, p[:n]...); err != nil {
			return 0, err
		}
		select {
		case c.reads <- struct{}{}:
		default:
		}
		if p[0] == restByte {
			return time.Millisecond, nil
		}
	}
}

func (c *collector) End(err error) { c.ended <- err }

type rig struct {
	t        *testing.T
	poller   *poll.Poller
	listener net.Listener
	stop     func()
	// plain hides the sockets, so that they get what systems without epoll do.
	plain bool
}

func bothWays(t *testing.T, test func(*testing.T, *rig)) {
	for name, plain := range map[string]bool{"polled": false, "plain": true} {
		t.Run(name, func(t *testing.T) {
			r := &rig{t: t, poller: must.Get(poll.New()), listener: must.Get(net.Listen("tcp", "127.0.0.1:0")), plain: plain}
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { r.poller.Run(ctx, func(round func()) time.Duration { round(); return 2 * time.Millisecond }) })
			r.stop = func() {
				cancel()
				running.Wait()
			}
			defer r.stop()
			defer func() { _ = r.listener.Close() }()
			test(t, r)
		})
	}
}

func (r *rig) pair() (near, far net.Conn) {
	far = must.Get(net.Dial("tcp", r.listener.Addr().String()))
	near = must.Get(r.listener.Accept())
	r.t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func (r *rig) adopt(near net.Conn) *collector {
	if r.plain {
		near = struct{ net.Conn }{near}
	}
	c := &collector{conn: r.poller.Adopt(near), reads: make(chan struct{}, 1), ended: make(chan error, 2)}
	c.conn.Start(c)
	return c
}

func noise(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func TestEveryByteAndTheEndArriveHoweverTheyAreCut(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		var all sync.WaitGroup
		for seed := range uint64(300) {
			random := rand.New(rand.NewPCG(seed, 0))
			near, far := r.pair()
			data := noise(seed, 1<<random.IntN(19))
			early := random.IntN(min(len(data), 3000))
			must.Get(far.Write(data[:early])) // before the poller has it
			c := r.adopt(near)
			all.Go(func() {
				for rest := data[early:]; len(rest) > 0; time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond) {
					rest = rest[must.Get(far.Write(rest[:1+random.IntN(len(rest))])):]
				}
				_ = far.Close()
				if err := <-c.ended; !errors.Is(err, io.EOF) || !bytes.Equal(c.got, data) {
					t.Errorf("seed %d: got %d bytes of %d, and %v", seed, len(c.got), len(data), err)
				}
			})
		}
		all.Wait()
	})
}

func TestNoMessageIsMissedAsThePollerFallsAsleep(t *testing.T) {
	bothWays(t, func(_ *testing.T, r *rig) {
		near, far := r.pair()
		c := r.adopt(near)
		for i := range 300 {
			must.Get(far.Write([]byte{1}))
			<-c.reads
			time.Sleep(2 * time.Millisecond * time.Duration(i) / 150)
		}
	})
}

func TestAWriteWaitsForItsReaderUntilItsDeadlineOrAClose(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		near, far := r.pair()
		c, data := r.adopt(near), noise(1, 48<<20) // more than the kernel's buffers take
		sent := c.conn.Offer(data)
		_ = c.conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		n, err := c.conn.Write(data[sent:])
		if sent += n; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a write that nobody reads gave %v", err)
		}
		_ = c.conn.SetWriteDeadline(time.Time{})
		failed := make(chan error)
		go func() {
			must.Get(c.conn.Write(data[sent:]))
			_, err := c.conn.Write(data)
			failed <- err
		}()
		got := make([]byte, len(data)+1)
		if must.Get(io.ReadFull(far, got)); !bytes.Equal(got[:len(data)], data) {
			t.Error("the bytes differ")
		}
		_ = c.conn.Close()
		if err := <-failed; !errors.Is(err, net.ErrClosed) {
			t.Errorf("a write to a closed connection gave %v", err)
		}
	})
}

func TestAConnectionEndsOnceAtItsDeadlineOrAClose(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		for name, end := range map[string]func(net.Conn){
			"deadline": func(conn net.Conn) { _ = conn.SetReadDeadline(time.Now().Add(time.Millisecond)) },
			"close":    func(conn net.Conn) { _, _ = conn.Close(), conn.Close() },
		} {
			near, far := r.pair()
			c := r.adopt(near)
			end(c.conn)
			if err := <-c.ended; err == nil {
				t.Errorf("%s: the connection ended for no reason", name)
			}
			// The next connection most likely gets the same descriptor.
			nextNear, nextFar := r.pair()
			next := r.adopt(nextNear)
			c.conn.Offer([]byte("stale"))
			_, _ = c.conn.Close(), next.conn.Close()
			for _, peer := range []net.Conn{far, nextFar} {
				if got := must.Get(io.ReadAll(peer)); len(got) > 0 || len(c.ended) > 0 {
					t.Errorf("%s: a peer got %q, and the handler was ended %d more times", name, got, len(c.ended))
				}
			}
		}
	})
}
