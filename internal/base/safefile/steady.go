package safefile

import (
	"io"
	"sync"
)

const syncEvery = 64 << 20

type copyBuffer [32 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// CopySteadily is io.Copy to a file, which it syncs after each 64 MiB. So the caller's last sync is short whatever
// the size, and whoever watches the reader for progress does not take it for a stall.
func CopySteadily(to io.Writer, sync func() error, from io.Reader) (written int64, _ error) {
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	to = struct{ io.Writer }{to} // A file's ReadFrom would make a buffer of its own.
	for {
		n, err := io.CopyBuffer(to, io.LimitReader(from, syncEvery), buffer[:])
		written += n
		if err != nil || n < syncEvery {
			return written, err
		}
		if err := sync(); err != nil {
			return written, err
		}
	}
}
