package gate

import (
	"slices"
	"sync"

	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// maxScreenedBytes bounds the reports that a shard is screening, apart from its queue, which junk must not fill.
const (
	maxScreenedBytes = 32 << 20
	reportOverhead   = 128
)

// A suspect is a request with reports and no pass: a resend, the first after a lost entry, or junk.
//
// It waits outside the log for the shard's next entry, and goes in with only its reports on the machine's open hand.
// That entry commits after the request came, so the state then has every hand that the machine can have been sent,
// even by a leader that this node had not heard of.
type suspect struct {
	turn       turn
	machine    ident.Machine
	enrollment ident.Enrollment
	request    exchange.Request
}

// screening has the machines with a suspect that is not answered yet. Each gets one at a time,
// or any number of copies would be checked against a hand before the first had closed it.
type screening struct {
	mu    sync.Mutex
	sizes map[ident.Machine]int
	bytes int
}

func (sc *screening) begin(machine ident.Machine, size int) bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if _, busy := sc.sizes[machine]; busy || sc.bytes+size > maxScreenedBytes {
		return false
	}
	sc.sizes[machine] = size
	sc.bytes += size
	return true
}

func (sc *screening) end(machine ident.Machine) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.bytes -= sc.sizes[machine]
	delete(sc.sizes, machine)
}

// detain keeps a copy of a suspect for the next entry, and reports whether there was room.
func (s *Shard) detain(su suspect) bool {
	size := 0
	for i := range su.request.Reports {
		size += reportOverhead + len(su.request.Reports[i].Sealed)
	}
	if !s.screening.begin(su.machine, size) {
		return false
	}
	su.request.Reports = slices.Clone(su.request.Reports)
	for i := range su.request.Reports {
		su.request.Reports[i].Sealed = slices.Clone(su.request.Reports[i].Sealed)
	}
	if !s.enqueue(&batch{suspects: []suspect{su}}) {
		s.screening.end(su.machine)
		return false
	}
	return true
}

// screen trims a suspect and queues its turn, if its entry committed. Otherwise the placer is to send it again.
func (s *Shard) screen(su *suspect, committed bool) {
	if committed {
		s.gate.metrics.sifted.Add(float64(s.state.Trim(su.machine, &su.request)))
		steps := shard.AppendTurn(nil, su.machine, su.enrollment, &su.request)
		if s.enqueue(&batch{steps: steps, turns: []turn{su.turn}, screened: []ident.Machine{su.machine}}) {
			return
		}
	}
	s.screening.end(su.machine)
	s.gate.metrics.retries.Inc()
	su.turn.out.Send((&wire.Verdict{ID: su.turn.id, Status: wire.Retry}).Append(nil))
}
