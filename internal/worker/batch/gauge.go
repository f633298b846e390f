package batch

import (
	"sync"

	"capline/internal/worker/tensorop"
)

// ProcessorSeats is the most documents that share a core. More gain little, and each takes a sandbox's memory.
const ProcessorSeats = 8

// seatCost is about what starting a further sandbox takes, as a tensorop.Cost counts.
const seatCost = 1e11

// A Gauge learns from a model's lists whether batching them would spare a processor much. It does for generating, and for
// short documents. For long ones it would only make each wait for the others. The zero value has seen none.
//
// Nobody knows how many documents will follow. So a further seat opens each time that as much has gone in waiting for
// weights as its sandbox will cost, and a small job starts few.
type Gauge struct {
	mu     sync.Mutex
	lately tensorop.Cost
	pays   bool
	waited float64
	// opened is closed when it next has more seats.
	opened chan struct{}
}

// Note counts a list. In whether batching pays, each thousand lists count for about a third of the next.
func (g *Gauge) Note(c tensorop.Cost) {
	const kept, begins, ends = 0.999, 0.5, 0.25
	g.mu.Lock()
	defer g.mu.Unlock()
	before := g.seats()
	g.lately, g.waited = tensorop.Cost{Own: kept*g.lately.Own + c.Own, Shared: kept*g.lately.Shared + c.Shared}, g.waited+c.Shared
	g.pays = g.lately.Shared > begins*g.lately.Own || g.pays && g.lately.Shared > ends*g.lately.Own
	if g.seats() > before && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *Gauge) seats() int {
	if !g.pays {
		return 1
	}
	return int(min(1+g.waited/seatCost, ProcessorSeats))
}

// Seats is how many documents should share a core. If there may be more, opened is closed once there are. A nil Gauge has one.
func (g *Gauge) Seats() (seats int, opened <-chan struct{}) {
	if g == nil {
		return 1, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if seats = g.seats(); seats == ProcessorSeats {
		return seats, nil
	} else if g.opened == nil {
		g.opened = make(chan struct{})
	}
	return seats, g.opened
}
