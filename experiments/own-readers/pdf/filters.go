package pdf

import (
	"bytes"
	"compress/lzw"
	"encoding/ascii85"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	earlylzw "golang.org/x/image/tiff/lzw"

	"capline/internal/customer/intake/extract"
)

// inflaters are kept, since each has a window that is larger than most streams.
var inflaters = sync.Pool{New: func() any { return flate.NewReader(bytes.NewReader(nil)) }}

// unpack appends a stream's content.
func (f *file) unpack(out []byte, s *stream) []byte {
	data := s.saved
	if f.work.Spend(16*objectSteps + len(data)); s.key != nil {
		data = f.lock.decrypt(s.key, data)
	}
	filters, settings := f.list(s.dict["Filter"]), f.list(s.dict["DecodeParms"])
	for i, filter := range filters {
		var setting dict
		if i < len(settings) {
			setting = as[dict](f, settings[i])
		}
		if i == len(filters)-1 && setting == nil { // The usual case needs no copy.
			return f.decode(out, data, as[name](f, filter), nil)
		}
		data = f.unpredict(f.decode(nil, data, as[name](f, filter), setting), setting)
	}
	return append(out, data...)
}

func (f *file) decode(out, data []byte, filter name, setting dict) []byte {
	const zlibHeader = 2 // Its checksum is left unread too, as by viewers: some programs write none.
	f.work.Spend(16*objectSteps + len(data))
	switch filter {
	case "FlateDecode", "Fl":
		inflater := inflaters.Get().(io.Reader)
		defer inflaters.Put(inflater)
		extract.Check(inflater.(flate.Resetter).Reset(bytes.NewReader(data[min(zlibHeader, len(data)):]), nil))
		return f.appendAll(out, inflater)
	case "LZWDecode", "LZW":
		if setting["EarlyChange"] == 0.0 {
			return f.appendAll(out, lzw.NewReader(bytes.NewReader(data), lzw.MSB, 8))
		}
		return f.appendAll(out, earlylzw.NewReader(bytes.NewReader(data), earlylzw.MSB, 8))
	case "ASCII85Decode", "A85":
		data, _, _ = bytes.Cut(bytes.TrimPrefix(data, []byte("<~")), []byte("~"))
		return f.appendAll(out, ascii85.NewDecoder(bytes.NewReader(data)))
	case "ASCIIHexDecode", "AHx":
		l := lexer{data: data, unescaped: out}
		l.readHex()
		return l.unescaped
	case "RunLengthDecode", "RL":
		return f.appendRuns(out, data)
	case "Crypt":
		return append(out, data...)
	}
	extract.GiveUp(extract.Damaged)
	return nil
}

// appendAll takes a stream that lacks its last mark for whole. One that was cut short has no "endstream".
func (f *file) appendAll(out []byte, from io.Reader) []byte {
	for {
		out = slices.Grow(out, 4<<10)
		n, err := from.Read(out[len(out):cap(out)])
		if out = out[:len(out)+n]; len(out) > extract.MostBytes {
			extract.GiveUp(extract.TooLarge)
		}
		if f.work.Spend(n); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return out
		}
		extract.Check(err)
	}
}

func (f *file) appendRuns(out, data []byte) []byte {
	const end = 128
	for len(data) > 1 && data[0] != end {
		if n := int(data[0]); n < end {
			out, data = append(out, data[1:n+2]...), data[n+2:]
		} else {
			out, data = append(out, bytes.Repeat(data[1:2], 257-n)...), data[2:]
		}
		if f.work.Spend(end); len(out) > extract.MostBytes {
			extract.GiveUp(extract.TooLarge)
		}
	}
	return out
}

// unpredict undoes PNG's filters, for samples of a byte. Only images have others.
func (f *file) unpredict(data []byte, setting dict) []byte {
	const firstOfPNG = 10
	if f.int(setting["Predictor"]) < firstOfPNG {
		return data
	}
	f.work.Spend(len(data))
	out, above := make([]byte, 0, len(data)), []byte(nil)
	for row := range slices.Chunk(data, max(1, f.int(setting["Columns"]))+1) {
		var left, corner byte
		for i, b := range row[1:] {
			var up byte
			if above != nil {
				up = above[i]
			}
			left, corner = b+predict(row[0], int(left), int(up), int(corner)), up
			out = append(out, left)
		}
		above = out[len(out)-len(row)+1:]
	}
	return out
}

func predict(method byte, left, up, corner int) byte {
	const paeth = 4
	if method < paeth {
		return byte([...]int{0, left, up, (left + up) / 2}[method])
	}
	distance := func(to int) int { return max(left+up-corner-to, to-left-up+corner) }
	return byte(slices.MinFunc([]int{left, up, corner}, func(a, b int) int { return distance(a) - distance(b) }))
}
