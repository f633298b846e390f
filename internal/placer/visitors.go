package placer

import (
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/pack"
	"capline/internal/proto/rollcall"
)

// A placer's links show only that it reaches the ledgers. That it can be reached in turn is shown by its visitors:
// customers and machines. While it has none, `cluster status` calls the public addresses and asks who answers.

// visitLasts outlasts a worker's restart, and the gaps between a waiting customer's calls.
const visitLasts = 2 * time.Minute

// visitors is what a placer knows of being reached.
type visitors struct {
	mu sync.Mutex
	// calls counts those that are open.
	calls int
	last  time.Time
}

func (v *visitors) note(calls int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.calls, v.last = v.calls+calls, time.Now()
}

// isVisited reports whether the placer has a customer or a machine, or lately had.
func (p *placer) isVisited() bool {
	p.board.mu.Lock()
	machines := len(p.board.sessions.all)
	p.board.mu.Unlock()
	v := &p.visitors
	if machines > 0 {
		v.note(0)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.calls > 0 || time.Since(v.last) < visitLasts
}

// noteCallers does not count a request for any other path, such as a load balancer's check.
func (p *placer) noteCallers(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+rollcall.NamePath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, p.relay.name) })
	for _, path := range []string{api.CallPath, pack.UploadRoot} {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			p.visitors.note(1)
			defer p.visitors.note(-1)
			next.ServeHTTP(w, r)
		})
	}
	mux.Handle("/", next)
	return mux
}

func (p *placer) noteMachine(conn *tls.Conn) {
	p.visitors.note(0)
	p.serveMachine(conn)
}
