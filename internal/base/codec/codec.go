// Package codec reads and writes the varint-and-bytes encoding of Capline's binary messages.
//
// Writers append to a slice. A Reader remembers its first error and returns zeros from then on,
// so a decoder reads all its fields and checks once.
package codec

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports input that is cut short, out of range or followed by more.
var ErrMalformed = errors.New("malformed message")

// Unsigned is any type that travels as a varint.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// AppendUint appends v as a varint.
func AppendUint[T Unsigned](dst []byte, v T) []byte { return binary.AppendUvarint(dst, uint64(v)) }

// AppendLen appends the count that Reader.Len reads.
func AppendLen(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

// AppendBytes appends b behind its length.
func AppendBytes(dst, b []byte) []byte { return append(AppendLen(dst, len(b)), b...) }

// AppendBool appends one byte.
func AppendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendList appends a counted list of varints.
func AppendList[T Unsigned](dst []byte, list []T) []byte {
	dst = AppendLen(dst, len(list))
	for _, v := range list {
		dst = AppendUint(dst, v)
	}
	return dst
}

// A Reader decodes from a slice. The byte slices that it returns alias its input.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a Reader over data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Uint reads a varint that must fit in T.
func Uint[T Unsigned](r *Reader) T {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || uint64(T(v)) != v {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return T(v)
}

// List reads a counted list of at most limit varints onto dst.
func List[T Unsigned](r *Reader, dst []T, limit int) []T {
	n := r.Len(limit)
	dst = slices.Grow(dst, n)
	for range n {
		dst = append(dst, Uint[T](r))
	}
	return dst
}

// Len reads a count of items. It refuses one above limit, or above the bytes that remain,
// so that no caller allocates more than its input justifies.
func (r *Reader) Len(limit int) int {
	n := Uint[uint64](r)
	if n > uint64(min(limit, len(r.rest))) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads a length and that many bytes, at most limit.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Len(limit)) }

// Take reads exactly n bytes.
func (r *Reader) Take(n int) []byte {
	if n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Fill reads len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return Uint[uint8](r) != 0 }

// Rest reads all that remains.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// More reports whether any input remains.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the input as malformed, for a decoder that has found a bad value.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err reports whether any read so far has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err for a decoder that expects to have read everything.
func (r *Reader) Done() error {
	if r.More() {
		r.Fail()
	}
	return r.Err()
}
