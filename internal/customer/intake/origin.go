package intake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"capline/internal/base/blob"
	"capline/internal/base/terminal"
)

// StandardInput is the path that stands for Options.Stdin.
const StandardInput = "-"

// An origin is where an input's bytes are. With neither a stream nor a bucket, they are on disk at path.
type origin struct {
	// path names the input in messages.
	path string
	// info is nil for what is no file of this machine.
	info     fs.FileInfo
	isFolder bool
	// folder is the one on disk that the input came with, if any.
	folder string
	stream io.Reader
	bucket *download
}

// locateInput downloads what is in a bucket.
func locateInput(ctx context.Context, path string, options Options) (o origin, err error) {
	switch {
	case path == StandardInput && options.Stdin != nil:
		if terminal.Is(options.Stdin) {
			return o, errors.New("- reads standard input, which is a terminal: pipe the documents in, or name a file")
		}
		if file, isFile := options.Stdin.(*os.File); isFile {
			o.info, _ = file.Stat() // An error recurs.
		}
		o.path, o.stream = "standard input", untilDone(ctx, options.Stdin)
	case blob.IsInput(path):
		o.bucket, err = downloadFrom(ctx, path, options)
		if err == nil {
			o.path, o.isFolder = blob.InputName(path), o.bucket.content("") == nil
		}
	default:
		o.info, err = os.Stat(path)
		if err == nil {
			o.path, o.isFolder, o.folder = path, o.info.IsDir(), folderOf(path, o.info)
		}
	}
	if err != nil {
		return o, fmt.Errorf("cannot read the input: %w", err)
	}
	return o, nil
}

// untilDone lets an interrupt end the wait for a stream that is silent.
func untilDone(ctx context.Context, stream io.Reader) io.Reader {
	r, w := io.Pipe()
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		_, err := io.Copy(w, stream)
		w.CloseWithError(err)
	}()
	return r
}

// isPiped reports whether the bytes come only once.
func (o origin) isPiped() bool {
	return o.stream != nil || o.info != nil && !o.isFolder && !o.info.Mode().IsRegular()
}

// A meter tells how much has been written.
type meter struct {
	to      io.Writer
	tell    func(bytes int64)
	written int64
}

func (m *meter) Write(data []byte) (int, error) {
	m.written += int64(len(data))
	m.tell(m.written)
	return m.to.Write(data)
}
