//go:build unix

package replica

import (
	"fmt"
	"os"
	"syscall"
)

// errLocked is what lockFolder wraps if another process has the folder.
const errLocked = syscall.EWOULDBLOCK

// lockFolder keeps a second process out of dir until the result is closed.
func lockFolder(dir string) (*os.File, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = folder.Close()
		return nil, fmt.Errorf("lock %s: %w: stop the other node that uses this folder", dir, err)
	}
	return folder, nil
}
