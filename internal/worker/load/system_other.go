//go:build !linux

package load

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	ps "github.com/shirou/gopsutil/v4/process"
)

// A portable system takes every process to run on every core.
type portable struct {
	cores   int
	ownName string
}

func thisSystem() system {
	cores, _ := cpu.Counts(false) // busy tells of a failure.
	program, _ := os.Executable() // Without it, the usual name still counts.
	return portable{cores, filepath.Base(program)}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (p portable) busy() (_ time.Duration, cores int, _ error) {
	times, err := cpu.Times(false)
	if err != nil || len(times) == 0 || p.cores == 0 {
		return 0, 0, errors.Join(errors.New("the system does not describe its processor"), err)
	}
	return seconds(times[0].User + times[0].Nice + times[0].System), p.cores, nil
}

func (portable) processes() (pids []int, _ error) {
	all, err := ps.Pids()
	for _, pid := range all {
		pids = append(pids, int(pid))
	}
	return pids, err
}

func (p portable) isCapline(pid int) bool {
	program, err := (&ps.Process{Pid: int32(pid)}).Exe()
	return err == nil && (hasOurName(filepath.Base(program)) || filepath.Base(program) == p.ownName)
}

func (portable) used(pid int) (_ time.Duration, share float64, _ error) {
	times, err := (&ps.Process{Pid: int32(pid)}).Times()
	if err != nil {
		return 0, 0, err
	}
	return seconds(times.User + times.System), 1, nil
}
