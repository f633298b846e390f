package batch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/worker/tensorop"
)

// An echo fetches what each list writes, and takes a second a batch.
type echo struct {
	mu      sync.Mutex
	batches [][]tensorop.Work
	open    int
	fault   error
	// kept counts the workspaces that it was told to keep, at each batch.
	kept  []int
	cores coreCount
}

// A coreCount notes the most that ran at once.
type coreCount struct {
	mu        sync.Mutex
	now, most int
}

func (c *coreCount) use(ctx context.Context, d time.Duration) {
	change := func(by int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.now += by
		c.most = max(c.most, c.now)
	}
	change(1)
	sleep.For(ctx, d)
	change(-1)
}

func (e *echo) Run(ctx context.Context, batch []tensorop.Work) (fetched [][]float32, _ time.Duration, _ error) {
	e.cores.use(ctx, time.Second)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.batches = append(e.batches, batch)
	for _, work := range batch {
		fetched = append(fetched, work.Written)
	}
	return fetched, time.Second, errors.Join(e.fault, ctx.Err())
}

func (e *echo) Keep(seats []int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.kept = append(e.kept, len(seats))
}

func (e *echo) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open--
}

func (e *echo) Open(context.Context, ident.Job, *tensorop.Model) (tensorop.Backend, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open++
	return e, nil
}

func (e *echo) Seats(ident.Job, *tensorop.Model) int { return 20 }

func (e *echo) opened() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.open
}

func (e *echo) sizes() (sizes []int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, batch := range e.batches {
		sizes = append(sizes, len(batch))
	}
	return sizes
}

var model = new(tensorop.Model)

func (e *echo) source(job byte) Source {
	return Source{ident.Job{job}, model, func(ctx context.Context) (tensorop.Backend, error) { return e.Open(ctx, ident.Job{}, nil) }}
}

// A call sends so many lists, each after its module has worked for a while.
type call struct {
	job, mark byte
	lists     int
	thinks    time.Duration
	cost      float64
	alone     bool

	charged time.Duration
	shared  bool
	err     error
}

func (e *echo) make(ctx context.Context, t *testing.T, b *Batcher, calls ...*call) {
	var all sync.WaitGroup
	for _, c := range calls {
		all.Go(func() {
			seat := must.Get(b.Sit(ctx, e.source(c.job), c.alone))
			for i := 0; i < c.lists && c.err == nil; i++ {
				e.cores.use(ctx, max(c.thinks, time.Microsecond))
				sent := []float32{float32(c.job), float32(c.mark), float32(i)}
				fetched, charged, err := seat.Run(ctx, tensorop.List{Written: sent}, tensorop.Cost{Own: max(c.cost, 1)}, time.Hour)
				if c.charged, c.err = c.charged+charged, err; err == nil && !slices.Equal(fetched, sent) {
					t.Errorf("it sent %v, and fetched %v", sent, fetched)
				}
			}
			c.shared = seat.Leave()
		})
	}
	all.Wait()
}

func TestDocumentsGoTogetherAndShareTheTimeByTheirCosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, calls := new(echo), []*call{{mark: 1, lists: 3}, {mark: 2, lists: 2}, {mark: 3, lists: 2, cost: 2}}
		e.make(t.Context(), t, New(t.Context(), nil), calls...)
		if !slices.Equal(e.sizes(), []int{3, 3, 1}) || e.opened() != 0 {
			t.Errorf("the batches had %v documents, and %d back ends are open", e.sizes(), e.opened())
		}
		for i, want := range []time.Duration{1500 * time.Millisecond, 500 * time.Millisecond, time.Second} {
			if calls[i].charged != want || !calls[i].shared {
				t.Errorf("got %+v, and it should be charged %v", calls[i], want)
			}
		}
		for i, batch := range e.batches {
			if slices.ContainsFunc(batch, func(w tensorop.Work) bool { return w.Fresh != (i == 0) }) {
				t.Errorf("batch %d is %+v", i, batch)
			}
		}
	})
}

func TestAnEmptySeatLosesItsWorkspace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := new(echo)
		e.make(t.Context(), t, New(t.Context(), nil), &call{lists: 1}, &call{mark: 1, lists: 3})
		if want := []int{2, 1, 1}; !slices.Equal(e.kept, want) {
			t.Errorf("it kept %v, not %v", e.kept, want)
		}
	})
}

func TestABatchHasOneJobAndNoCallThatSitsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, alone := new(echo), &call{job: 1, mark: 9, lists: 2, alone: true}
		e.make(t.Context(), t, New(t.Context(), nil), &call{job: 1, lists: 2}, &call{job: 2, lists: 2}, &call{job: 1, lists: 2}, alone)
		for _, batch := range e.batches {
			if slices.ContainsFunc(batch[1:], func(w tensorop.Work) bool { return !slices.Equal(w.Written[:2], batch[0].Written[:2]) }) {
				t.Errorf("a batch is %+v", batch)
			}
		}
		if slices.Max(e.sizes()) != 2 || alone.shared || alone.charged != 2*time.Second {
			t.Errorf("the batches had %v documents, and the one alone is %+v", e.sizes(), alone)
		}
	})
}

