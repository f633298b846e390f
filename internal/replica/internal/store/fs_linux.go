package store

import (
	"os"
	"syscall"
)

// Sync uses fdatasync, which skips the file's times.
func (f osFile) Sync() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
