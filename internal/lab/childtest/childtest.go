// Package childtest starts the processes of tests. A test that times out runs no cleanup, so the system must end them.
package childtest

import (
	"context"
	"os/exec"
)

// Command is exec.CommandContext for a process that, on Linux, is killed when this one ends.
func Command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.SysProcAttr = attributes()
	return cmd
}
