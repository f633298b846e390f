package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"capline/client"
)

// atTerminal runs a command on a pseudo-terminal, types a line, and returns the exit code and the screen.
func (p person) atTerminal(typed string, args ...string) (int, string) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	must(p.t, err)
	defer func() { must(p.t, keyboard.Close()) }()
	must(p.t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	must(p.t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	must(p.t, err)

	cmd := p.command(p.t.Context(), args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = terminal, terminal, terminal
	must(p.t, cmd.Start())
	_, err = fmt.Fprintln(keyboard, typed)
	must(p.t, err)
	must(p.t, terminal.Close())
	screen, _ := io.ReadAll(keyboard) // It ends in an error when the command does.
	_ = cmd.Wait()                    // The code says how it went.
	return cmd.ProcessState.ExitCode(), string(screen)
}

func TestAWideCapWithNoPercentSignIsConfirmedAtATerminal(t *testing.T) {
	t.Parallel()
	p, input := newCluster(t), folderOf(t, documents(100))
	submitted := 0
	for _, test := range []struct {
		cap, typed string
		asks       bool
		code       int
	}{
		{"0.5", "", true, 1},
		{"1", "n", true, 1},
		{"0.5", "y", true, 0},
		{"50%", "", false, 0},
		{"0.05", "", false, 0},
	} {
		code, screen := p.atTerminal(test.typed, "submit", input, "--cap", test.cap)
		if code == 0 {
			submitted++
		}
		if code != test.code || strings.Contains(screen, "write --cap "+test.cap+"%") != test.asks {
			t.Errorf("%+v: exit code %d after\n%s", test, code, screen)
		}
	}
	if jobs := ask[struct{ Jobs []client.JobStatus }](p, "jobs").Jobs; len(jobs) != submitted {
		t.Errorf("%d jobs were confirmed, and the cluster has %d", submitted, len(jobs))
	}
}
