package safefile

import "io"

const syncEvery = 64 << 20

// CopySteadily is io.Copy to a file, which it syncs after each 64 MiB. So the caller's last sync is short whatever
// the size, and whoever watches the reader for progress does not take it for a stall.
func CopySteadily(to io.Writer, sync func() error, from io.Reader) (written int64, _ error) {
	for {
		n, err := io.Copy(to, io.LimitReader(from, syncEvery))
		if written += n; err != nil || n < syncEvery {
			return written, err
		}
		if err := sync(); err != nil {
			return written, err
		}
	}
}
