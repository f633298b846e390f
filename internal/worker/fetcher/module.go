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
	done  chan struct{}
}

// Module asks the placer for a job's module. The loader checks its hash, and fetches each module once at a time.
func (f *Fetcher) Module(ctx context.Context, job ident.Job, hash spec.Hash) ([]byte, error) {
	module := &download{want: wire.WantModule{Job: job, Module: ident.Hash(hash)}, done: make(chan struct{})}
	f.loop.Change(func() { f.modules = append(f.modules, module) })
	defer f.loop.Change(func() { f.forgetModule(module) })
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

func (f *Fetcher) forgetModule(module *download) {
	f.modules = slices.DeleteFunc(f.modules, func(other *download) bool { return other == module })
}

// AwaitsModule reports whether a module is on its way.
func (f *Fetcher) AwaitsModule() bool { return len(f.modules) > 0 }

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

// TakeModule takes a piece of a module.
func (f *Fetcher) TakeModule(piece *wire.Piece) error {
	if piece.Size > spec.MaxModuleBytes {
		return errUnasked
	}
	i := slices.IndexFunc(f.modules, func(module *download) bool { return module.want.Job == piece.Job })
	if i < 0 {
		return nil // its tasks have gone
	}
	module := f.modules[i]
	module.bytes = slices.Grow(module.bytes, max(0, int(piece.Size)-len(module.bytes)))
	module.bytes = piece.Continue(module.bytes)
	if len(module.bytes) >= int(piece.Size) {
		module.bytes = module.bytes[:piece.Size]
		close(module.done)
		f.forgetModule(module)
	}
	return nil
}
