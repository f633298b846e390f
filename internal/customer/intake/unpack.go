package intake

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// unpack reads a file from its start, without its compression if it has any.
func unpack(file io.ReaderAt) (unpacked io.ReadCloser, wasPacked bool, err error) {
	packed := bufio.NewReader(readerFrom(file, 0))
	magic, _ := packed.Peek(zstd.HeaderMaxSize) // A read error recurs.
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		unpacked, err = gzip.NewReader(packed)
		return unpacked, true, err
	case bytes.HasPrefix(magic, []byte("BZh")) && hasMagic("1AY&SY", "\x17rE8P\x90")("", magic[min(4, len(magic)):]): // a block, or the end of an empty stream
		return io.NopCloser(bzip2.NewReader(packed)), true, nil
	case new(zstd.Header).Decode(magic) == nil: // That takes a skippable frame too, with which pzstd starts.
		decoder, err := zstd.NewReader(packed)
		if err != nil {
			return nil, true, err
		}
		return zstdReader{decoder.IOReadCloser()}, true, nil
	}
	return io.NopCloser(packed), false, nil
}

// A zstdReader names the cause of the one error that a sound file can meet.
type zstdReader struct{ io.ReadCloser }

func (r zstdReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if errors.Is(err, zstd.ErrWindowSizeExceeded) {
		err = fmt.Errorf("%w, since it was packed with zstd --long: unpack it first", err)
	}
	return n, err
}
