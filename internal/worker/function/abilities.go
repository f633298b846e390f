package function

import (
	"context"

	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// AnyTensors is both sets of tensor operations, which a machine has or lacks together.
const AnyTensors = spec.Tensors | spec.Workspace

// Lacking tests this machine, and returns the abilities that it must not claim, and why.
func Lacking() (spec.Abilities, error) {
	if err := sandbox.CheckTensors(); err != nil {
		return AnyTensors, err
	}
	return 0, nil
}

// needsOf goes by what a module imports, so no job can forget to say.
func needsOf(module *sandbox.Module) (needs spec.Abilities) {
	if module.UsesTensors() {
		needs |= spec.Tensors
	}
	if module.UsesWorkspace() {
		needs |= spec.Workspace
	}
	return needs
}

// WithCores lets each call made with the context use so many cores, if its function needs AnyTensors. That changes no result.
func WithCores(ctx context.Context, cores int) context.Context { return sandbox.WithCores(ctx, cores) }
