package load

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// tick is the unit of a process's times in /proc.
const tick = 10 * time.Millisecond

type linux struct {
	// cpus are those on which this process may run.
	cpus []int
	// coreOf names the core of each hardware thread.
	coreOf map[int]string
	// cpuBusy has each one's last reading, and sum what they have added. So the sum does not jump when this process is moved.
	cpuBusy map[int]float64
	sum     float64
}

func thisSystem() system { return &linux{coreOf: map[int]string{}, cpuBusy: map[int]float64{}} }

func (l *linux) busy() (_ time.Duration, cores int, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &allowed); err != nil {
		return 0, 0, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0, err
	}
	l.cpus = l.cpus[:0]
	distinct := map[string]bool{}
	for number, times := range stat.CPU {
		cpu, busy := int(number), times.User+times.Nice+times.System
		if allowed.IsSet(cpu) {
			l.cpus, l.sum = append(l.cpus, cpu), l.sum+busy-l.cpuBusy[cpu]
			distinct[l.core(cpu)] = true
		}
		l.cpuBusy[cpu] = busy
	}
	return time.Duration(l.sum * float64(time.Second)), len(distinct), nil
}

func (l *linux) core(cpu int) string {
	if l.coreOf[cpu] == "" {
		siblings, _ := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", cpu))
		l.coreOf[cpu] = cmp.Or(string(siblings), strconv.Itoa(cpu)) // One that is not described counts as a core.
	}
	return l.coreOf[cpu]
}

func (*linux) processes() (pids []int, _ error) {
	all, err := procfs.AllProcs()
	for _, p := range all {
		pids = append(pids, p.PID)
	}
	return pids, err
}

func (*linux) isCapline(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)) // One that has gone has none.
	if string(name) == "exe\n" {                              // It was started through /proc/self/exe, as a sandbox is.
		name, _ = os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	}
	if hasOurName(string(name)) {
		return true
	}
	own, errOwn := os.Stat("/proc/self/exe")
	theirs, err := os.Stat(fmt.Sprintf("/proc/%d/exe", pid))
	return errOwn == nil && err == nil && os.SameFile(own, theirs)
}

// used includes the children that have ended, since a sandbox may come and go between two readings.
func (l *linux) used(pid int) (_ time.Duration, share float64, _ error) {
	var theirs unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &theirs); err != nil {
		return 0, 0, err
	}
	common := 0
	for _, cpu := range l.cpus {
		if theirs.IsSet(cpu) {
			common++
		}
	}
	switch common {
	case 0:
		return 0, 0, nil
	case theirs.Count():
		share = 1
	default:
		share = l.shareByThreads(pid)
	}
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := p.Stat()
	return tick * time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime), share, err
}

// shareByThreads is for a process that may also run elsewhere. It goes by where its threads last ran, those that run now first.
// An even share would hide a busy program, since the system moves such a process away from that one's core.
func (l *linux) shareByThreads(pid int) float64 {
	var running, all struct{ here, count float64 }
	threads, _ := procfs.AllThreads(pid) // One that has gone has none.
	for _, thread := range threads {
		stat, err := thread.Stat()
		if err != nil {
			continue
		}
		var here float64
		if slices.Contains(l.cpus, int(stat.Processor)) {
			here = 1
		}
		all.here, all.count = all.here+here, all.count+1
		if stat.State == "R" {
			running.here, running.count = running.here+here, running.count+1
		}
	}
	if running.count > 0 {
		return running.here / running.count
	}
	return all.here / max(1, all.count)
}
