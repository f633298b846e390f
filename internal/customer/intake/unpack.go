package intake

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"io"

	"github.com/klauspost/compress/zstd"
)

// unpack reads a file from its start, without its compression if it has any.
func unpack(file io.ReaderAt) (unpacked io.ReadCloser, wasPacked bool, err error) {
	packed := bufio.NewReader(readerFrom(file, 0))
	magic, _ := packed.Peek(10) // A read error recurs.
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		unpacked, err = gzip.NewReader(packed)
		return unpacked, true, err
	case bytes.HasPrefix(magic, []byte("BZh")) && bytes.HasSuffix(magic, []byte("1AY&SY")):
		return io.NopCloser(bzip2.NewReader(packed)), true, nil
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")):
		decoder, err := zstd.NewReader(packed)
		if err != nil {
			return nil, true, err
		}
		return decoder.IOReadCloser(), true, nil
	}
	return io.NopCloser(packed), false, nil
}
