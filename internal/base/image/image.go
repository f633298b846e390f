// Package image saves and loads the core's state.
//
// A type lists its fields once, in a method that takes an *Image, and that one method both saves and loads,
// so the two cannot drift apart. Saving has two phases: a quick capture, and a write that may run
// while the state goes on changing.
package image

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
)

const (
	flushSize, readSize = 256 << 10, 32 << 10
	// trustedCount is how much room a stored count may claim before the data proves it.
	trustedCount = 1 << 16
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// An Image is state on its way to or from a stream.
type Image struct {
	in  *bufio.Reader
	err error

	buf []byte
	// out is nil during a capture, which gathers parts to write later.
	out   io.Writer
	parts []func(*Image)
}

// Capture takes what visit shows, and returns the function that writes it behind a header.
// That function works once. Until it is called, the state may keep copies of what changes.
func Capture(header string, visit func(*Image)) func(io.Writer) error {
	captured := &Image{buf: []byte(header)}
	visit(captured)
	captured.Later(func(*Image) {})
	return func(w io.Writer) error {
		if captured.parts == nil {
			return errors.New("a capture can be written only once")
		}
		buffer := writeBuffers.Get().(*[]byte)
		defer writeBuffers.Put(buffer)
		im := &Image{out: w, buf: *buffer}
		for _, part := range captured.parts {
			part(im)
		}
		captured.parts = nil
		im.flush()
		*buffer = im.buf
		return im.err
	}
}

// Load fills what visit shows from a stream that starts with the header, which names the format and its version.
func Load(r io.Reader, header string, visit func(*Image)) error {
	im := &Image{in: bufio.NewReaderSize(r, readSize)}
	found := make([]byte, len(header))
	im.Fixed(found)
	if im.err == nil && string(found) != header {
		return fmt.Errorf("the data starts with %q, and this version reads only %q", found, header)
	}
	if im.err == nil {
		visit(im)
	}
	// Reading to the end lets a stream that checks itself there report damage.
	if im.err == nil {
		if _, err := im.in.ReadByte(); !errors.Is(err, io.EOF) {
			im.err = cmp.Or(err, errors.New("more data follows the end"))
		}
	}
	if im.err != nil {
		return fmt.Errorf("loading %q: %w", header, im.err)
	}
	return nil
}

// Version visits the number that ends the header of a format with several versions. They count from one to latest.
func Version[T ~uint8](im *Image, version *T, latest T) {
	line := []byte{'0' + byte(*version), '\n'}
	im.Fixed(line)
	if !im.Loading() || im.err != nil {
		return
	}
	*version = T(line[0] - '0')
	if *version < 1 || *version > latest || line[1] != '\n' {
		im.err = fmt.Errorf("the data is of version %q, and this release reads only 1 to %d", bytes.TrimSpace(line), latest)
	}
}

// Loading reports whether the image is filling state, so that a type can rebuild what it derives.
func (im *Image) Loading() bool { return im.in != nil }

// Check fails a load that has read something impossible, and reports whether all is well so far.
func (im *Image) Check(ok bool) bool {
	if !ok && im.err == nil {
		im.err = errors.New("a stored value is out of range")
	}
	return im.err == nil
}

// Later puts off a part of a save until the write, which runs it even if the stream has failed.
func (im *Image) Later(part func(*Image)) {
	if im.out != nil {
		part(im)
		return
	}
	before := im.buf
	im.buf = nil
	im.parts = append(im.parts, func(im *Image) {
		im.Fixed(before)
		part(im)
	})
}

func (im *Image) flush() {
	if im.err == nil {
		_, im.err = im.out.Write(im.buf)
	}
	clear(im.buf) // It may outlive the state.
	im.buf = im.buf[:0]
}

func (im *Image) flushIfFull() {
	switch {
	case len(im.buf) < flushSize:
	case im.out != nil:
		im.flush()
	default:
		// Letting a capture's buffer grow instead would touch five times the memory.
		im.Later(func(*Image) {})
		im.buf = make([]byte, 0, flushSize+flushSize/16)
	}
}

// Fixed visits bytes of a known length.
func (im *Image) Fixed(b []byte) {
	if !im.Loading() {
		im.buf = append(im.buf, b...)
		im.flushIfFull()
	} else if im.err == nil {
		_, im.err = io.ReadFull(im.in, b)
	}
}

// Int visits an integer.
func Int[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](im *Image, v *T) {
	if !im.Loading() {
		im.buf = binary.AppendUvarint(im.buf, uint64(*v))
	} else if im.err == nil {
		*v = T(im.readInt())
	}
}

func (im *Image) readInt() (stored uint64) {
	buffered, _ := im.in.Peek(im.in.Buffered()) // Neither this nor Discard reads, so they cannot fail.
	stored, n := binary.Uvarint(buffered)
	if n > 0 {
		_, _ = im.in.Discard(n)
	} else {
		stored, im.err = binary.ReadUvarint(im.in)
	}
	return stored
}

// Ints visits integers of one type.
func Ints[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](im *Image, values ...*T) {
	for _, v := range values {
		Int(im, v)
	}
}

// Bools visits booleans.
func Bools(im *Image, values ...*bool) {
	for _, v := range values {
		var b uint8
		if *v {
			b = 1
		}
		Int(im, &b)
		if im.Loading() {
			*v = b != 0
		}
	}
}

// Frozen visits bytes that will never change, and so need no copy.
func Frozen(im *Image, b *[]byte) {
	n := len(*b)
	Int(im, &n)
	if !im.Loading() {
		frozen := *b
		im.Later(func(im *Image) { im.Fixed(frozen) })
		return
	}
	*b = nil
	for len(*b) < n && im.Check(true) {
		start := len(*b)
		*b = append(*b, make([]byte, min(n-start, trustedCount))...)
		im.Fixed((*b)[start:])
	}
}

// Bytes visits bytes that may change after the capture.
func Bytes(im *Image, b *[]byte) {
	if !im.Loading() {
		clone := bytes.Clone(*b)
		b = &clone
	}
	Frozen(im, b)
}

// JSON visits a small value that has a JSON form.
func JSON[T any](im *Image, v *T) {
	encoded, err := json.Marshal(v)
	if err != nil {
		panic(err) // the core holds no channel, function or NaN
	}
	Frozen(im, &encoded)
	if im.Loading() && im.err == nil {
		im.err = json.Unmarshal(encoded, v)
	}
}

// Each visits elements whose number is known.
func Each[T any](im *Image, elements []T, visit func(*Image, *T)) {
	for i := 0; i < len(elements) && im.err == nil; i++ {
		visit(im, &elements[i])
		im.flushIfFull()
	}
}

// Slice visits each element.
func Slice[T any](im *Image, s *[]T, visit func(*Image, *T)) {
	n := len(*s)
	Int(im, &n)
	if !im.Loading() {
		Each(im, *s, visit)
		return
	}
	*s = nil
	for i := 0; i < n && im.err == nil; i++ {
		if i == cap(*s) {
			*s = append(make([]T, 0, min(n, max(trustedCount, 8*i))), *s...)
		}
		*s = (*s)[:i+1]
		visit(im, &(*s)[i])
	}
}

// Table is Slice for a large slice without pointers: the capture only copies its memory.
func Table[T any](im *Image, s *[]T, visit func(*Image, *T)) {
	if !im.Loading() {
		clone := slices.Clone(*s)
		s = &clone
	}
	Growing(im, s, visit)
}

// Growing is Slice for a slice that is only ever appended to, and so needs no copy.
func Growing[T any](im *Image, s *[]T, visit func(*Image, *T)) {
	if im.Loading() {
		Slice(im, s, visit)
		return
	}
	soFar := *s
	im.Later(func(im *Image) { Slice(im, &soFar, visit) })
}

// Map visits each entry, in the order of the keys.
func Map[K ~uint32 | ~uint64, V any](im *Image, m *map[K]V, visit func(*Image, *V)) {
	keys := slices.Sorted(maps.Keys(*m))
	if im.Loading() {
		*m = map[K]V{}
	}
	Slice(im, &keys, func(im *Image, key *K) {
		Int(im, key)
		value := (*m)[*key]
		visit(im, &value)
		if im.Loading() {
			(*m)[*key] = value
		}
	})
}
