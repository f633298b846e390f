//go:build !linux

package sandbox

// imagesAreCopies tells that an image takes as much memory again as the module has, whatever its calls write.
const imagesAreCopies = true

func newImage(space []byte, size int, data placedData) image {
	return newCopiedImage(space, size, data)
}
