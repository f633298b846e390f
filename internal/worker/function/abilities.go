package function

import (
	"context"

	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// Lacking tests this machine, and returns the abilities that it must not claim, and why.
func Lacking() (spec.Abilities, error) {
	if err := sandbox.CheckTensors(); err != nil {
		return spec.Tensors, err
	}
	return 0, nil
}

// needsOf goes by what a module imports, so no job can forget to say.
func needsOf(module *sandbox.Module) spec.Abilities {
	if module.UsesTensors() {
		return spec.Tensors
	}
	return 0
}

// WithCores lets each call made with the context use so many cores, if its function needs spec.Tensors. That changes no result.
func WithCores(ctx context.Context, cores int) context.Context { return sandbox.WithCores(ctx, cores) }
