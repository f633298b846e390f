package wire

import "io"

// Expected is the full size of the frame that has begun to arrive. The source may ask while it is being read.
func (r *Reader) Expected() int {
	_, needed, _ := r.scan() // Next reports a false size.
	return needed
}

// Hearing calls heard whenever bytes come from source, since on a slow link a whole frame may take long.
func Hearing(source io.Reader, heard func()) io.Reader { return hearing{source, heard} }

type hearing struct {
	io.Reader
	heard func()
}

func (h hearing) Read(p []byte) (int, error) {
	n, err := h.Reader.Read(p)
	if n > 0 {
		h.heard()
	}
	return n, err
}