func TestModulesAndBatchesKeepToTheBatchersCores(t *testing.T) {
	for _, cores := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			e, b := new(echo), New(t.Context(), nil)
			b.SetCores(5)
			b.SetCores(cores)
			var calls []*call
			for i := range 8 {
				calls = append(calls, &call{mark: byte(i), lists: 3, thinks: time.Duration(i) * time.Minute})
			}
			if e.make(t.Context(), t, b, calls...); e.cores.most != cores {
				t.Errorf("%d ran at once on %d cores", e.cores.most, cores)
			}
			if calls[0].charged > 3*time.Second {
				t.Errorf("a call that waited for the others was charged %v", calls[0].charged)
			}
		})
	}
}

func TestAFailureIsACallsOwnOnlyIfItWasAlone(t *testing.T) {
	for _, count := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			e, calls := &echo{fault: tensorop.ErrOverrun}, []*call{{lists: 2}, {lists: 2}}[:count]
			e.make(t.Context(), t, New(t.Context(), nil), calls...)
			for _, c := range calls {
				if !errors.Is(c.err, tensorop.ErrOverrun) || c.shared != (count > 1) || c.charged != 0 || e.opened() != 0 {
					t.Errorf("one of %d is %+v", count, c)
				}
			}
		})
	}
}

func TestACallThatIsCancelledLeavesAtOnceAndHarmsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, b, stays := new(echo), New(t.Context(), nil), &call{lists: 3}
		var other sync.WaitGroup
		other.Go(func() { e.make(t.Context(), t, b, stays) })
		for range 2 { // The second time it is the last, and its batch is abandoned.
			ctx, stop := context.WithTimeout(t.Context(), time.Second/2)
			began, leaves := time.Now(), &call{mark: 1, lists: 3}
			if e.make(ctx, t, b, leaves); !errors.Is(leaves.err, context.DeadlineExceeded) || time.Since(began) != time.Second/2 {
				t.Errorf("it left after %v, with %v", time.Since(began), leaves.err)
			}
			stop()
			other.Wait()
		}
		if stays.err != nil || e.opened() != 0 {
			t.Errorf("the other failed with %v, and %d back ends are open", stays.err, e.opened())
		}
	})
}

func TestADeviceKeepsAModelUntilItIsIdleOrAnotherNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, processor := new(echo), new(echo)
		b := New(t.Context(), device)
		for _, job := range []byte{1, 1, 2} {
			c := &call{job: job, lists: 1}
			if processor.make(t.Context(), t, b, c); device.opened() != 1 || !c.shared {
				t.Errorf("%d are open, after %+v", device.opened(), c)
			}
		}
		time.Sleep(deviceIdleTime + time.Second)
		if synctest.Wait(); device.opened() != 0 || len(device.sizes()) != 3 || len(processor.sizes()) != 0 {
			t.Errorf("%d are open, after %d batches", device.opened(), len(device.sizes()))
		}
	})
}

var generating, reading = tensorop.Cost{Own: seatCost, Shared: 40 * seatCost}, tensorop.Cost{Own: 500 * seatCost, Shared: 10 * seatCost}

func TestAGateSeatsMoreThanTheCoresOnlyWhereThatPays(t *testing.T) {
	for _, c := range []struct {
		cost       tensorop.Cost
		device     Device
		most, want int32
	}{{reading, nil, 99, 2}, {generating, nil, 99, 2 * ProcessorSeats}, {tensorop.Cost{Shared: 0.6 * seatCost}, nil, 99, 2 * 3},
		{generating, nil, 5, 5}, {generating, nil, 0, 2}, {reading, new(echo), 99, 20}} {
		synctest.Test(t, func(t *testing.T) {
			gate, caller := NewGate(t.Context(), 2, c.device), Caller{Model: model, Gauge: new(Gauge)}
			var entered atomic.Int32
			var calls sync.WaitGroup
			for range 30 {
				calls.Go(func() {
					_, leave, _ := gate.Enter(t.Context(), caller, int(c.most))
					order := entered.Add(1)
					if time.Sleep(time.Second); order <= 4 {
						caller.Gauge.Note(c.cost)
					}
					time.Sleep(time.Minute)
					leave()
				})
			}
			if time.Sleep(time.Minute); entered.Load() != c.want {
				t.Errorf("%+v: %d entered", c, entered.Load())
			}
			calls.Wait()
		})
	}
}

type declinesOnce struct {
	echo
	declined atomic.Bool
}

func (d *declinesOnce) Open(ctx context.Context, job ident.Job, m *tensorop.Model) (tensorop.Backend, error) {
	if !d.declined.Swap(true) {
		return nil, errors.New("it is paused")
	}
	return d.echo.Open(ctx, job, m)
}

func TestAJobGoesBackToADeviceThatOnceDeclinedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, processor := new(declinesOnce), new(echo)
		b := New(t.Context(), device)
		var first sync.WaitGroup
		first.Go(func() { processor.make(t.Context(), t, b, &call{lists: 10}) })
		time.Sleep(3 * time.Second / 2)
		processor.make(t.Context(), t, b, &call{mark: 1, lists: 2})
		if first.Wait(); len(device.sizes()) != 2 || len(processor.sizes()) != 10 {
			t.Errorf("the device did %d batches, and the processor %d", len(device.sizes()), len(processor.sizes()))
		}
		time.Sleep(2 * deviceIdleTime)
	})
}
