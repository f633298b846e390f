package batch

import (
	"context"
	"slices"
	"sync"

	"capline/internal/proto/ident"
	"capline/internal/worker/tensorop"
)

// A Gate admits calls to the cores of a machine that has no runner, such as a customer's own. Each core has a batcher,
// and so has the device. A call gets a core to itself while there is one.
type Gate struct {
	cores  int
	device Device
	// head holds a token for the call that is next. The others wait for it in order.
	head chan struct{}
	// left wakes that call.
	left chan struct{}

	mu sync.Mutex
	// The last batcher is the device's. seated counts the calls of each, and calls those of all.
	batchers []*Batcher
	seated   []int
	calls    int
}

// NewGate returns one whose back ends get the values of ctx. The device may be nil.
func NewGate(ctx context.Context, cores int, device Device) *Gate {
	g := &Gate{cores: cores, device: device, head: make(chan struct{}, 1), left: make(chan struct{}, 1), seated: make([]int, cores+1)}
	for range cores {
		g.batchers = append(g.batchers, New(ctx, nil))
	}
	g.batchers = append(g.batchers, New(ctx, device))
	g.batchers[cores].SetCores(cores)
	return g
}

// A Caller is a module that has a workspace, in one job.
type Caller struct {
	Job   ident.Job
	Model *tensorop.Model
	Gauge *Gauge
}

// DeviceSeats is how many of its calls a device wants. That may be nil.
func (c Caller) DeviceSeats(d Device) int {
	if d == nil || c.Model == nil {
		return 0
	}
	return d.Seats(c.Job, c.Model)
}

// MostSeats is the most calls that the gate would now admit.
func (g *Gate) MostSeats(c Caller) int { return max(c.DeviceSeats(g.device), g.cores*ProcessorSeats) }

// Enter waits for a seat, and until the calls are fewer than most or than the cores. It returns the context for the call.
func (g *Gate) Enter(ctx context.Context, c Caller, most int) (_ context.Context, leave func(), _ error) {
	select {
	case g.head <- struct{}{}:
		defer func() { <-g.head }()
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	}
	for {
		seats, opened := c.Gauge.Seats()
		if i := g.take(seats, c.DeviceSeats(g.device), most); i >= 0 {
			return With(ctx, g.batchers[i]), func() { g.leave(i) }, nil
		}
		select {
		case <-g.left:
		case <-opened:
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
}

// take returns the batcher that has a seat, or -1.
func (g *Gate) take(seats, deviceSeats, most int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.seated, slices.Min(g.seated[:g.cores]))
	if deviceSeats > 0 {
		i, seats = g.cores, deviceSeats
	}
	if g.seated[i] >= seats || g.calls >= max(most, g.cores) {
		return -1
	}
	g.seated[i]++
	g.calls++
	return i
}

func (g *Gate) leave(i int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seated[i]--
	g.calls--
	select {
	case g.left <- struct{}{}:
	default:
	}
}
