package peers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"capline/internal/overdue"
	"capline/internal/placer/supply"
)

const (
	// loansAtOnce bounds the memory that one peer's answers can take.
	loansAtOnce = 64
	lateLoan    = 2 * time.Second
	shunFor     = time.Hour
)

// A peer is another placer.
type peer struct {
	address netip.AddrPort
	seed    uint64
	config  *Config
	loans   chan struct{}

	seat         atomic.Pointer[seat]
	shunnedUntil atomic.Pointer[time.Time]
	lateLoans    overdue.Counter
	// The Circle's Run owns these.
	namedAt, benchedUntil time.Time
}

// A seat lasts while a peer keeps stripes. Whoever waits for the peer stops when it ends.
type seat struct {
	ctx context.Context
	end context.CancelFunc
}

func newPeer(address netip.AddrPort, config *Config) *peer {
	return &peer{address: address, seed: seedOf(address), config: config, loans: make(chan struct{}, loansAtOnce)}
}

// term returns the context of the peer's seat, or nil if it has none.
func (p *peer) term() context.Context {
	if s := p.seat.Load(); s != nil {
		return s.ctx
	}
	return nil
}

func (p *peer) unseat() {
	if s := p.seat.Swap(nil); s != nil {
		s.end()
	}
}

// check seats the peer if it may keep stripes and answers, and unseats it otherwise.
func (p *peer) check(ctx context.Context) {
	if p.shunned() || p.benched() {
		p.unseat()
		return
	}
	asking, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	reply, err := p.post(asking, checkPath, nil)
	if err != nil {
		p.unseat()
		return
	}
	if _ = reply.Body.Close(); p.term() == nil {
		s := new(seat)
		s.ctx, s.end = context.WithCancel(ctx)
		p.seat.Store(s)
	}
}

func (p *peer) benched() bool { return time.Now().Before(p.benchedUntil) }

func (p *peer) shunned() bool {
	until := p.shunnedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// Shun implements supply.Keeper.
func (p *peer) Shun(reason string) {
	p.shunnedUntil.Store(new(time.Now().Add(shunFor)))
	p.unseat()
	p.config.Log.Error("another placer misbehaves, and is not asked for input for an hour: repair it, or shut it out", "placer", p.address, "reason", reason)
}

// Lend implements supply.Keeper. A peer that fails loses its seat until it next passes a check.
func (p *peer) Lend(ctx context.Context, dst []byte, job supply.Job, groups []uint32) ([]byte, error) {
	term := p.term()
	if term == nil {
		return dst, errors.New("the placer does not answer")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(term, cancel)()
	select {
	case p.loans <- struct{}{}:
		defer func() { <-p.loans }()
	case <-ctx.Done():
		return dst, ctx.Err()
	}
	defer p.lateLoans.Watch(lateLoan)()
	full, err := p.borrow(ctx, dst, job, groups)
	if err != nil && ctx.Err() == nil {
		p.unseat()
	}
	return full, err
}

func (p *peer) borrow(ctx context.Context, dst []byte, job supply.Job, groups []uint32) ([]byte, error) {
	reply, err := p.post(ctx, lendPath, appendLoan(nil, job, groups))
	if err != nil {
		return dst, err
	}
	defer func() { _ = reply.Body.Close() }()
	return appendBody(dst, reply.Body, reply.ContentLength, maxLent)
}

func (p *peer) post(ctx context.Context, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+p.address.String()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	reply, err := p.config.Client.Do(request)
	if err == nil && reply.StatusCode != http.StatusOK {
		_ = reply.Body.Close()
		return nil, fmt.Errorf("placer %s answered %s", p.address, reply.Status)
	}
	return reply, err
}
