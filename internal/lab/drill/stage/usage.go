package stage

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"capline/internal/cli/localcluster"
)

// Usage is what the stage's local processes have used. It is read from /proc, and so is complete only on Linux.
type Usage struct{ Ledgers, Placers, Fleet RoleUsage }

// RoleUsage is the CPU time of all of a role's processes, and the memory of the largest one now running.
type RoleUsage struct {
	CPU time.Duration
	// PeakBytes is the most that it has had resident. PrivateBytes is what it has now, without files that it maps.
	PeakBytes, PrivateBytes int64
}

// Usage measures the processes now.
func (s *Stage) Usage() (usage Usage) {
	if s.Cluster != nil {
		usage.Ledgers, usage.Placers = serverUsage(s.Cluster.Ledgers), serverUsage(s.Cluster.Placers)
	}
	for _, c := range s.children {
		usage.Fleet.add(c.process.Pid)
	}
	return usage
}

func serverUsage(servers []*localcluster.Process) (usage RoleUsage) {
	for _, p := range servers {
		usage.CPU += p.EndedCPU()
		usage.add(p.PID())
	}
	return usage
}

// clockTick is the unit of CPU time in /proc on every Linux.
const clockTick = 10 * time.Millisecond

func (u *RoleUsage) add(pid int) {
	// The fields are counted from the end of the program's name, which may hold spaces.
	stat := procFile(pid, "stat")
	if fields := strings.Fields(stat[strings.LastIndex(stat, ")")+1:]); len(fields) > 12 {
		u.CPU += time.Duration(number(fields[11])+number(fields[12])) * clockTick
	}
	status := procFile(pid, "status")
	u.PeakBytes = max(u.PeakBytes, memory(status, "VmHWM:"))
	u.PrivateBytes = max(u.PrivateBytes, memory(status, "RssAnon:"))
}

func memory(status, field string) int64 {
	_, rest, _ := strings.Cut(status, field)
	kib, _, _ := strings.Cut(rest, "kB")
	return number(strings.TrimSpace(kib)) << 10
}

// procFile is empty for a process that has ended.
func procFile(pid int, name string) string {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return string(data)
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
