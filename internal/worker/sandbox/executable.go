package sandbox

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
)

// A heldExecutable is a program's own file, kept open so that it can be run after it was moved or replaced. A
// sandbox must run the very same program, since another may be a new release or no capline at all.
type heldExecutable struct {
	file *os.File
	err  error

	mu   sync.Mutex
	path string
	// identity is that of the file at path, when that was known to be the program.
	identity os.FileInfo
}

func holdExecutable(path string, err error) *heldExecutable {
	h := new(heldExecutable)
	if err == nil {
		h.path, err = filepath.EvalSymlinks(path)
	}
	if err == nil {
		// Unlike os.Open, this leaves the file free to be renamed on Windows.
		h.file, err = os.OpenInRoot(filepath.Dir(h.path), filepath.Base(h.path))
	}
	if err == nil {
		h.identity, err = h.file.Stat()
	}
	h.err = err
	return h
}

// locate returns a path to the program. Once the first leads elsewhere, it is that of a temporary copy.
func (h *heldExecutable) locate() (string, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return "", h.err
	}
	if found, err := os.Stat(h.path); err == nil && os.SameFile(found, h.identity) {
		return h.path, nil
	}
	if err := h.copy(); err != nil {
		return "", fmt.Errorf("the program's file was moved or replaced, and cannot be copied: %w", err)
	}
	return h.path, nil
}

func (h *heldExecutable) copy() error {
	file, err := os.CreateTemp("", processName+"-*"+filepath.Ext(h.path))
	if err != nil {
		return err
	}
	_, copyErr := io.Copy(file, io.NewSectionReader(h.file, 0, math.MaxInt64))
	identity, statErr := file.Stat()
	if err := errors.Join(copyErr, statErr, file.Chmod(0o700), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	h.path, h.identity = file.Name(), identity
	return nil
}
