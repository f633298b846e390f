package submit

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

func TestARevisionKeepsWhatItDoesNotChange(t *testing.T) {
	first, second := functiontest.Reactor(t, functiontest.Reader), functiontest.Tiny{Text: `{"abi": 1, "result_bytes": 9}`}.Assemble()
	dataOf := func(text string) function.DataFile {
		path := filepath.Join(t.TempDir(), "data")
		must.Get(0, os.WriteFile(path, []byte(text), 0o600))
		return must.Get(function.OpenData(path))
	}
	chosen, own, other := spec.Spec{MemoryMiB: 512, Seconds: 600, ResultBytes: 700}, dataOf("weights"), dataOf("others")
	j := must.Get(jobdir.NewJob(t.TempDir(), jobdir.Input{Groups: 4}, jobdir.Options{Cap: jobdir.Percent(50), Module: first, Data: own, Function: chosen}))
	for name, c := range map[string]struct {
		options RerunOptions
		module  []byte
		memory  uint32
	}{
		"nothing":          {RerunOptions{}, first, 512},
		"a module":         {RerunOptions{Module: second}, second, 512},
		"data":             {RerunOptions{Data: other}, first, 512},
		"a limit":          {RerunOptions{Function: &spec.Spec{MemoryMiB: 128}}, first, 128},
		"a module's limit": {RerunOptions{Module: second, Function: &spec.Spec{MemoryMiB: 128}}, second, 128},
	} {
		f := must.Get(rerunRecord(t.Context(), j, &c.options)).Terms.Function
		if f.Module != function.ModuleSpec(c.module).Module || f.MemoryMiB != c.memory || f.Seconds != 600 || f.ResultBytes != 700 || f.Data != c.options.Data.Data {
			t.Errorf("with %s changed, the function is %+v", name, f)
		}
	}
	if f := must.Get(rerunRecord(t.Context(), j, &RerunOptions{Function: &spec.Spec{Cost: 2}})).Terms.Function; !f.IsBuiltIn() || f.Cost != 2 {
		t.Errorf("with a cost, the function is %+v", f)
	}
}
