// Package backend keeps a job's workspaces on a GPU, and does their operations there. It trusts neither side.
//
// Every list is checked again, so a module stays within its own workspace and the data. Each plan of kernels is compared
// with the processor before it is first used, and a sample of each batch is before any of that batch is returned.
package backend

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"capline/internal/worker/gpu/kernels"
	"capline/internal/worker/tensorop"
)

// ErrDiffers means that the GPU gave other bits than the processor.
var ErrDiffers = errors.New("the GPU's result differs from the processor's")

// A Declined error is the job's doing, and says nothing against the GPU. The processor must do that job.
type Declined struct{ error }

// Decline marks an error as the job's.
func Decline(err error) error { return Declined{err} }

func (d Declined) Unwrap() error { return d.error }

var (
	errSeat     = Declined{errors.New("a seat is out of range, used twice in a batch, or used before it is fresh")}
	errTooMixed = Declined{fmt.Errorf("the module needs more than %d plans of kernels", maxPlans)}
)

// maxPlans bounds what one job can have compiled, at two kernels a plan. A converted model needs up to about 20.
const maxPlans = 48

// A GPU is a device with the kernels that it has compiled. One goroutine uses it and its back ends.
type GPU struct {
	// Rest, if set, is called before each spell of work, with the length of the last and the time since. It may wait.
	Rest func(worked, idle time.Duration)

	device kernels.Device
	queue  *kernels.Queue
	// trusted has the plans that have given the processor's bits.
	trusted map[kernels.Plan]bool
	// worked is the time that the device has spent, and lastSpell that of the last flush, which ended at idleSince.
	worked, lastSpell time.Duration
	idleSince         time.Time
}

// NewGPU takes a device of a compute capability, times ten, which has so many multiprocessors.
func NewGPU(device kernels.Device, capability, processors int) (*GPU, error) {
	queue, err := kernels.NewQueue(device, capability, processors)
	g := &GPU{device: device, queue: queue, trusted: map[kernels.Plan]bool{}, idleSince: time.Now()}
	queue.Around = g.timeSpell
	return g, err
}

func (g *GPU) timeSpell(work func()) {
	if g.Rest != nil {
		g.Rest(g.lastSpell, time.Since(g.idleSince))
	}
	began := time.Now()
	work()
	g.lastSpell, g.idleSince = time.Since(began), time.Now()
	g.worked += g.lastSpell
}

// A Backend is a tensorop.Backend on a GPU.
type Backend struct {
	gpu   *GPU
	model *tensorop.Model
	// data, start and seats are addresses on the device, and held has all of them.
	data, start uint64
	seats       map[int]uint64
	held        []uint64
	plans       int
	judge       judge
}

var _ tensorop.Backend = (*Backend)(nil)

// Open uploads the data, and does the model's start. random chooses what is compared, so a module must not know it.
func (g *GPU) Open(m *tensorop.Model, data []byte, random *rand.Rand) (*Backend, error) {
	b := &Backend{gpu: g, model: m, seats: map[int]uint64{}, judge: newJudge(m.Shape, data, random)}
	if err := b.open(data); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

func (b *Backend) open(data []byte) (err error) {
	if err := tensorop.CheckShape(b.model.Shape); err != nil {
		return Declined{err}
	} else if b.model.DataSize != uint64(len(data)) {
		return Declined{tensorop.ErrData}
	}
	b.data, err = b.hold(max(1, uint64(len(data))))
	if err != nil {
		return err
	}
	b.gpu.device.Upload(b.data, data)
	b.start, err = b.hold(b.model.Bytes())
	if err != nil {
		return err
	}
	b.gpu.queue.Clear(b.start, int64(b.model.Bytes()))
	for _, list := range b.model.Start {
		if err := b.model.Check(list); err != nil {
			return Declined{err}
		}
		if _, err := b.do(context.Background(), []tensorop.Work{{Seat: startSeat, List: list}}, []uint64{b.start}); err != nil {
			return err
		}
	}
	b.judge.shadow.keepStart()
	return b.gpu.queue.Flush()
}

func (b *Backend) hold(bytes uint64) (at uint64, err error) {
	if at, err = b.gpu.device.Alloc(int64(bytes)); err == nil {
		b.held = append(b.held, at)
	}
	return at, err
}

// Close frees the data and the workspaces.
func (b *Backend) Close() {
	for _, at := range b.held {
		b.gpu.device.Free(at)
	}
	b.held = nil
}

// Run does a batch. The time that it returns is the device's, without compiling, resting or comparing.
func (b *Backend) Run(ctx context.Context, batch []tensorop.Work) (fetched [][]float32, took time.Duration, err error) {
	spaces, taken := make([]uint64, len(batch)), map[int]bool{}
	for i, work := range batch {
		if taken[work.Seat] {
			return nil, 0, errSeat
		}
		taken[work.Seat] = true
		spaces[i], err = b.admit(work)
		if err != nil {
			return nil, 0, err
		}
	}
	before := b.gpu.worked
	fetched, err = b.do(ctx, batch, spaces)
	return fetched, b.gpu.worked - before, err
}

// admit returns the address of the work's seat. A fresh one gets every byte anew, since new memory may hold anything.
func (b *Backend) admit(work tensorop.Work) (at uint64, err error) {
	if err := b.model.Check(work.List); err != nil {
		return 0, Declined{err}
	}
	at, exists := b.seats[work.Seat]
	if work.Seat < 0 || work.Seat >= kernels.MaxParts || !exists && !work.Fresh {
		return 0, errSeat
	}
	if !exists {
		if at, err = b.hold(b.model.Bytes()); err != nil {
			return 0, err
		}
		b.seats[work.Seat] = at
	}
	if work.Fresh {
		b.gpu.queue.Copy(at, b.start, int64(b.model.Bytes()))
	}
	return at, nil
}

// do returns numbers only if the batch's samples agree with the processor.
func (b *Backend) do(ctx context.Context, batch []tensorop.Work, spaces []uint64) ([][]float32, error) {
	p := newPass(b.gpu.queue, b.model.Shape, b.data, batch, spaces)
	samples := b.judge.chooseSamples(p)
	for parts := range tensorop.Merge(batch) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		samples.before(parts)
		if err := p.do(parts, b.trustedPlan); err != nil {
			return nil, err
		}
		samples.after()
	}
	if err := b.gpu.queue.Flush(); err != nil {
		return nil, err
	} else if err := samples.compare(); err != nil {
		return nil, err
	}
	return p.fetched, nil
}

// trustedPlan is a planner that rehearses each new plan.
func (b *Backend) trustedPlan(step *kernels.Step, first tensorop.Part) (kernels.Plan, error) {
	g := b.gpu
	plan := g.queue.Plan(step)
	if g.trusted[plan] {
		return plan, nil
	}
	b.plans++
	if b.plans > maxPlans {
		return plan, errTooMixed
	}
	if err := g.queue.Flush(); err != nil {
		return plan, err
	}
	worked := g.worked
	err := b.rehearse(plan, *first.Op)
	g.trusted[plan], g.worked = err == nil, worked
	return plan, err
}
