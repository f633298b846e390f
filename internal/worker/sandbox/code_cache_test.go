package sandbox

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestACacheKeepsCompiledModulesAndReplacesDamagedOnes(t *testing.T) {
	t.Parallel()
	options := usual
	options.CodeCache = filepath.Join(t.TempDir(), "cache")
	openOnce := func() []string {
		must(run(t.Context(), open(t, functiontest.Tiny{Export: "run"}.Assemble(), options)))
		return must(filepath.Glob(filepath.Join(options.CodeCache, "*", "*", "*")))
	}
	files := openOnce()
	if len(files) != 1 {
		t.Fatalf("the cache has %v", files)
	}
	first := must(os.Stat(files[0]))
	if openOnce(); !os.SameFile(first, must(os.Stat(files[0]))) {
		t.Error("it was compiled again")
	}
	must(0, os.Truncate(files[0], first.Size()/2))
	openOnce()
	if openOnce(); must(os.Stat(files[0])).Size() != first.Size() {
		t.Error("the damaged code stays")
	}

	var last string
	for i := range 2 * keptModules {
		last = cachedCodeDir(options.CodeCache, []byte{byte(i)})
	}
	if kept := must(os.ReadDir(options.CodeCache)); len(kept) != keptModules || !must(os.Stat(last)).IsDir() {
		t.Errorf("it keeps %d modules", len(kept))
	}
}

func TestARewrittenModuleIsReadBackOnlyWholeAndForItsOriginal(t *testing.T) {
	dir, wasm := t.TempDir(), functiontest.Tiny{Export: "run", Text: "some data"}.Assemble()
	want := must(rewrite(wasm, forCompiler...))
	want.keep(dir, wasm)
	got, ok := readRewritten(dir, wasm)
	if !ok || len(want.data) == 0 || !reflect.DeepEqual([]any{got.wasm, got.data, got.reactor, got.globals}, []any{want.wasm, want.data, want.reactor, want.globals}) {
		t.Errorf("got %+v, not %+v", got, want)
	}
	if _, ok := readRewritten(dir, append(wasm, 0)); ok {
		t.Error("it was taken for another module")
	}
	file := must(os.ReadFile(rewrittenPath(dir)))
	file[len(file)-9] ^= 1
	must(0, os.WriteFile(rewrittenPath(dir), file, 0o600))
	if _, ok := readRewritten(dir, wasm); ok {
		t.Error("a damaged file was read")
	}
}
