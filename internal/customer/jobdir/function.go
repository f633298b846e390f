package jobdir

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// modules is shared, so that a module is compiled once for its job's terms and its results.
var modules = newLoader(nil)

// newLoader keeps compiled modules for later commands, if the user has a folder for caches.
func newLoader(stderr io.Writer) *function.Loader {
	loader := &function.Loader{Stderr: stderr, MayInterpret: true}
	if caches, err := os.UserCacheDir(); err == nil {
		loader.CodeCache = filepath.Join(caches, "capline", "code")
	}
	return loader
}

// A Function is what a run computes: its terms, and the files that those pin. The built-in classifier has no files.
// Every command, and every call of the client, loads a function that it was given through this type.
type Function struct {
	Spec   spec.Spec
	Module []byte
	Data   function.DataFile
	Params []byte
}

// Pin loads a function that no job has yet, and completes its terms with the files' hashes and the sizes that the module declares.
// The module's own messages go to stderr, which may be nil.
func (f Function) Pin(ctx context.Context, stderr io.Writer) (_ Function, program function.Program, err error) {
	if len(f.Module) > 0 {
		f.Spec.Module = function.ModuleSpec(f.Module).Module
	} else if !f.Spec.IsBuiltIn() {
		return f, nil, errNoModule
	}
	loader := modules
	if stderr != nil {
		loader = newLoader(stderr)
	}
	f.Spec, program, err = loader.LoadNew(ctx, f.Spec, f.Module, f.Data, f.Params)
	if refusal, isOwn := errors.AsType[function.Refusal](err); isOwn {
		err = api.Errorf(api.Invalid, "%s", refusal.Reason)
	} else if err != nil && !errors.Is(err, function.ErrSandbox) && ctx.Err() == nil {
		err = api.Errorf(api.Invalid, "%v", err)
	}
	return f, program, err
}

var errNoModule = api.Errorf(api.Invalid, "the function names a module, but the options do not hold it")

// Load loads a function whose terms are complete.
func (f Function) Load(ctx context.Context) (function.Program, error) {
	program, err := modules.LoadFor(ctx, ident.Job{}, f.Spec, func(context.Context) ([]byte, error) { return f.Module, nil }, f.Data.Path, f.Params)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	return program, nil
}

// Revise returns the job's function, but for what is given. Whatever is left zero stays as in the job.
func (j Code) Revise(ctx context.Context, given *spec.Spec, module []byte, data function.DataFile, params []byte) (r Function, err error) {
	own := j.record.Terms.Function
	asked := *cmp.Or(given, &own)
	forModule := len(module)+len(params) > 0 || !data.IsZero() || !asked.IsBuiltIn() || asked.MemoryMiB|asked.Seconds|asked.SummaryBytes != 0 ||
		asked.ResultBytes != 0 && !asked.Large
	switch {
	case !forModule:
		if own.IsBuiltIn() {
			asked.Cost, asked.Format = cmp.Or(asked.Cost, own.Cost), own.Format
		}
		return Function{Spec: asked}, nil
	case len(module) == 0 && own.IsBuiltIn():
		return r, api.Errorf(api.Invalid, "limits, sizes, data and parameters are for a module, and this would run the built-in classifier")
	case len(module) == 0 && !asked.IsBuiltIn() && asked.Module != own.Module:
		return r, errNoModule
	case given == nil:
		asked = spec.Spec{}
	}
	if r = (Function{own, module, data, params}); len(module) == 0 {
		if len(params) == 0 {
			r.Params = j.record.Params
		}
		r.Module, err = j.Module(ctx)
		if err == nil && data.IsZero() {
			r.Data, err = j.Data()
		}
		if err != nil {
			return r, err
		}
	}
	f := &r.Spec
	f.MemoryMiB, f.Seconds = cmp.Or(asked.MemoryMiB, own.MemoryMiB), cmp.Or(asked.Seconds, own.Seconds)
	f.Module = function.ModuleSpec(r.Module).Module
	if len(module) > 0 || r.Data.Data != own.Data || len(params) > 0 {
		*f, err = r.declared(ctx)
		if err != nil {
			return r, err
		}
		if !own.IsBuiltIn() {
			before := j.declared(ctx)
			f.ResultBytes = carrySize(own.ResultBytes, before.ResultBytes, f.ResultBytes, len(module) > 0)
			f.SummaryBytes = carrySize(own.SummaryBytes, before.SummaryBytes, f.SummaryBytes, len(module) > 0)
		}
	}
	f.ResultBytes, f.SummaryBytes = cmp.Or(asked.ResultBytes, f.ResultBytes), cmp.Or(asked.SummaryBytes, f.SummaryBytes)
	return r, nil
}

// declared starts a module under its limits, and returns those with the sizes that it declares for its data and parameters.
func (f Function) declared(ctx context.Context) (spec.Spec, error) {
	f.Spec = spec.Spec{MemoryMiB: f.Spec.MemoryMiB, Seconds: f.Spec.Seconds}
	pinned, _, err := f.Pin(ctx, nil)
	return pinned.Spec, err
}

// declared has no sizes if the job's own module does not load, so that the job's count as its customer's choice.
func (j Code) declared(ctx context.Context) spec.Spec {
	module, err := j.Module(ctx)
	data, dataErr := j.Data()
	if err == nil && dataErr == nil {
		if f, err := (Function{j.record.Terms.Function, module, data, j.record.Params}).declared(ctx); err == nil {
			return f
		}
	}
	return spec.Spec{}
}

// carrySize keeps a size that the customer chose in place of the one declared before, but gives a module that is named
// anew, or that declares more with other data, at least what it declares now.
func carrySize(own, before, now uint32, isNamed bool) uint32 {
	switch {
	case own == before || own == 0:
		return now
	case isNamed || now > before:
		return max(own, now)
	}
	return own
}

// Program loads the job's own function.
func (j Code) Program(ctx context.Context) (function.Program, error) {
	data, err := j.Data()
	if err != nil {
		return nil, err
	}
	return modules.LoadFor(ctx, ident.Job{}, j.record.Terms.Function, j.Module, data.Path, j.record.Params)
}

// FittingProgram loads a function whose results go beside the job's.
func (j Code) FittingProgram(ctx context.Context, r Function) (function.Program, error) {
	own, err := j.Program(ctx)
	if err != nil {
		return nil, err
	}
	other, err := r.Load(ctx)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(other.Fields(), own.Fields()) {
		return nil, api.Errorf(api.Invalid, "the function's results would not fit beside the job's: it needs the same fields, %q", own.Fields())
	}
	if len(j.record.Params) > 0 && len(r.Params) == 0 && function.ReadsParams(other) {
		return nil, api.Errorf(api.Invalid, "the job's rows were made with parameters, and a function that is named anew does not get those: give it its own with --params")
	}
	if own.HasVectors() && r.Spec.Data != j.record.Terms.Function.Data {
		return nil, api.Errorf(api.Invalid, "vectors from another model or other data cannot be compared with the job's: keep the job's, or rerun all of it")
	}
	return other, nil
}
