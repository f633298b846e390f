package sim

import (
	"syscall"

	"capline/internal/lab/drill/fleet"
	"capline/internal/worker/saved"
)

// A frailDisk is a machine's saved work on a disk that is sometimes full, and sometimes tears what it writes.
// During the storm a machine sometimes crashes just after a write, since a reboot at a random time seldom finds any saved work.
// A plan of only an overload has no crash: keys never reach the disk, so a machine that restarts must be sent them again.
type frailDisk struct {
	*fleet.Disk
	world *world
	// crash ends the machine's agent, which starts again at once.
	crash func()
}

func (d frailDisk) Write(task saved.Task, number int, entry []byte, durable bool) error {
	switch n := d.world.network; {
	case n.chance(0.05):
		return syscall.ENOSPC
	case n.chance(0.05):
		entry = entry[:len(entry)/2]
	case !d.world.calm.Load() && !d.world.plan.overload && n.chance(0.05):
		defer d.crash()
	}
	d.world.count("entries of work saved", 1)
	return d.Disk.Write(task, number, entry, durable)
}

func (d frailDisk) Read(task saved.Task) ([][]byte, error) {
	d.world.count("tasks taken up from saved work", 1)
	return d.Disk.Read(task)
}
