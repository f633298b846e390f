package gpu

import (
	"context"
	"maps"
	"slices"
	"time"

	"capline/internal/worker/gpu/cuda"
)

const (
	lookEvery = time.Second
	// background is the percentage of a GPU's time that a desktop or a film may take. A game takes more even while it shares.
	background = 20
	// calmLooks in a row must show no more, before the GPU is taken back. Uploading a model again takes seconds.
	calmLooks = 30
)

// rivals watches what other programs use of the GPU. It looks only while a job has that or wants it, since a look wakes a
// laptop's GPU. Only its goroutine uses the fields after the channels.
type rivals struct {
	lender *Lender
	cancel context.CancelFunc
	// asked has channels to close after a look, and stopped is closed once the goroutine has ended.
	asked   chan chan struct{}
	stopped chan struct{}

	meter *cuda.Meter
	crowd crowd
	// blind is set once the driver has failed to tell.
	blind bool
}

func watchRivals(l *Lender) *rivals {
	ctx, cancel := context.WithCancel(context.Background())
	r := &rivals{lender: l, cancel: cancel, asked: make(chan chan struct{}), stopped: make(chan struct{})}
	go r.watch(ctx)
	return r
}

func (r *rivals) stop() {
	r.cancel()
	<-r.stopped
}

// lookNow comes before a job takes the GPU.
func (r *rivals) lookNow(ctx context.Context) {
	looked := make(chan struct{})
	select {
	case r.asked <- looked:
	case <-r.stopped:
		return
	case <-ctx.Done():
		return
	}
	select {
	case <-looked:
	case <-ctx.Done():
	}
}

func (r *rivals) watch(ctx context.Context) {
	defer close(r.stopped)
	defer r.closeMeter()
	ticks := time.NewTicker(lookEvery)
	defer ticks.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case looked := <-r.asked:
			r.look()
			close(looked)
		case <-ticks.C:
			if status := r.lender.Status(); status.Working || status.Yielding {
				r.look()
			} else {
				r.closeMeter()
			}
		}
	}
}

func (r *rivals) closeMeter() {
	if r.meter != nil {
		r.meter.Close()
		r.meter = nil
	}
}

func (r *rivals) read(since time.Time) (_ []cuda.Sample, err error) {
	if r.meter == nil {
		r.meter, err = cuda.OpenMeter(r.lender.info.Bus)
		if err != nil {
			return nil, err
		}
	}
	return r.meter.Since(since)
}

func (r *rivals) look() {
	l, since := r.lender, time.Now().Add(-lookEvery)
	samples, err := r.read(since)
	if err != nil {
		if !r.blind {
			l.config.Logger.Warn("cannot tell what other programs use of the GPU, so the worker yields it only by --gpu-share", "error", err)
		}
		r.blind = true
		r.closeMeter()
	}
	l.change(func() {
		crowded := r.crowd.note(l.own.othersPercent(samples, since), l.session != nil)
		if crowded && !l.crowded {
			l.config.Logger.Info("leaving the GPU to other programs")
		} else if !crowded && l.crowded {
			l.config.Logger.Info("taking the GPU back")
		}
		l.crowded = crowded
	})
}

// ownUse tells the lender's own processes among a GPU's samples, which outlast them.
type ownUse struct {
	// pids are those of its last drivers, the latest first.
	pids [2]uint32
	// One of them is at work while asking is set, and one last was at workedAt.
	asking   bool
	workedAt time.Time
}

func (o *ownUse) add(pid int) { o.pids, o.workedAt = [2]uint32{uint32(pid), o.pids[0]}, time.Now() }

// othersPercent adds up what each other process has used at most, in the samples since a time.
// In a container the driver may know the lender's by another number, and that is then taken to be the busiest.
func (o *ownUse) othersPercent(samples []cuda.Sample, since time.Time) (percent uint32) {
	most, seen := map[uint32]uint32{}, false
	for _, s := range samples {
		if slices.Contains(o.pids[:], s.PID) {
			seen = true
		} else {
			most[s.PID] = max(most[s.PID], s.Percent)
		}
	}
	others := slices.Sorted(maps.Values(most))
	worked := o.asking || o.workedAt.After(since.Add(-lookEvery)) // A sample covers up to a second before its time.
	if worked && !seen && len(others) > 0 {
		others = others[:len(others)-1]
	}
	for _, p := range others {
		percent += p
	}
	return percent
}

// A crowd decides from each look whether other programs want the GPU.
type crowd struct {
	wasBusy bool
	// calmNeeded is how many more calm looks end it.
	calmNeeded int
}

// note takes two busy looks in a row to drive a job off the GPU, and one to keep it from starting.
func (c *crowd) note(percent uint32, inUse bool) (crowded bool) {
	busy := percent > background
	if busy && (c.wasBusy || !inUse) {
		c.calmNeeded = calmLooks
	} else if !busy {
		c.calmNeeded = max(0, c.calmNeeded-1)
	}
	c.wasBusy = busy
	return c.calmNeeded > 0
}
