package jobdir

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/worker/function"
)

func TestBatchesThatShareAModelsFileLoadItOnce(t *testing.T) {
	model := filepath.Join(t.TempDir(), "model")
	must.Get(0, os.WriteFile(model, []byte("weights"), 0o600))
	loaded := map[string]bool{} // A loader knows data by its path.
	for range 2 {
		j := &Job{dir: t.TempDir()}
		j.record.Terms.Function.Data = must.Get(function.OpenData(model)).Data
		must.Get(0, os.Link(model, j.Path(dataFile)))
		loaded[must.Get(j.Code().Data()).Path] = true
	}
	knownbugs.Expect(t, "overlay-loads-the-model-for-each-batch", len(loaded) > 1, "each folder's link is read and loaded by itself")
}
