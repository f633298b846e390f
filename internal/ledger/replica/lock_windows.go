package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// errLocked, a sharing violation, is what lockFolder wraps if another process has the folder.
const errLocked = syscall.Errno(32)

// lockFolder keeps a second process out of dir until the result is closed.
func lockFolder(dir string) (*os.File, error) {
	path := filepath.Join(dir, "lock")
	name, err := syscall.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	const unshared = 0
	handle, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, unshared, nil, syscall.OPEN_ALWAYS, syscall.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w: stop the other node that uses this folder", dir, err)
	}
	return os.NewFile(uintptr(handle), path), nil
}
