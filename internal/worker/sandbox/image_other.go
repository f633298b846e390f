//go:build !linux

package sandbox

// imageOnHeap is how many times the memory limit an image and its space may add to Go's heap.
const imageOnHeap = 2

// reserve takes no memory until the module touches it.
func reserve(size int) ([]byte, error) { return make([]byte, size), nil }

func newImage(space []byte, size int) image { return newCopiedImage(space, size) }
