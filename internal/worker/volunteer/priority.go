package volunteer

import (
	"log/slog"
	"sync"
	"sync/atomic"
)

// A priority is that of the worker's process and of its session.
type priority struct {
	log *slog.Logger
	// stuck is set while the system keeps the process low against the volunteer's wish.
	stuck atomic.Bool

	mu sync.Mutex
	// These two are nil unless it is low.
	restoreProcess, restoreSession func() error
}

func (p *priority) set(low bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if low == (p.restoreProcess != nil) {
		return
	}
	if !low {
		p.releaseSession()
		p.stuck.Store(p.restoreProcess() != nil)
		p.restoreProcess = nil
		return
	}
	p.stuck.Store(false)
	var err error
	p.restoreProcess, err = lowerPriority()
	if err != nil {
		p.log.Warn("cannot lower the worker's priority", "error", err)
	}
	p.restoreSession, err = lowerSession()
	if err != nil {
		p.log.Warn("cannot lower the priority of the worker's session", "error", err)
	}
}

// close restores the session, which outlasts the worker.
func (p *priority) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.releaseSession()
}

func (p *priority) releaseSession() {
	if p.restoreSession == nil {
		return
	}
	if err := p.restoreSession(); err != nil {
		p.log.Warn("cannot restore the priority of the worker's session", "error", err)
	}
	p.restoreSession = nil
}
