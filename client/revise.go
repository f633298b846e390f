package client

import (
	"cmp"
	"context"
	"errors"

	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// A revision is a function that takes the place of a job's own, in a rerun or on this machine.
type revision struct {
	function Function
	module   []byte
	data     Data
}

// revise returns the job's function, but for what is given. Whatever is left zero stays as in the job.
func (j *Job) revise(ctx context.Context, given *Function, module []byte, data Data) (r revision, err error) {
	own := j.record.Terms.Function
	asked := *cmp.Or(given, &own)
	forModule := len(module) > 0 || !data.IsZero() || !asked.IsBuiltIn() || asked.MemoryMiB|asked.Seconds|asked.ResultBytes|asked.SummaryBytes != 0
	switch {
	case !forModule:
		if own.IsBuiltIn() {
			asked.Cost, asked.Format = cmp.Or(asked.Cost, own.Cost), own.Format
		}
		return revision{function: asked}, nil
	case len(module) == 0 && own.IsBuiltIn():
		return r, api.Errorf(Invalid, "limits, sizes and data are for a module, and this would run the built-in classifier")
	case len(module) == 0 && !asked.IsBuiltIn() && asked.Module != own.Module:
		return r, api.Errorf(Invalid, "the function names a module, but the options do not hold it")
	case given == nil:
		asked = Function{}
	}
	if r = (revision{own, module, data}); len(module) == 0 {
		if r.module, err = j.module(ctx); err == nil && data.IsZero() {
			r.data, err = j.data()
		}
		if err != nil {
			return r, err
		}
	}
	f := &r.function
	f.MemoryMiB, f.Seconds = cmp.Or(asked.MemoryMiB, own.MemoryMiB), cmp.Or(asked.Seconds, own.Seconds)
	if f.Module = function.ModuleSpec(r.module).Module; len(module) > 0 || r.data.Data != own.Data {
		if *f, err = declared(ctx, *f, r.module, r.data); err != nil {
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

// declared starts a module under some limits, and returns those with the sizes that it declares for this data.
func declared(ctx context.Context, limits Function, module []byte, data Data) (Function, error) {
	f, _, err := modules.LoadNew(ctx, Function{Module: limits.Module, MemoryMiB: limits.MemoryMiB, Seconds: limits.Seconds}, module, data)
	if err != nil && !errors.Is(err, function.ErrSandbox) && ctx.Err() == nil {
		err = api.Errorf(Invalid, "%v", err)
	}
	return f, err
}

// declared has no sizes if the job's own module does not load, so that the job's count as its customer's choice.
func (j *Job) declared(ctx context.Context) Function {
	module, err := j.module(ctx)
	data, dataErr := j.data()
	if err == nil && dataErr == nil {
		if f, err := declared(ctx, j.record.Terms.Function, module, data); err == nil {
			return f
		}
	}
	return Function{}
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
