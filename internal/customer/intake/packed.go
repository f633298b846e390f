package intake

import (
	"bytes"
	"compress/bzip2"
	"compress/flate"
	"compress/zlib"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/snappy"
)

// mostUnpacked bounds the work on a file that unpacks to much.
const mostUnpacked = 1 << 20

// isPacked reports whether a short file is one whole stream of a format that has no fixed signature. A longer one looksRandom.
func isPacked(content []byte) bool {
	if len(content) > readAhead {
		return false
	}
	unpacksWhole := func(open func(io.Reader) (io.Reader, error)) bool {
		rest := bytes.NewReader(content)
		unpacked, err := open(rest)
		if err != nil {
			return false
		}
		n, err := io.Copy(io.Discard, io.LimitReader(unpacked, mostUnpacked))
		return err == nil && n > 0 && (rest.Len() == 0 || n == mostUnpacked)
	}
	return isSnappy(content) || unpacksWhole(func(r io.Reader) (io.Reader, error) { return flate.NewReader(r), nil }) ||
		unpacksWhole(func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }) ||
		unpacksWhole(func(r io.Reader) (io.Reader, error) { return zlib.NewReader(r) }) ||
		unpacksWhole(func(r io.Reader) (io.Reader, error) { return brotli.NewReader(r), nil })
}

func isSnappy(content []byte) bool {
	if size, err := snappy.DecodedLen(content); err != nil || size == 0 || size > mostUnpacked {
		return false
	}
	_, err := snappy.Decode(nil, content)
	return err == nil
}
