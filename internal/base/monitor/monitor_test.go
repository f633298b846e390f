package monitor

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"capline/internal/base/must"
)

// A census counts the connections that a server has open, and the most that it has had.
type census struct {
	net.Listener
	mu   sync.Mutex
	open map[net.Conn]bool
	most int
}

type counted struct {
	net.Conn
	census *census
}

func (c *census) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[conn] = true
	c.most = max(c.most, len(c.open))
	return counted{conn, c}, nil
}

func (c counted) Close() error {
	c.census.mu.Lock()
	defer c.census.mu.Unlock()
	delete(c.census.open, c.Conn)
	return c.Conn.Close()
}

func TestConnectionsThatAreNeverClosedTakeFewFilesAndKeepOutNoCheck(t *testing.T) {
	listener := &census{Listener: must.Get(net.Listen("tcp", "127.0.0.1:0")), open: map[net.Conn]bool{}}
	defer serve(listener, check(func() error { return nil }))()
	dial := func() net.Conn {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	for range mostConnections {
		dial()
	}
	for answered := 0; answered < 2*mostConnections; {
		conn := dial()
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: monitor\r\n\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil { // If this process stalls, the connection may count as silent.
			_ = answer.Body.Close()
			answered++
		}
	}
	listener.mu.Lock()
	defer listener.mu.Unlock()
	if listener.most > mostConnections+1 {
		t.Errorf("it had %d connections open", listener.most)
	}
}
