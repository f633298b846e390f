// Package hostmemory says how much memory a server has to work with.
package hostmemory

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Total is what the machine or the process's cgroup has, whichever is less.
func Total() int64 { return total("/proc") }

func total(procRoot string) int64 {
	high := func() (uint64, error) { return leastHigh(procRoot) }
	least := uint64(math.MaxInt64)
	for _, limit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, high} {
		if bytes, err := limit(); err == nil {
			least = min(least, bytes)
		}
	}
	return int64(least)
}

// Usable is what servers may count on, which leaves a tenth of Total for everything else.
func Usable() int64 { return Total() / 10 * 9 }
