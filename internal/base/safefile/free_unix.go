//go:build unix

package safefile

import "golang.org/x/sys/unix"

// FreeBytes is what the disk has left for ordinary users.
func FreeBytes(dir string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err //nolint:unconvert // The types differ between systems.
}
