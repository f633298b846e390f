package function

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sync"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// Fetch returns the bytes of a job's WASI module, which must not change afterwards. It need not verify them.
type Fetch func(ctx context.Context) ([]byte, error)

// Loader turns specs into programs, and keeps the modules that it used last
// compiled. The zero value is ready, and is safe for concurrent use. Neither a
// Loader nor a Program needs closing.
type Loader struct {
	// Stderr, if set, receives what modules print there. That may quote
	// documents, so set it only on the customer's own machine.
	Stderr io.Writer
	// Memory, if set, is the most bytes that its modules and sandboxes may take together. Set it wherever modules are someone else's.
	Memory int64
	// Threads, if set, is the most that its sandboxes may take together. Its caller must keep calls within MostProcesses.
	Threads int
	// MayInterpret runs modules even on a processor where they can fail unlike on others. It suits a customer, who
	// must be able to read results anywhere, and never a volunteer.
	MayInterpret bool
	// CodeCache, if set, is a folder of its own in which modules stay compiled for later runs of the program.
	CodeCache string

	mu     sync.Mutex
	pool   *sandbox.Pool
	recent []*cacheSlot // most recently used last
	// dropped has the modules that were last dropped, and have not been asked for since.
	dropped []cacheKey
	// bytes is the sum of the loaded modules' sizes, and own what MakeWay was last told.
	bytes, own int64
	// expiring is set while a timer is due to drop the unused.
	expiring bool
}

// SandboxReady reports, with ErrSandbox, why this machine cannot run modules for others.
func SandboxReady(ctx context.Context) error { return sandbox.Check(ctx) }

// SandboxReady also asks whether Threads has room for any call.
func (l *Loader) SandboxReady(ctx context.Context) error {
	if l.MostProcesses() < mostPerCall {
		return fmt.Errorf("%w: the limit on threads leaves too few for it; raise ulimit -u, or the container's limit on processes", ErrSandbox)
	}
	return SandboxReady(ctx)
}

// MostProcesses is how many Threads has room for.
func (l *Loader) MostProcesses() int { return sandbox.ProcessesWithin(l.Threads) }

// mostPerCall is a sandbox, and the back end of its workspace.
const mostPerCall = 2

// ProcessesPerCall is the most that one call of a function takes.
func ProcessesPerCall(s spec.Spec) int {
	switch {
	case s.IsBuiltIn():
		return 0
	case s.Needs&spec.Workspace != 0:
		return mostPerCall
	}
	return 1
}

// ModuleSpec returns the spec that pins the given WASI module, at the default
// limits.
func ModuleSpec(wasm []byte) spec.Spec {
	return spec.Spec{Module: sha256.Sum256(wasm)}.WithDefaults()
}

// Load returns the program that s names. It calls fetch only for a module that
// is not in the cache, and never for the built-in. Failures are not cached.
func (l *Loader) Load(ctx context.Context, s spec.Spec, fetch Fetch) (Program, error) {
	return l.LoadWithData(ctx, s, fetch, "")
}

// LoadWithData is Load for a function that may have data. The caller has checked the file at dataPath against the
// spec, and it must not change while the program is in use.
func (l *Loader) LoadWithData(ctx context.Context, s spec.Spec, fetch Fetch, dataPath string) (Program, error) {
	return l.LoadFor(ctx, ident.Job{}, s, fetch, dataPath, nil)
}

// LoadFor is LoadWithData for a function that may have parameters. On a machine that serves many customers, each job's calls
// have processes of their own.
func (l *Loader) LoadFor(ctx context.Context, job ident.Job, s spec.Spec, fetch Fetch, dataPath string, params []byte) (Program, error) {
	if s.Data.IsZero() {
		dataPath = ""
	} else if dataPath == "" {
		return nil, fmt.Errorf("%w: it lacks the function's data", ErrNoRoom)
	}
	if err := cmp.Or(s.Validate(), s.CheckParams(params)); err != nil {
		return nil, err
	}
	if s = s.WithDefaults(); s.IsBuiltIn() && s.Large {
		return paddedBuiltIn{builtIn{s}}, nil
	} else if s.IsBuiltIn() {
		return builtIn{s}, nil
	}
	slot := l.slot(cacheKey{s.Module, s.MemoryMiB, s.Data, dataPath, sha256.Sum256(params)})
	select {
	case slot.turn <- struct{}{}:
		defer func() { <-slot.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if slot.module == nil {
		wasm, err := fetch(ctx)
		if err != nil {
			return nil, fmt.Errorf("fetching the function's module: %w", err)
		}
		slot.module, slot.description, err = l.open(ctx, s, wasm, dataPath, params)
		if err != nil {
			return nil, err
		}
		l.count(slot)
	}
	return moduleProgram{job: job, spec: s, description: slot.description, module: slot.module, call: slot.module.Call, stderr: l.Stderr}, nil
}

// LoadNew is Load for a job that is yet to be made, whose module is at hand. It returns the job's spec: s in the
// format that suits it, with this data, and the sizes that it leaves open as the module declares them.
func (l *Loader) LoadNew(ctx context.Context, s spec.Spec, wasm []byte, data DataFile, params []byte) (spec.Spec, Program, error) {
	s = s.WithDefaults()
	s.Format, s.Data, s.Needs = spec.Current, data.Data, 0
	program, err := l.LoadFor(ctx, ident.Job{}, s, func(context.Context) ([]byte, error) { return bytes.Clone(wasm), nil }, data.Path, params)
	if module, ok := program.(moduleProgram); ok {
		s.Needs = needsOf(module.module)
		module.spec = module.description.newSpec(s)
		return module.spec, module, nil
	}
	return s, program, err
}

func (l *Loader) open(ctx context.Context, s spec.Spec, wasm []byte, dataPath string, params []byte) (_ *sandbox.Module, d description, _ error) {
	if sha256.Sum256(wasm) != s.Module {
		return nil, d, ErrWrongModule
	}
	if len(wasm) > spec.MaxModuleBytes {
		return nil, d, fmt.Errorf("%w: it is larger than %d MiB", ErrBadModule, spec.MaxModuleBytes>>20)
	}
	options := sandbox.Options{
		MemoryLimit: uint64(s.MemoryMiB) << 20, DataPath: dataPath, DataBytes: int64(s.Data.Bytes), MayInterpret: l.MayInterpret, Stderr: l.Stderr,
		Params:    bytes.Clone(params),
		CodeCache: l.CodeCache,
	}
	module, err := l.pool.Open(ctx, wasm, options, timeLimit(s))
	if err != nil {
		return nil, d, err
	}
	output, err := module.Call(ctx, ident.Job{}, timeLimit(s), sandbox.Describe, nil)
	if err != nil {
		return nil, d, fmt.Errorf("asking the module to describe itself: %w", err)
	}
	if d, err = parseDescription(output, module.Interface()); err != nil {
		return nil, d, err
	}
	if len(params) > 0 && (!d.Params || d.ABI != sandbox.Reactor) {
		return nil, d, fmt.Errorf(`%w: it was given parameters, but is no reactor that declares "params"`, ErrBadModule)
	}
	return module, d, nil
}
