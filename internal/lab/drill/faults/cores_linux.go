package faults

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const canConfine = true

// confine keeps a process to the last of the cores that this one may use.
func confine(pid int) error {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	for core := 0; ours.Count() > 1; core++ {
		ours.Clear(core)
	}
	return setCores(pid, &ours)
}

// release gives a process all the cores that this one may use.
func release(pid int) error {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	return setCores(pid, &ours)
}

// setCores goes over the threads until it finds no new one, since each takes its cores from the thread that started it.
func setCores(pid int, cores *unix.CPUSet) error {
	done := map[string]bool{}
	for before := -1; len(done) > before; {
		before = len(done)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			done[thread.Name()] = true
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(id, cores)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
