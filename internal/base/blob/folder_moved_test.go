package blob_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"capline/internal/base/blob"
)

func TestACellThatCameFromABucketIsConvertedOnceWhoeverRaces(t *testing.T) {
	file, aside := &fstest.MapFile{Data: []byte("x")}, &fstest.MapFile{}
	for name, left := range map[string]fstest.MapFS{
		"untouched":                  {"marks/0": file},
		"cut short with the file":    {"marks/0": file, "marks/0~moved/78": aside},
		"cut short without the file": {"marks/0~moved/78": aside},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			expect(t, os.CopyFS(dir, left), nil)
			var racers sync.WaitGroup
			var swaps atomic.Int32
			for range 8 {
				s := open(t, dir)
				racers.Go(func() {
					value, version, err := s.Load(t.Context(), "marks/0")
					if err == nil && string(value) == "x" {
						if _, err = s.Swap(t.Context(), "marks/0", version, []byte("y")); err == nil {
							swaps.Add(1)
						}
					}
					if err != nil && !errors.Is(err, blob.ErrChanged) {
						t.Error(err)
					}
				})
			}
			racers.Wait()
			value, _, err := open(t, dir).Load(t.Context(), "marks/0")
			if beside, _ := filepath.Glob(filepath.Join(dir, "marks", "*~*")); string(value) != "y" || swaps.Load() != 1 || len(beside) > 0 {
				t.Errorf("after %d swaps the cell has %q (%v), beside %q", swaps.Load(), value, err, beside)
			}
		})
	}
}
