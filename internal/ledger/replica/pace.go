package replica

import (
	"sync"
	"time"

	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/wire"
)

const (
	// slowWrite is how long a write to a log may take before the time counts as lost.
	slowWrite = 250 * time.Millisecond
	// A host may lose one part in forgivenOneIn of its time. It falls behind when it has lost mostOwed more than that,
	// which any freeze does that is long enough to cost it an election.
	forgivenOneIn = 5
	mostOwed      = 500 * time.Millisecond
	// probation is how long a host must then keep up before it is handed the lead again.
	probation = time.Minute
	// Falls that are closer together than oneStall are of one stall.
	oneStall = 2 * time.Second
)

// A pace watches whether a host keeps up. It counts only the time that the host loses waiting for a processor or a disk,
// and not the length of its queues: work that makes one leader late would do the same to the next. See journal/slow-ledgers.md.
type pace struct {
	mu       sync.Mutex
	tickedAt time.Time
	owed     time.Duration
	// firstFall and lastFall bound the present spell of falling behind, in which it lost this much time.
	firstFall, lastFall time.Time
	lost                time.Duration
}

// tick is given how late a tick came, and whether a log's write was overdue at it.
func (p *pace) tick(now time.Time, late time.Duration, diskLate bool) wire.Handicap {
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := min(now.Sub(p.tickedAt), late+core.TickInterval)
	p.tickedAt = now
	switch {
	case diskLate:
		late = elapsed
	case late < core.TickInterval: // a busy process is this late
		late = 0
	}
	if !p.onProbation(now) {
		p.firstFall, p.lost = now, 0
	} else {
		p.lost += late
	}
	if p.owed = max(0, p.owed+late-elapsed/forgivenOneIn); p.owed > mostOwed {
		p.owed, p.lastFall = 0, now
	}
	switch {
	case p.onProbation(now):
		return wire.Slow
	case p.owed > mostOwed/4:
		return wire.Strained
	}
	return wire.Well
}

func (p *pace) onProbation(now time.Time) bool { return now.Sub(p.lastFall) < probation }

// Slowness describes a host that keeps falling behind.
type Slowness struct {
	// Lost is the time that it has waited for its processor or disk, within the last Span.
	Lost, Span time.Duration
}

// slowness is zero until a second stall, since one alone says little to an operator.
func (p *pace) slowness(now time.Time) Slowness {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.onProbation(now) || p.lastFall.Sub(p.firstFall) < oneStall {
		return Slowness{}
	}
	return Slowness{p.lost, now.Sub(p.firstFall)}
}

// Slowness is zero unless this host keeps falling behind.
func (h *Host) Slowness() Slowness { return h.pace.slowness(time.Now()) }
