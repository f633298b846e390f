package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A pipe is an end of a connection in memory, on which a test's clock can stand still.
type pipe struct {
	net.Conn
	out net.Conn
}

func (p pipe) Write(b []byte) (int, error) { return p.out.Write(b) }
func (p pipe) CloseWrite() error           { return p.out.Close() }
func (p pipe) Close() error                { return errors.Join(p.out.Close(), p.Conn.Close()) }

// connect returns the ends of a connection whose TCP handshake is over.
func connect(t *testing.T, l *Link) (machine, placer net.Conn) {
	downIn, downOut := net.Pipe()
	upIn, upOut := net.Pipe()
	machine, placer = l.Carry(pipe{downOut, upIn}), pipe{upOut, downIn}
	t.Cleanup(func() {
		_, _ = machine.Close(), placer.Close()
		time.Sleep(time.Minute)
	})
	time.Sleep(2 * l.delay)
	return machine, placer
}

// transfer returns how long so many bytes take to arrive whole.
func transfer(t *testing.T, from, to net.Conn, size int) time.Duration {
	sent, got, began := make([]byte, size), make([]byte, size), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() { _, _ = from.Write(sent) }()
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(sent, got) {
		t.Errorf("the bytes did not arrive as sent: %v", err)
	}
	return time.Since(began).Round(time.Millisecond)
}

func TestBytesTakeHalfTheRoundTripAndTheirTimeOnTheLine(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		shape    Shape
		size     int
		down, up time.Duration
	}{
		{Shape{}, 100_000, 0, 0},
		{Shape{RTT: 100 * ms}, 10_000_000, 50 * ms, 50 * ms},
		{Shape{DownMbit: 8, UpMbit: 0.8}, 1000, ms, 10 * ms},
		{Shape{RTT: 700 * ms, DownMbit: 80, UpMbit: 8}, 20_000_000, 2350 * ms, 20350 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine, placer := connect(t, New(test.shape))
			if down, up := transfer(t, placer, machine, test.size), transfer(t, machine, placer, test.size); down != test.down || up != test.up {
				t.Errorf("%+v: took %v down and %v up", test, down, up)
			}
		})
	}
}

func TestAMachinesConnectionsShareItsLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, took := New(Shape{DownMbit: 8}), make(chan time.Duration)
		for range 2 {
			machine, placer := connect(t, l)
			go func() { took <- transfer(t, placer, machine, 1_000_000) }()
		}
		if last := max(<-took, <-took); last != 2*time.Second {
			t.Errorf("took %v", last)
		}
	})
}

func TestASlowLinkHoldsTheSenderBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine, placer := connect(t, New(Shape{DownMbit: 8}))
		go func() { _, _ = io.Copy(io.Discard, machine) }()
		began := time.Now()
		if _, err := placer.Write(make([]byte, 2_000_000)); err != nil || time.Since(began) < 1800*time.Millisecond {
			t.Errorf("the write returned %v after %v", err, time.Since(began))
		}
	})
}

func TestADeadlineLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine, placer := connect(t, New(Shape{RTT: 2 * time.Second}))
		_, _ = placer.Write([]byte("key"))
		time.AfterFunc(time.Millisecond, func() { _ = machine.SetReadDeadline(time.Now().Add(time.Millisecond)) })
		got := make([]byte, 3)
		if _, err := machine.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v", err)
		}
		_ = machine.SetReadDeadline(time.Time{})
		if _, err := io.ReadFull(machine, got); err != nil || string(got) != "key" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestWhatWasOnItsWayCanBeReadAfterHangingUp(t *testing.T) {
	for _, shape := range []Shape{{}, {RTT: time.Second, DownMbit: 0.001}} {
		synctest.Test(t, func(t *testing.T) {
			machine, placer := connect(t, New(shape))
			go func() {
				request, _ := io.ReadAll(placer)
				_, _ = placer.Write(bytes.Repeat(request, 100_000))
				_ = placer.Close()
			}()
			_, _ = machine.Write([]byte("ask"))
			_ = machine.Close()
			if _, err := machine.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("a read of the closed connection gave %v", err)
			}
			_ = machine.SetReadDeadline(time.Time{})
			if rest, err := io.ReadAll(machine); len(rest) != 300_000 || err != nil {
				t.Errorf("%+v: got %d bytes and %v", shape, len(rest), err)
			}
		})
	}
}
