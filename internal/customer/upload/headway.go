package upload

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

// slowestUpload, in bytes a second, bounds how long a placer can hold an upload by claiming headway. An honest one gives up sooner.
const slowestUpload = 4 << 10

// A watchedBody feeds a watchdog as it is read, and whenever the placer says that more of it has arrived.
type watchedBody struct {
	mu       sync.Mutex
	rest     []byte
	stall    time.Duration
	watchdog *time.Timer
	// believedUntil is when the placer's word stops counting.
	believedUntil time.Time
	socket        *net.TCPConn
}

func watch(data []byte, stall time.Duration, giveUp func()) *watchedBody {
	b := &watchedBody{rest: data, stall: stall, believedUntil: time.Now().Add(stall + time.Duration(len(data))*time.Second/slowestUpload)}
	b.watchdog = time.AfterFunc(stall, func() {
		b.dropUnsent()
		giveUp()
	})
	return b
}

func (b *watchedBody) trace() *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			b.mu.Lock()
			defer b.mu.Unlock()
			if secured, isTLS := info.Conn.(*tls.Conn); isTLS {
				b.socket, _ = secured.NetConn().(*net.TCPConn)
			}
		},
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			b.mu.Lock()
			defer b.mu.Unlock()
			if time.Now().Before(b.believedUntil) {
				b.watchdog.Reset(b.stall)
			}
			return nil
		},
	}
}

// dropUnsent keeps the system from filling the link with the rest of an upload that was given up, beside its repeat.
func (b *watchedBody) dropUnsent() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.socket != nil {
		_ = b.socket.SetLinger(0) // It fails only if it is closed already.
	}
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p, b.rest)
	b.rest = b.rest[n:]
	b.watchdog.Reset(b.stall)
	return n, nil
}

// detach lets go of the data. The HTTP transport may read on after a request has failed,
// and by then the buffer may hold another job's pack.
func (b *watchedBody) detach() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rest, b.socket, b.believedUntil = nil, nil, time.Time{}
	b.watchdog.Stop()
}
