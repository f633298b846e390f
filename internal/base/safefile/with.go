package safefile

import "io"

// WriteWith is Write for all that fill writes. It returns only once fill has.
func WriteWith(path string, fill func(io.Writer) error) error {
	r, w := io.Pipe()
	filled := make(chan struct{})
	go func() {
		defer close(filled)
		w.CloseWithError(fill(w))
	}()
	err := WriteFrom(path, r)
	r.CloseWithError(err)
	<-filled
	return err
}
