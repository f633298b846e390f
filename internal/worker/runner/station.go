package runner

import (
	"context"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/batch"
	"capline/internal/worker/brake"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

// A station is cores that pieces work on. As a rule it is one core, with one piece. Where batching pays, further pieces
// of the same job take seats there, from any of its tasks, and share the cores and their time. It is halted as a whole,
// and gives its cores up with its last piece. The loop's lock guards it.
type station struct {
	stint
	cores, seated int
	// batcher is nil unless its pieces may be batched. They are then all of caller's job.
	batcher  *batch.Batcher
	caller   batch.Caller
	isDevice bool
	// served is the time on a core that a piece has had if it has been there all along, as of countedTo on the stint's clock.
	served, countedTo time.Duration
}

// share brings served up to date, and returns it.
func (s *station) share(now loop.Moment) time.Duration {
	spent := s.spent(now)
	s.served += (spent - s.countedTo) * time.Duration(s.cores) / time.Duration(max(s.seated, 1))
	s.countedTo = spent
	return s.served
}

func (m *Runner) freeSeats(s *station) int {
	if s.isDevice {
		return s.caller.DeviceSeats(m.config.Device) - s.seated
	}
	seats, _ := s.caller.Gauge.Seats()
	return seats - s.seated
}

// stations lists those that have pieces.
func (m *Runner) stations() (all []*station) {
	for _, r := range m.runs {
		for _, p := range r.active {
			if !slices.Contains(all, p.station) {
				all = append(all, p.station)
			}
		}
	}
	return all
}

// stationFor returns where the run's next piece may go, or nil. That is a new station if a core is free, and else the
// emptiest of its job's. What the device takes goes only there, since a processor would keep its task waiting.
// The device has one job at a time.
func (r *run) stationFor() *station {
	m, hasCore := r.runner, r.runner.busy < r.runner.config.Cores
	caller, mayBatch := function.CallerOf(r.program)
	isTaken := m.onDevice != nil && m.onDevice.seated > 0 && m.onDevice.caller.Job != r.task.Job
	if seats := caller.DeviceSeats(m.config.Device); seats > 0 && !isTaken {
		if m.onDevice == nil {
			m.onDevice = &station{isDevice: true, batcher: batch.New(m.loop.Ctx, m.config.Device)}
		}
		if s := m.onDevice; s.seated < seats && (s.seated > 0 || hasCore) {
			s.caller = caller
			return s
		}
		return nil
	}
	if !hasCore {
		return m.emptiestOf(r.task.Job)
	}
	s := &station{cores: r.coresForPiece(), caller: caller}
	if mayBatch {
		s.batcher = batch.New(s.context(m.loop.Ctx), nil)
	}
	return s
}

// emptiestOf returns nil if none of a job's stations has a free seat.
func (m *Runner) emptiestOf(job ident.Job) (emptiest *station) {
	for _, s := range m.stations() {
		if s.batcher != nil && s.caller.Job == job && m.freeSeats(s) > 0 && (emptiest == nil || s.seated < emptiest.seated) {
			emptiest = s
		}
	}
	return emptiest
}

// context has what work at the station obeys.
func (s *station) context(ctx context.Context) context.Context {
	ctx = brake.With(ctx, &s.brake)
	if s.batcher != nil {
		ctx = batch.With(ctx, s.batcher)
	}
	if s.isDevice { // Its cores are for modules.
		return ctx
	}
	return function.WithCores(ctx, s.cores)
}

// seat adds a piece. The device's station takes a further core with each, but leaves the last free to open and end tasks.
func (m *Runner) seat(p *piece, s *station) {
	now := m.loop.Now()
	if s.seated == 0 {
		s.setHalted(false, now)
		s.restart(now)
		s.countedTo, m.busy = 0, m.busy+s.cores
	}
	p.station, p.servedBefore = s, s.share(now)
	s.seated++
	if s.isDevice && (s.cores == 0 || m.busy+1 < m.config.Cores) {
		s.cores, m.busy = s.cores+1, m.busy+1
		s.batcher.SetCores(s.cores)
	}
}

func (m *Runner) unseat(p *piece, now loop.Moment) {
	s := p.station
	s.share(now)
	s.seated--
	if s.seated > 0 {
		m.totals.WorkedAt = now
		return
	}
	m.busy -= s.cores - 1
	m.freeCore(now)
	if s.isDevice {
		s.cores = 0
	}
}

// watchSeats has further pieces start as soon as a station's model shows that batching pays, until stop is called.
func (m *Runner) watchSeats(gauge *batch.Gauge) (stop func()) {
	_, opened := gauge.Seats()
	if opened == nil {
		return func() {}
	}
	done := make(chan struct{})
	m.loop.Go(func() {
		select {
		case <-opened:
			m.loop.Change(func() {})
		case <-done:
		}
	})
	return func() { close(done) }
}

// nextSeated is nextStep for when every core is taken. It goes on only with what would get the next free core, so that
// one job's batches keep no core from another's tasks.
func (m *Runner) nextSeated() step {
	for _, least := range [...]int{combine, first, usual} {
		for _, r := range m.runs {
			if r.task.Urgency() < least || !r.hasWaiting() {
				continue
			}
			if p := r.nextPiece(); p != nil {
				return p
			}
			return nil
		}
		if len(m.queue) == 0 || m.queue[0].Urgency() < least {
			continue
		}
		// Opening a task takes a core for a moment, from a station that is halted meanwhile.
		if t := m.queue[0]; t.inPieces && m.busy == m.config.Cores && m.emptiestOf(t.Job) != nil {
			if r := m.start(0); r != nil {
				return r
			}
		}
		return nil
	}
	return nil
}

// awaitsDevice reports that a task's job has pieces that wait for a seat on the device, so opening it would only take memory.
func (m *Runner) awaitsDevice(t *Task) bool {
	s := m.onDevice
	return s != nil && s.seated > 0 && s.caller.Job == t.Job && t.inPieces &&
		slices.ContainsFunc(m.runs, func(r *run) bool { return r.task.Job == t.Job && r.hasWaiting() })
}

// spareAtStations counts the further pieces that could work on the cores which are taken.
func (m *Runner) spareAtStations() int {
	var borrowed, seats int
	var call int64
	for _, s := range m.stations() {
		if !s.isDevice {
			borrowed += s.cores - 1 // It has those only for want of other work.
		}
		seats += max(0, m.freeSeats(s))
	}
	for _, r := range m.runs {
		if seats > 0 && len(r.active) > 0 {
			call = max(call, r.callBytes())
		}
	}
	return borrowed + int(min(int64(seats), max(0, m.freeMemory())/max(call, 1)))
}
