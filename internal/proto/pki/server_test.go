package pki

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"capline/internal/base/lobby"
)

func TestSilentAndIdleStrangersMakeWayForANewcomer(t *testing.T) {
	const places = 4
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	addr, client := listener.Addr().String(), ours.Root().Client()
	server := Server{Credential: must(ours.Credential(Placer)), HTTP: http.NotFoundHandler(), Strangers: lobby.New(places), Logger: slog.New(slog.DiscardHandler)}
	go func() { _ = server.Serve(t.Context(), listener) }()
	call := func() (net.Conn, error) {
		conn, err := client.Dial(t.Context(), addr, Placer, protocolHTTP1)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: placer\r\n\r\n")
		_, err = conn.Read(make([]byte, 1<<10))
		return conn, err
	}
	var silent []net.Conn
	for range places {
		silent = append(silent, must(net.Dial("tcp", addr)))
		defer func(conn net.Conn) { _ = conn.Close() }(silent[len(silent)-1])
	}
	closed := make(chan struct{}, 3*places)
	for served := 0; served < 3*places; {
		if conn, err := call(); err == nil { // If this process stalls, the connection may count as silent.
			served++
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				closed <- struct{}{}
			}()
		}
	}
	// Far sooner than an idle connection's time runs out, all but a few have been closed.
	for range places {
		select {
		case <-closed:
		case <-time.After(idleTimeout / 2):
			t.Fatal("idle connections are kept past the limit")
		}
	}
	if _, err := silent[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the first silent connection got %v", err)
	}
}
