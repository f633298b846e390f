package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"capline/internal/base/headway"
)

// upload guards the reader given to Put. It fails rather than deliver the last
// byte of a source that is longer than stated, and never ends cleanly on one
// that is shorter, so that no back end can commit a blob of the wrong size.
type upload struct {
	ctx  context.Context
	r    io.Reader
	size int64
	read int64
	// failure is atomic because net/http reads on a goroutine of its own.
	failure atomic.Pointer[error]
}

func newUpload(ctx context.Context, r io.Reader, size int64) (*upload, error) {
	u := &upload{ctx: ctx, r: r, size: size}
	if size == 0 { // Nobody would call Read.
		return u, u.expectEnd()
	}
	return u, nil
}

func (u *upload) Read(p []byte) (int, error) {
	if err := u.err(); err != nil {
		return 0, err
	}
	n, err := u.next(p)
	if n > 0 {
		headway.Note(u.ctx)
	}
	if err != nil && err != io.EOF { //nolint:errorlint // only a bare io.EOF is a clean end
		// Wrapped, because minio-go takes a bare io.ErrUnexpectedEOF, which is
		// what a dropped connection gives, for the end of the data.
		u.failure.Store(new(fmt.Errorf("reading the upload: %w", err)))
		return 0, u.err()
	}
	return n, err
}

// err returns the source's failure, if any, which every later Read repeats.
func (u *upload) err() error {
	if failure := u.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (u *upload) next(p []byte) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	if u.size < 0 {
		return u.r.Read(p)
	}
	if u.read == u.size {
		return 0, io.EOF
	}
	n, err := u.r.Read(p[:min(int64(len(p)), u.size-u.read)])
	u.read += int64(n)
	switch {
	case errors.Is(err, io.EOF) && u.read < u.size:
		err = fmt.Errorf("%w: %d of %d bytes", ErrSize, u.read, u.size)
	case err == nil && u.read == u.size:
		err = u.expectEnd()
	}
	return n, err
}

func (u *upload) expectEnd() error {
	switch _, err := io.ReadFull(u.r, make([]byte, 1)); err {
	case io.EOF:
		return nil
	case nil:
		return fmt.Errorf("%w: more than %d bytes", ErrSize, u.size)
	default:
		return err
	}
}
