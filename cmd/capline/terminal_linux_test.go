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

func TestACapThatCouldBeReadTwoWaysIsRefusedAtATerminalAndInAScript(t *testing.T) {
	t.Parallel()
	p, input := newCluster(t), folderOf(t, documents(100))
	for bare, advice := range map[string]string{
		"0.5":  "write --cap 0.5% or --cap 50%",
		"1":    "write --cap 1% or --cap 100%",
		"0.07": "write --cap 0.07% or --cap 7%",
	} {
		if code, screen := p.atTerminal("y", "submit", input, "--cap", bare); code != 2 || !strings.Contains(screen, advice) {
			t.Errorf("--cap %s: exit code %d after\n%s", bare, code, screen)
		}
		for _, command := range []string{"submit", "plan", "demo"} {
			p.exits(2, advice, command, input, "--cap", bare)
		}
	}
	if jobs := ask[struct{ Jobs []client.JobStatus }](p, "jobs").Jobs; len(jobs) != 0 {
		t.Errorf("the cluster has %d jobs", len(jobs))
	}
	input = folderOf(t, documents(400))
	for written, groups := range map[string]uint32{"50%": 200, "0.5%": 2, "0.005": 2} {
		if status := ask[client.JobStatus](p, "submit", input, "--docs-per-group", "1", "--fresh-budget", "--cap", written); status.Terms.Cap != groups {
			t.Errorf("--cap %s gives %d groups, want %d", written, status.Terms.Cap, groups)
		}
	}
}
