package submit

import (
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/lab/functiontest"
)

func TestOnlyAFunctionThatHasACombineGetsOneUnasked(t *testing.T) {
	with, without := functiontest.Example(t), functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()
	in := jobdir.Input{Groups: 4, Fingerprint: [32]byte{1}}
	builtIn := must.Get(jobdir.NewJob(t.TempDir(), in, jobdir.Options{Cap: jobdir.Percent(50)}))
	for name, c := range map[string]struct {
		module    []byte
		noCombine *bool
		want      bool
	}{
		"the built-in": {nil, nil, true}, "a combine": {with, nil, true}, "one declined": {with, new(true), false},
		"none": {without, nil, false}, "one asked for": {without, new(false), true},
	} {
		options := jobdir.Options{Cap: jobdir.Percent(50), Module: c.module}
		if c.noCombine != nil {
			options.NoCombine, options.Combine = *c.noCombine, !*c.noCombine
		}
		rerun := must.Get(rerunRecord(t.Context(), builtIn, &RerunOptions{Module: c.module, NoCombine: c.noCombine}))
		if first := must.Get(options.Terms(4)); first.Combine != c.want || rerun.Terms.Combine != c.want {
			t.Errorf("with %s, a job combines: %v, and a rerun: %v", name, first.Combine, rerun.Terms.Combine)
		}
	}

	// An earlier release gave it one unasked.
	root, options := t.TempDir(), jobdir.Options{Cap: jobdir.Percent(50), Module: without, Combine: true}
	must.Get(jobdir.NewJob(root, in, options))
	options.Combine = false
	for _, options.NoCombine = range []bool{false, true} {
		if found := must.Get(jobdir.FindUnsubmitted(root, in, options)); (found == nil) != options.NoCombine {
			t.Errorf("with NoCombine %v, it finds %v", options.NoCombine, found)
		}
	}
}
