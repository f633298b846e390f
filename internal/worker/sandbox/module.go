package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/tensorhost"
)

// Options are a machine's terms for a module.
type Options struct {
	// MemoryLimit is the most bytes of linear memory that the module may have.
	MemoryLimit uint64
	// DataPath, if set, names the module's data, whose DataBytes are apart from the limit. The file must not change.
	DataPath  string
	DataBytes int64
	// Params are a reactor's standard input while it starts. They reach no disk.
	Params []byte
	// CodeCache, if set, is a folder of its own that keeps compiled modules from one run of the program to the next.
	CodeCache string
	// MayInterpret lets the module run where wazero has no compiler. The interpreter's stack is smaller, so it fails
	// calls that other machines pass.
	MayInterpret bool
	// Stderr, if set, receives what the module prints there.
	Stderr io.Writer

	mustInterpret bool
	// compileTime stands in for the constant, in tests.
	compileTime time.Duration
}

// A Module is compiled and ready for calls, any number at once. It needs no closing.
type Module struct {
	pool    *Pool
	wasm    []byte
	options Options
	// code spares further processes the compiling. It, started and opening are fixed once Open returns.
	code    machineCode
	started started
	// opening is nil unless the module has a workspace.
	opening *opening
	retired atomic.Bool
}

// Check reports why this machine cannot run modules as other machines do, if it cannot.
func Check(ctx context.Context) error {
	p, err := startProcess(ctx, settings{Trial: true}, nil)
	if err == nil {
		p.end()
	}
	return err
}

// Open compiles a module and runs its start-up code, which may take as long as limit. It keeps wasm.
func (pool *Pool) Open(ctx context.Context, wasm []byte, options Options, limit time.Duration) (*Module, error) {
	m := &Module{pool: pool, wasm: wasm, options: options}
	pool.take(m, ident.Job{}, nil)
	record, done := m.recordOpening(ctx, limit)
	p, err := m.start(ctx, limit, false, record, func(s started, codeDir string) { m.started, m.code = s, readMachineCode(codeDir) })
	done()
	pool.put(m, p)
	if err != nil {
		return nil, err
	}
	return m, nil
}

// Interface is Command or Reactor.
func (m *Module) Interface() int { return m.started.Interface }

// UsesTensors reports whether the module imports the first set of tensor operations.
func (m *Module) UsesTensors() bool { return m.started.UsesTensors }

// UsesWorkspace reports whether it imports those of the second set.
func (m *Module) UsesWorkspace() bool { return m.started.UsesWorkspace }

// Call runs one operation on the items, and returns what the module printed. Nothing of one call reaches another.
// Should that ever fail, no process serves two jobs. A worker may pass a zero job only for a call that has no items.
func (m *Module) Call(ctx context.Context, job ident.Job, limit time.Duration, operation Operation, items [][]byte) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if m.opening != nil {
		return m.callSeated(ctx, job, limit, operation, items)
	}
	return m.onProcess(ctx, job, limit, func(p *process, limit time.Duration) ([]byte, error) { return p.askCall(ctx, limit, operation, items) })
}

// onProcess finds or starts a sandbox, and makes a call's request of it.
func (m *Module) onProcess(ctx context.Context, job ident.Job, limit time.Duration, ask request) ([]byte, error) {
	call := func(p *process, oneCall bool) (_ []byte, err error) {
		defer func() { m.pool.put(m, p) }()
		if p != nil {
			m.pool.watch(p, m)
		} else if p, err = m.start(ctx, limit, oneCall, m.opening.replay(), func(started, string) {}); err != nil {
			return nil, m.blameMachine(ctx, err)
		}
		p.job = job
		if m.UsesTensors() {
			writeHeader(p.in, kindCores, coresOf(ctx))
		}
		return p.call(ctx, limit, ask)
	}
	output, err := call(m.pool.take(m, job, nil), false)
	if errors.Is(err, errCrowdedOut) {
		// A call that writes much of a large image needs both in memory. A process that serves no other needs no image.
		return call(nil, true)
	}
	return output, err
}

