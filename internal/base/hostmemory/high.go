package hostmemory

import (
	"math"

	"capline/internal/base/cgroup"
)

// leastHigh returns the least memory.high of a process's cgroup and of those above it. Past that the kernel does not
// kill a process, as it does at memory.max, but slows it until it is of no use.
func leastHigh(procRoot string) (uint64, error) {
	folders, err := cgroup.Folders(procRoot, "memory")
	least := uint64(math.MaxUint64)
	for _, folder := range folders {
		if bytes, found := cgroup.Number(folder, "memory.high"); found {
			least = min(least, bytes)
		}
	}
	return least, err
}
