//go:build !unix

package sandbox

import "os"

// SharesData tells that all of a machine's processes read one copy of a module's data.
const SharesData = false

// spaceOnHeap is how many times the memory limit a module's space and its image may add to Go's heap.
const spaceOnHeap = 2

// reserve takes no memory until the module touches it.
func reserve(size int) ([]byte, error) { return make([]byte, size), nil }

func tryAddresses(int) error { return nil }

// lay fills whole pages with the start of a file.
func lay(pages []byte, file *os.File) error {
	_, err := file.ReadAt(pages, 0)
	return err
}
