package sim

import (
	"syscall"

	"capline/internal/lab/drill/fleet"
	"capline/internal/proto/exchange"
)

// A frailDisk is a machine's saved work on a disk that is sometimes full, and sometimes tears what it writes.
type frailDisk struct {
	*fleet.Disk
	world *world
}

func (d frailDisk) Write(task exchange.Name, number int, entry []byte, durable bool) error {
	switch n := d.world.network; {
	case n.chance(0.05):
		return syscall.ENOSPC
	case n.chance(0.05):
		entry = entry[:len(entry)/2]
	}
	d.world.count("entries of work saved", 1)
	return d.Disk.Write(task, number, entry, durable)
}

func (d frailDisk) Read(task exchange.Name) ([][]byte, error) {
	d.world.count("tasks taken up from saved work", 1)
	return d.Disk.Read(task)
}
