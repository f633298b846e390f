package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"capline/internal/proto/ident"
	"capline/internal/worker/gpu"
	"capline/internal/worker/tensorop"
)

// DefaultGPUShare leaves a desktop time to draw.
const DefaultGPUShare = 0.8

// gpuLimits are those that the settings give.
func (s Settings) gpuLimits() gpu.Limits {
	return gpu.Limits{Memory: s.GPUMemory, Share: cmp.Or(s.GPUShare, DefaultGPUShare)}
}

// A lentGPU follows the settings: it is a batch.Device that takes no job while they lend none.
type lentGPU struct {
	log *slog.Logger
	// faulted is told of a GPU whose results are in doubt.
	faulted func()
	// due wakes keepOpen.
	due chan struct{}

	mu sync.Mutex
	// lender is nil unless one is open, and refusal then says why it could not be, if that was tried.
	lender  *gpu.Lender
	refusal error
	// mode and limits are what steer was last told.
	mode   gpu.Mode
	limits gpu.Limits
}

var errNoGPU = errors.New("no GPU is lent")

func (g *lentGPU) current() *gpu.Lender {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lender
}

// Seats implements batch.Device, as does Open.
func (g *lentGPU) Seats(job ident.Job, m *tensorop.Model) int {
	if l := g.current(); l != nil {
		return l.Seats(job, m)
	}
	return 0
}

func (g *lentGPU) Open(ctx context.Context, job ident.Job, m *tensorop.Model) (tensorop.Backend, error) {
	if l := g.current(); l != nil {
		return l.Open(ctx, job, m)
	}
	return nil, errNoGPU
}

// steer takes hold at once, on a lender that is open.
func (g *lentGPU) steer(s Settings, halted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.mode, g.limits = gpu.Lending, s.gpuLimits()
	if !s.GPU {
		g.mode, g.refusal = gpu.Withheld, nil
	} else if halted {
		g.mode = gpu.Paused
	}
	g.apply()
	if g.isDue() {
		select {
		case g.due <- struct{}{}:
		default:
		}
	}
}

// keepOpen tries the GPU whenever a change of the settings first lends it, until ctx ends.
func (g *lentGPU) keepOpen(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.due:
			g.openOrWarn(ctx)
		}
	}
}

func (g *lentGPU) isDue() bool { return g.mode == gpu.Lending && g.lender == nil && g.refusal == nil }

func (g *lentGPU) apply() {
	if g.lender != nil {
		g.lender.SetLimits(g.limits)
		g.lender.SetMode(g.mode)
	}
}

// open tries the GPU, unless that has been done. One that was refused is tried again once the setting has been off.
// It takes seconds, and no two calls of it or of close overlap.
func (g *lentGPU) open(ctx context.Context) error {
	g.mu.Lock()
	due := g.isDue()
	g.mu.Unlock()
	if !due {
		return nil
	}
	lender, err := gpu.Open(ctx, gpu.Config{Logger: g.log, Faulted: func(error) { g.faulted() }, Yields: true})
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lender, g.refusal = lender, err
	g.apply()
	if err != nil {
		return fmt.Errorf("the GPU cannot be lent: %w", err)
	}
	g.log.Info("lending the GPU, though "+gpu.Untested, "name", lender.Status().Name)
	return nil
}

// openOrWarn is for a worker that goes on with its processors if it must.
func (g *lentGPU) openOrWarn(ctx context.Context) {
	if err := g.open(ctx); err != nil && ctx.Err() == nil {
		g.log.Warn("working without the GPU", "error", err)
	}
}

// close returns once the GPU is free.
func (g *lentGPU) close() {
	g.steer(Settings{}, true)
	if l := g.current(); l != nil {
		l.Close()
	}
}

// status is nil unless the settings lend a GPU, and that has been tried.
func (g *lentGPU) status() *gpu.Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.mode == gpu.Withheld:
	case g.lender != nil:
		return new(g.lender.Status())
	case g.refusal != nil:
		return &gpu.Status{Fault: g.refusal.Error()}
	}
	return nil
}

// name is what the cluster is told.
func (g *lentGPU) name() string {
	if s := g.status(); s != nil && s.Fault == "" {
		return s.Name
	}
	return ""
}
