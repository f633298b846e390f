package volunteer

import (
	"github.com/prometheus/procfs"

	"capline/internal/base/cgroup"
)

// threadLimits lists those of the process's cgroups and of its user that are not ample. The process has own threads.
// A system that does not tell is taken to have none.
func threadLimits(procRoot string) (limits []threadLimit, own int) {
	proc, err := procfs.NewFS(procRoot)
	if err != nil {
		return nil, 0
	}
	self, err := proc.Self()
	if err != nil {
		return nil, 0
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, 0
	}
	own = threadsOf(self)
	folders, _ := cgroup.Folders(procRoot, "pids")
	for _, folder := range folders {
		if most, found := cgroup.Number(folder, "pids.max"); found && most < ampleThreads {
			current, _ := cgroup.Number(folder, "pids.current")
			limits = append(limits, threadLimit{int(most), int(current) - own})
		}
	}
	// The limit on a user does not bind root.
	if user, err := self.Limits(); err == nil && user.Processes < ampleThreads && status.UIDs[0] != 0 {
		limits = append(limits, threadLimit{int(user.Processes), threadsOfUser(proc, status.UIDs[0]) - own})
	}
	return limits, own
}

func threadsOfUser(proc procfs.FS, user uint64) (threads int) {
	all, _ := proc.AllProcs()
	for _, p := range all {
		if status, err := p.NewStatus(); err == nil && status.UIDs[0] == user {
			threads += threadsOf(p)
		}
	}
	return threads
}

// threadsOf is zero for a process that has ended.
func threadsOf(p procfs.Proc) int {
	stat, _ := p.Stat()
	return stat.NumThreads
}
