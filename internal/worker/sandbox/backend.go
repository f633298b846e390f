package sandbox

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/batch"
	"capline/internal/worker/brake"
	"capline/internal/worker/tensorhost"
	simd "capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// A processorBackend is the parent's hold on a backendServer. The pool measures that process, and keeps it between uses.
type processorBackend struct {
	module  *Module
	process *process
	seated  []int
	encoded []byte
}

// source describes the documents of a job. A new process may take as long as limit over the model's start.
func (m *Module) source(job ident.Job, model *tensorop.Model, limit time.Duration) batch.Source {
	return batch.Source{Job: job, Model: model, Processor: func(ctx context.Context) (_ tensorop.Backend, err error) {
		p := m.pool.take(m, job, model)
		if p != nil {
			m.pool.watch(p, m)
		} else if p, err = m.startBackend(ctx, model, limit); err != nil {
			return nil, err
		}
		p.job = job
		return &processorBackend{module: m, process: p}, nil
	}}
}

func (m *Module) startBackend(ctx context.Context, model *tensorop.Model, limit time.Duration) (*process, error) {
	o := m.options
	p, err := m.pool.start(ctx, settings{
		Backend: &model.Bounds, DataPath: o.DataPath, DataBytes: o.DataBytes, MayInterpret: o.MayInterpret, Instructions: fastest().Name,
	}, nil)
	if err != nil {
		return nil, err
	}
	p.model = model
	p.overhead.Store(backendOverhead(model, 1))
	m.pool.watch(p, m)
	var lists []byte
	for _, list := range model.Start {
		lists = list.Append(lists)
	}
	if _, err := p.ask(ctx, limit, func() error { return writeFrame(p.in, kindSetup, lists) }); err != nil {
		p.spent = true
		m.pool.put(m, p)
		return nil, err
	}
	p.isStarted.Store(true)
	return p, nil
}

// backendOverhead is what a back end's process takes beside its seats. It keeps a workspace as the model's start left it.
func backendOverhead(model *tensorop.Model, cores int) int64 {
	return LeastOverhead + tensorhost.BackendBytes(min(cores, runtime.NumCPU())) + int64(model.Bytes())
}

func (b *processorBackend) Keep(seated []int) { b.seated = seated }

func (b *processorBackend) Run(ctx context.Context, work []tensorop.Work) (fetched [][]float32, took time.Duration, _ error) {
	p := b.process
	p.overhead.Store(backendOverhead(p.model, coresOf(ctx)) + int64(len(b.seated))*int64(p.model.Bytes()))
	b.encoded = appendBatch(b.encoded[:0], coresOf(ctx), b.seated, work)
	// Between batches it cannot grow, so the pool's watch need not stay awake for it through a pause.
	_ = brake.Of(ctx).Wait(ctx) // If ctx has ended, ask says so.
	p.frozen.Store(false)
	defer p.frozen.Store(true)
	answer, err := p.ask(ctx, tensorop.Allowed(work), func() error { return writeFrame(p.in, kindSetup, b.encoded) })
	p.spent = p.spent || err != nil
	if ranOut(ctx, err) {
		return nil, 0, tensorop.ErrOverrun
	} else if err != nil {
		return nil, 0, err
	}
	numbers := simd.View[float32](answer)
	for _, w := range work {
		count := w.Fetched()
		if count > len(numbers) {
			p.spent = true
			return nil, 0, fmt.Errorf("%w: a batch's answer is cut short", ErrBroken)
		}
		fetched, numbers = append(fetched, numbers[:count]), numbers[count:]
	}
	return fetched, p.lastUsed, nil
}

func (b *processorBackend) Close() { b.module.pool.put(b.module, b.process) }
