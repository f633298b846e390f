package function

import (
	"os"
	"path/filepath"
	"testing"

	"capline/guest/tensor"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/functiontest/layer"
	"capline/internal/proto/spec"
)

func TestAJobNeedsWhatItsModuleImports(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "weights")
	if err := os.WriteFile(path, make([]byte, layer.DataBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	data, err := OpenData(path)
	if err != nil {
		t.Fatal(err)
	}
	wasm := functiontest.Reactor(t, functiontest.Tensors)
	s, _, err := new(Loader).LoadNew(t.Context(), ModuleSpec(wasm), wasm, data, nil)
	if err != nil || s.Needs != spec.Tensors || spec.AbilityNames[0] != tensor.Set {
		t.Fatalf("it needs %v (%v)", s.Needs, err)
	}
	wasm = functiontest.Example(t)
	s.Module = ModuleSpec(wasm).Module
	if s, _, err = new(Loader).LoadNew(t.Context(), s, wasm, DataFile{}, nil); err != nil || s.Needs != spec.Fits {
		t.Errorf("with another module it needs %v (%v)", s.Needs, err)
	}
}
