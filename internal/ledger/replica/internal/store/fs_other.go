//go:build !linux

package store

// CreateLog implements FS.
func (d Dir) CreateLog(name string) (File, error) { return d.Create(name) }
