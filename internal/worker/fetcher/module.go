package fetcher

import (
	"context"
	"errors"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

// ErrNoModule tells that the placer lacks a module for now.
var ErrNoModule = errors.New("the placer did not send the module")

// A download is a module on its way. It outlasts connections. done is closed when it is whole, or the placer lacks it.
type download struct {
	want  wire.WantModule
	bytes []byte
	// asked is set while the present connection is bringing it.
	asked bool
	// waiters counts the runs that want it. After the last it stays until its next piece, so that the job's next task can go on with it.
	waiters int
	done    chan struct{}
}

// Module asks the placer for a job's module. The loader checks its hash.
func (f *Fetcher) Module(ctx context.Context, job ident.Job, hash spec.Hash) ([]byte, error) {
	var module *download
	f.loop.Change(func() {
		if module = f.moduleOf(job); module == nil {
			module = &download{want: wire.WantModule{Job: job, Module: ident.Hash(hash)}, done: make(chan struct{})}
			f.modules = append(f.modules, module)
		}
		module.waiters++
	})
	defer f.loop.Change(func() {
		if module.waiters--; module.waiters == 0 && !module.asked {
			f.forgetModule(module)
		}
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-module.done:
	}
	if len(module.bytes) == 0 {
		return nil, ErrNoModule
	}
	return module.bytes, nil
}

func (f *Fetcher) moduleOf(job ident.Job) *download {
	if i := slices.IndexFunc(f.modules, func(module *download) bool { return module.want.Job == job }); i >= 0 {
		return f.modules[i]
	}
	return nil
}

func (f *Fetcher) forgetModule(module *download) {
	f.modules = slices.DeleteFunc(f.modules, func(other *download) bool { return other == module })
}

func (d *download) isUnwanted() bool { return d.waiters == 0 }

// AwaitsModule reports whether a run waits for a module.
func (f *Fetcher) AwaitsModule() bool {
	return slices.ContainsFunc(f.modules, func(module *download) bool { return !module.isUnwanted() })
}

// AskForModules appends a request for the rest of each module that this connection is not yet bringing.
func (f *Fetcher) AskForModules(out []byte) []byte {
	for _, module := range f.modules {
		if !module.asked {
			module.asked, module.want.Offset = true, uint32(len(module.bytes))
			out = module.want.Append(out)
		}
	}
	return out
}

// TakeModule takes a piece of a module, and reports whether any run wants it. If none does, the placer should send no more.
func (f *Fetcher) TakeModule(piece *wire.Piece) (wanted bool, _ error) {
	if piece.Size > spec.MaxModuleBytes {
		return false, errUnasked
	}
	module := f.moduleOf(piece.Job)
	if module == nil || module.isUnwanted() {
		f.forgetModule(module)
		return false, nil
	}
	module.bytes = slices.Grow(module.bytes, max(0, int(piece.Size)-len(module.bytes)))
	module.bytes = piece.Continue(module.bytes)
	if len(module.bytes) >= int(piece.Size) {
		module.bytes = module.bytes[:piece.Size]
		close(module.done)
		f.forgetModule(module)
	}
	return true, nil
}
