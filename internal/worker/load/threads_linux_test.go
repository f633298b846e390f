package load

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"capline/internal/base/must"
)

func TestAProcessThatMayRunElsewhereCountsWhereItRan(t *testing.T) {
	runtime.LockOSThread() // for good, since its cores change
	var allowed, first unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < 2 {
		t.Skip("it takes two cores", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < 2; cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	first.Set(cpus[0])
	if err := unix.SchedSetaffinity(0, &first); err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), "sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	pid := child.Process.Pid
	// Stopped, it stays where it ran, though it may now run anywhere.
	var status unix.WaitStatus
	_ = child.Process.Signal(unix.SIGSTOP)
	must.Get(unix.Wait4(pid, &status, unix.WUNTRACED, nil))
	if err := unix.SchedSetaffinity(pid, &allowed); err != nil {
		t.Fatal(err)
	}
	for i, want := range []float64{1, 0} {
		if _, share, err := (&linux{cpus: cpus[i : i+1]}).used(pid); share != want || err != nil {
			t.Errorf("core %d has %v of it, want %v: %v", cpus[i], share, want, err)
		}
	}
}
