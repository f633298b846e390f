package placer

import (
	"crypto/tls"
	"io"
	"net/http"

	"capline/internal/proto/rollcall"
)

// A placer's links show only that it reaches the ledgers. That it can be reached in turn is shown by a first visitor:
// a customer or a machine. Until one has come, `cluster status` calls the public addresses and asks who answers.

func (p *placer) noteCallers(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+rollcall.NamePath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, p.relay.name) })
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		p.relay.visited.Store(true)
		next.ServeHTTP(w, r)
	})
	return mux
}

func (p *placer) noteMachine(conn *tls.Conn) {
	p.relay.visited.Store(true)
	p.serveMachine(conn)
}
