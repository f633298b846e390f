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

// A pace watches whether a host keeps up. It counts only the time in which the host ran none of this process, or kept a log waiting.
// Lateness that the ledger's own work causes is no reason to move: it would do the same to the next leader. See journal/slow-ledgers.md.
type pace struct {
	mu   sync.Mutex
	last beat
	owed time.Duration
	// firstFall and lastFall bound the present spell of falling behind, in which it lost this much time.
	firstFall, lastFall time.Time
	lost                time.Duration
}

// A beat is what a host sees at one tick.
type beat struct {
	at   time.Time
	late time.Duration
	// used is all the processor time that the process has had.
	used     time.Duration
	diskLate bool
}

func (p *pace) tick(b beat) wire.Handicap {
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := min(b.at.Sub(p.last.at), b.late+core.TickInterval)
	lost := max(0, min(b.late, elapsed-(b.used-p.last.used)))
	p.last = b
	switch {
	case b.diskLate:
		lost = elapsed
	case lost < core.TickInterval:
		lost = 0
	}
	if p.onProbation(b.at) {
		p.lost += lost
	} else {
		p.firstFall, p.lost = b.at, 0
	}
	p.owed = max(0, p.owed+lost-elapsed/forgivenOneIn)
	if p.owed > mostOwed {
		p.owed, p.lastFall = 0, b.at
	}
	return p.handicap(b.at)
}

// handicap is Slow only from a second stall, since a handover costs about as much as one.
func (p *pace) handicap(now time.Time) wire.Handicap {
	switch {
	case !p.onProbation(now):
		return wire.Well
	case p.lastFall.Sub(p.firstFall) < oneStall:
		return wire.Strained
	}
	return wire.Slow
}

func (p *pace) onProbation(now time.Time) bool { return now.Sub(p.lastFall) < probation }

// Slowness describes a host that keeps falling behind.
type Slowness struct {
	// Lost is the time that it has waited for its processor or disk, within the last Span.
	Lost, Span time.Duration
}

func (p *pace) slowness(now time.Time) Slowness {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.handicap(now) != wire.Slow {
		return Slowness{}
	}
	return Slowness{p.lost, now.Sub(p.firstFall)}
}

// Slowness is zero unless this host keeps falling behind.
func (h *Host) Slowness() Slowness { return h.pace.slowness(time.Now()) }
