package hostmemory

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestMemoryHighOfTheCgroupOrOfOneAboveItIsALimit(t *testing.T) {
	unlimited := total(t.TempDir())
	for name, c := range map[string]struct {
		mounted string
		highs   map[string]string
		want    int64
	}{
		"its own":       {"/", map[string]string{"work.slice": "max", "work.slice/ledger": "4096"}, 4096},
		"its slice's":   {"/", map[string]string{"work.slice": "8192", "work.slice/ledger": "16384"}, 8192},
		"a container's": {"/work.slice/ledger", map[string]string{".": "4096"}, 4096},
		"a neighbour's": {"/", map[string]string{"work.slice/other": "4096", "work.slice/ledger": "max"}, unlimited},
		"another tree":  {"/other.slice", map[string]string{".": "4096"}, unlimited},
	} {
		root := t.TempDir()
		files := fstest.MapFS{
			"proc/self":        {Data: []byte("7"), Mode: os.ModeSymlink},
			"proc/7/cgroup":    {Data: []byte("1:cpu:/other.slice\n0::/work.slice/ledger\n")},
			"proc/7/mountinfo": {Data: fmt.Appendf(nil, "30 24 0:26 %s %s/cgroup rw shared:4 - cgroup2 cgroup2 rw\n", c.mounted, root)},
		}
		for cgroup, high := range c.highs {
			files[filepath.Join("cgroup", cgroup, "memory.high")] = &fstest.MapFile{Data: []byte(high + "\n")}
		}
		if err := os.CopyFS(root, files); err != nil {
			t.Fatal(err)
		}
		if got := total(filepath.Join(root, "proc")); got != c.want {
			t.Errorf("%s: the total is %d, want %d", name, got, c.want)
		}
	}
}
