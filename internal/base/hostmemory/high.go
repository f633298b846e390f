package hostmemory

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// leastHigh returns the least memory.high of a process's cgroup and of those above it. Past that the kernel does not
// kill a process, as it does at memory.max, but slows it until it is of no use.
func leastHigh(procRoot string) (uint64, error) {
	proc, err := procfs.NewFS(procRoot)
	if err != nil {
		return 0, err
	}
	self, err := proc.Self()
	if err != nil {
		return 0, err
	}
	cgroups, err := self.Cgroups()
	if err != nil {
		return 0, err
	}
	mounts, err := self.MountInfo()
	least := uint64(math.MaxUint64)
	for _, mount := range mounts {
		for _, cgroup := range cgroups {
			below, err := filepath.Rel(mount.Root, cgroup.Path)
			if mount.FSType == "cgroup2" && cgroup.HierarchyID == 0 && err == nil && filepath.IsLocal(below) {
				least = min(least, highAlong(mount.MountPoint, below))
			}
		}
	}
	return least, err
}

// highAlong passes over a cgroup that says "max", or that has no memory controller.
func highAlong(mountPoint, below string) uint64 {
	least := uint64(math.MaxUint64)
	for ; ; below = filepath.Dir(below) {
		text, _ := os.ReadFile(filepath.Join(mountPoint, below, "memory.high"))
		if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			least = min(least, bytes)
		}
		if below == "." {
			return least
		}
	}
}
