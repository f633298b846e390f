// Package poll serves many connections that are seldom heard from.
//
// Go's usual goroutine for each connection costs a stack, a wake-up for each message, and a second read that finds
// nothing. On Linux a Poller instead goes round the connections that have bytes, as often as its caller says,
// so that one wake-up serves them all. Elsewhere it falls back on a goroutine for each.
package poll

import (
	"net"
	"runtime"
	"time"
)

// ErrDrained is what a Conn's Read returns in place of waiting. It is temporary, so crypto/tls can read on after it.
var ErrDrained error = drained{}

type drained struct{}

func (drained) Error() string   { return "nothing more to read for now" }
func (drained) Timeout() bool   { return true }
func (drained) Temporary() bool { return true }

// A Handler reads one connection. Its methods are never called at once, and must wait for nothing but Read.
type Handler interface {
	// Receive reads until it meets an error, which it returns, or until it wants to rest, if only for no time.
	// Unless the error is ErrDrained, the connection ends.
	Receive() (rest time.Duration, err error)
	// End is called once, when the connection has been closed.
	End(err error)
}

// A Conn is a connection that a Poller has adopted. Only its Handler may read it.
type Conn interface {
	net.Conn
	// Start hands the connection to its handler. It must be called, once.
	Start(Handler)
	// Offer writes as much of p as it can without waiting. It ignores errors, which Write will meet again.
	Offer(p []byte) int
}

// GiveWay is for a loop over many machines, which passes its index. A customer's call or a loan of input goes through
// a dozen goroutines, and at a starved placer each would wait for a whole time slice of every such loop.
func GiveWay(index int) {
	const machinesPerTurn = 32
	if index%machinesPerTurn == machinesPerTurn-1 {
		runtime.Gosched()
	}
}

// A plainConn has a goroutine of its own, and its Read waits.
type plainConn struct{ net.Conn }

func (plainConn) Offer([]byte) int { return 0 }

func (c plainConn) Start(handler Handler) {
	go func() {
		rest, err := handler.Receive()
		for ; err == nil; rest, err = handler.Receive() {
			time.Sleep(rest)
		}
		_ = c.Close()
		handler.End(err)
	}()
}
