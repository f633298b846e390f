package update

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
)

// replace moves the old program aside, since Windows lets one that runs be renamed, and not replaced. A later update removes it.
func replace(staged, program string) error {
	aside := staged + ".old"
	if err := os.Rename(program, aside); err != nil {
		return err
	}
	if err := os.Rename(staged, program); err != nil {
		return errors.Join(err, os.Rename(aside, program))
	}
	return nil
}

// Restart runs a command line to its end, and returns its exit code. This process stays, as the one that a terminal or a task waits for.
func Restart(command []string) (code int, _ error) {
	signal.Notify(make(chan os.Signal, 1), os.Interrupt)  // The successor gets it too.
	successor := exec.Command(command[0], command[1:]...) //nolint:noctx // Nothing may cut it short.
	successor.Stdin, successor.Stdout, successor.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := successor.Run(); successor.ProcessState == nil {
		return 1, err
	}
	return successor.ProcessState.ExitCode(), nil
}
