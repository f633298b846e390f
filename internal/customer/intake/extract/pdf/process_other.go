//go:build !linux

package pdf

import (
	"os"
	"os/exec"
)

func aimAtOwnProgram(cmd *exec.Cmd) (err error) {
	cmd.Path, err = os.Executable()
	return err
}
