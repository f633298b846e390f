package datacache

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"capline/internal/proto/pack"
)

// Not even root can write a program that is running, so the test's own stands for a file on a read-only disk.
func TestAFileThatCannotBeWrittenServesOnlyIfItIsWhole(t *testing.T) {
	cache, program := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, must(os.Open(must(os.Executable())))
	defer func() { _ = program.Close() }()
	cache.freeBytes = func(string) (int64, error) { return DefaultLimit, nil }
	whole, _, _ := pack.IndexData(program)
	other := newSource(1, 100)
	for _, name := range []string{nameOf(whole), nameOf(other.Data)} {
		must(0, os.Symlink(program.Name(), filepath.Join(cache.Dir, name)))
	}
	if err := use(cache, whole, other.get); err != nil {
		t.Errorf("the whole file gave %v", err)
	}
	if probe, err := os.OpenFile(program.Name(), os.O_RDWR, 0); err == nil {
		t.Skip("this kernel lets a running program be written", probe.Close())
	}
	if err := use(cache, other.Data, other.get); !errors.Is(err, syscall.ETXTBSY) {
		t.Errorf("a wrong file gave %v", err)
	}
}
