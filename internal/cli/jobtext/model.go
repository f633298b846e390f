package jobtext

import (
	"crypto/sha256"
	"slices"
	"sync"

	"capline/internal/inference/shipped"
	"capline/internal/proto/spec"
)

var modelsModule = sync.OnceValue(func() spec.Hash { return sha256.Sum256(shipped.Module()) })

// IsModel reports whether a function was given with --model, to this release or an earlier one.
func IsModel(f spec.Spec) bool {
	return f.Data != (spec.Data{}) && (f.Module == modelsModule() || slices.Contains(shipped.Former, f.Module.String()))
}

// Mending says how a command is given another function in the place of one that fails.
func Mending(f spec.Spec) string {
	if IsModel(f) {
		return "Add --model for another model"
	}
	return "Add --function for a mended one"
}