// blameMachine explains a failed start. Starting is deterministic and has worked before, so the module is not at fault.
func (m *Module) blameMachine(ctx context.Context, err error) error {
	if ctx.Err() != nil || errors.Is(err, ErrTimeLimit) || errors.Is(err, ErrNoRoom) || errors.Is(err, ErrBroken) {
		return err
	}
	return fmt.Errorf("%w: a module that started before did not start again (%s)", ErrBroken, err.Error())
}

// start returns a new process that is ready for calls, after telling ready what it learned.
func (m *Module) start(ctx context.Context, limit time.Duration, oneCall bool, answerer answerer, ready func(s started, codeDir string)) (*process, error) {
	dir, remove := m.codeDir()
	defer remove()
	o := m.options
	p, err := m.pool.start(ctx, settings{
		MemoryLimit: o.MemoryLimit, DataPath: o.DataPath, DataBytes: o.DataBytes, MachineMemory: uint64(m.pool.memory()),
		CodeDir: dir, MayInterpret: o.MayInterpret, MustInterpret: o.mustInterpret, OneCall: oneCall, Instructions: fastest().Name,
	}, o.Stderr)
	if err != nil {
		return nil, err
	}
	p.overhead.Store(m.ownOverhead())
	m.pool.watch(p, m)
	var answer []byte
	var s started
	compileLimit := cmp.Or(o.compileTime, compileTime)
	switch _, err = p.ask(ctx, compileLimit, func() error { return writeFrame(p.in, kindSetup, m.wasm) }); {
	case ranOut(ctx, err):
		err = fmt.Errorf("%w: compiling it takes more than %s", ErrTimeLimit, compileLimit)
	case errors.Is(err, ErrBroken) && p.diedOfItself():
		err = fmt.Errorf("%w: the compiler ran out of it", ErrNoRoom)
	case err == nil:
		p.answerer = answerer
		answer, err = p.ask(ctx, limit, func() error { return writeFrame(p.in, kindStart, o.Params) })
		p.answerer = nil
	}
	if err == nil && json.Unmarshal(answer, &s) != nil {
		err = ErrBroken
	}
	if err != nil {
		p.spent = true
		m.pool.put(m, p)
		return nil, err
	}
	ready(s, dir)
	p.overhead.Store(m.ownOverhead())
	p.imageBytes.Store(s.ImageBytes)
	p.isStarted.Store(true)
	return p, nil
}

// codeDir returns the folder from which a new process takes the machine code, or where it leaves it.
func (m *Module) codeDir() (dir string, remove func()) {
	if dir := cachedCodeDir(m.options.CodeCache, m.wasm); dir != "" {
		return dir, func() {}
	}
	return m.code.layOut()
}

// LeastOverhead is about what Go's runtime and the program take in each process.
const LeastOverhead = 16 << 20

// Overhead estimates a call's memory apart from its module's and its workspace. It may have a back end to itself.
func (m *Module) Overhead() int64 {
	if m.opening != nil {
		return m.ownOverhead() + backendOverhead(&m.opening.model, 1)
	}
	return m.ownOverhead()
}

// ownOverhead is that of a sandbox's process.
func (m *Module) ownOverhead() int64 {
	overhead := 2*m.code.size() + LeastOverhead
	if m.UsesTensors() {
		overhead += tensorhost.ScratchBytes(runtime.NumCPU())
	}
	return overhead
}

// Bytes is what the Module itself holds.
func (m *Module) Bytes() int64 {
	bytes := int64(cap(m.wasm)) + m.code.size()
	if m.opening != nil {
		bytes += m.opening.bytes
	}
	return bytes
}

// HasProcesses reports whether a pool with a Memory has any for it, busy or idle.
func (m *Module) HasProcesses() bool {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	return slices.Contains(slices.Collect(maps.Values(m.pool.busy)), m) || slices.ContainsFunc(m.pool.idle, func(p idleProcess) bool { return p.module == m })
}

// Retire ends its processes as they become idle, since they would keep it in memory. It can still be called.
func (m *Module) Retire() {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	m.retired.Store(true)
	m.pool.endIf(func(p idleProcess) bool { return p.module == m })
}

// idleBytes estimates the memory of a process between calls.
func (m *Module) idleBytes() int64 { return m.started.MemoryBytes + m.ownOverhead() }
