package agent

import (
	"context"
	"errors"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

var errNoModule = errors.New("the placer did not send the module")

// A download is a module on its way. It outlasts connections. done is closed when it is whole, or the placer lacks it.
type download struct {
	want  wire.WantModule
	bytes []byte
	// askedOn is the connection that is bringing it.
	askedOn *link
	done    chan struct{}
}

// fetchModule asks the placer for a task's module. The loader checks its hash, and fetches each module once at a time.
func (a *Agent) fetchModule(ctx context.Context, t *task) ([]byte, error) {
	module := &download{want: wire.WantModule{Job: t.job, Module: ident.Hash(t.function.Module)}, done: make(chan struct{})}
	a.change(func() { a.modules = append(a.modules, module) })
	defer a.change(func() { a.forgetModule(module) })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-module.done:
	}
	if len(module.bytes) == 0 {
		return nil, errNoModule
	}
	return module.bytes, nil
}

func (a *Agent) forgetModule(module *download) {
	a.modules = slices.DeleteFunc(a.modules, func(other *download) bool { return other == module })
}

// wantModules asks for the rest of each module that this connection is not yet bringing.
func (a *Agent) wantModules(now moment) {
	for _, module := range a.modules {
		if l := a.link; module.askedOn != l && l.trusted {
			module.askedOn, module.want.Offset = l, uint32(len(module.bytes))
			l.out, l.quietSince, l.inputAt = module.want.Append(l.out), now, now
		}
	}
}

func (a *Agent) takeModule(piece *wire.Piece) error {
	if piece.Size > spec.MaxModuleBytes {
		return errMalformed
	}
	i := slices.IndexFunc(a.modules, func(module *download) bool { return module.want.Job == piece.Job })
	if i < 0 {
		return nil // its tasks have gone
	}
	module := a.modules[i]
	module.bytes = slices.Grow(module.bytes, max(0, int(piece.Size)-len(module.bytes)))
	if module.bytes = appendPiece(module.bytes, piece); len(module.bytes) >= int(piece.Size) {
		module.bytes = module.bytes[:piece.Size]
		close(module.done)
		a.forgetModule(module)
	}
	return nil
}
