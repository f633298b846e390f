//go:build !linux

package supply

import "errors"

// Away from Linux a folder is read like any other store, into the heap.
const canMap = false

func mapFile(string, int) ([]byte, error) { return nil, errors.ErrUnsupported }

func mapMemory(size int) ([]byte, error) { return make([]byte, size), nil }

func unmap([]byte) {}

func memoryIsShort() bool { return false }
