// Package wire is the framing and the messages of Capline's hot connections:
// a machine's to its placer, and a placer's links to each ledger node and to other placers.
//
// A frame is a 4-byte big-endian length, a Kind, and a body in package codec's encoding.
// Nothing here is secret from a placer: requests and replies cross it sealed.
// Decoders alias their input, and allocate no more than its length justifies.
package wire

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"math/bits"
	"sync"
)

// The ALPN names of the protocols. They carry the version.
const (
	MachineProtocol = "capline-machine/5"
	LinkProtocol    = "capline-link/6"
	PeerProtocol    = "capline-peer/1"
)

// OutdatedProtocols are what workers of earlier releases speak. A placer answers them with KindUpgrade, and hangs up.
var OutdatedProtocols = []string{"capline-machine/1", "capline-machine/2", "capline-machine/3", "capline-machine/4"}

// These are no protocols, and are never chosen. A machine that has a placer already offers them beside MachineProtocol,
// so that another which would be no better refuses the handshake before it costs anything.
const (
	// OnlyIfFit is refused by a placer that is stalled or cut off, or whose blob store is slow.
	OnlyIfFit = "capline-only-if-fit"
	// OnlyIfFree is refused by one that is crowded.
	OnlyIfFree = "capline-only-if-free"
)

// FromMachine is no protocol either. A machine offers it with its calls, and the name of every release's protocol for machines
// begins with it. So a placer can tell a fleet from customers before any cryptography.
const FromMachine = "capline-machine"

// A Kind says which message a frame holds.
type Kind uint8

// A Message can be framed.
type Message interface {
	// Append appends the message, as a whole frame, to dst.
	Append(dst []byte) []byte
}

const lengthSize = 4

// ErrFrameSize reports a frame that is empty, or longer than its reader allows.
var ErrFrameSize = errors.New("frame is empty or over the size limit")

// begin starts a frame whose length finish fills in.
func begin(dst []byte, kind Kind) (out []byte, start int) {
	return append(dst, 0, 0, 0, 0, byte(kind)), len(dst)
}

func finish(dst []byte, start int) []byte {
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-lengthSize))
	return dst
}

// Append appends a frame with no body, for the kinds that have none.
func (k Kind) Append(dst []byte) []byte { return finish(begin(dst, k)) }

// A Batch is a run of whole frames, as a Reader returns it.
type Batch []byte

// All yields each frame's kind and body.
func (b Batch) All() iter.Seq2[Kind, []byte] {
	return func(yield func(Kind, []byte) bool) {
		for rest := b; len(rest) > 0; {
			if !yield(rest.Pop()) {
				return
			}
		}
	}
}

// Pop removes the first frame of a batch that is not empty.
func (b *Batch) Pop() (kind Kind, body []byte) {
	end := lengthSize + int(binary.BigEndian.Uint32(*b))
	kind, body, *b = Kind((*b)[lengthSize]), (*b)[lengthSize+1:end:end], (*b)[end:]
	return kind, body
}

// A Reader cuts a stream into batches. It keeps a buffer of a fixed size. A longer frame borrows a larger one,
// which grows as the bytes arrive, so a false length costs its sender as much as us.
type Reader struct {
	source     io.Reader
	limit      int
	home, buf  []byte
	borrowed   *[]byte // buf, unless that is home
	start, end int     // buf[start:end] is read but not yet returned
}

// NewReader returns a Reader that keeps size bytes and refuses frames longer than limit.
// If size is zero it always borrows. See Shrink.
func NewReader(source io.Reader, size, limit int) *Reader {
	home := make([]byte, size)
	return &Reader{source: source, limit: limit, home: home, buf: home}
}

// Next waits for one whole frame, and returns it with all others that have arrived.
// The batch is valid until the next call. After a timeout, Next may be called again and loses nothing.
func (r *Reader) Next() (Batch, error) {
	for {
		whole, needed, err := r.scan()
		if whole > 0 {
			r.start += whole
			return r.buf[r.start-whole : r.start], nil
		}
		if err != nil {
			return nil, err
		}
		r.makeRoom(needed)
		n, err := r.source.Read(r.buf[r.end:])
		r.end += n
		if n == 0 && err != nil {
			return nil, err
		}
	}
}

// scan measures the whole frames in hand, and the full size of the partial frame after them.
func (r *Reader) scan() (whole, needed int, err error) {
	for {
		rest := r.buf[r.start+whole : r.end]
		if len(rest) < lengthSize {
			return whole, lengthSize, nil
		}
		length := binary.BigEndian.Uint32(rest)
		if length == 0 || uint64(length) > uint64(r.limit) {
			return whole, 0, ErrFrameSize
		}
		if needed = lengthSize + int(length); needed > len(rest) {
			return whole, needed, nil
		}
		whole += needed
	}
}

// makeRoom moves the partial frame to the front of a buffer that has space for more of it.
func (r *Reader) makeRoom(needed int) {
	partial, into, borrowed := r.buf[r.start:r.end], r.buf, r.borrowed
	switch {
	case needed <= len(r.home):
		into, r.borrowed = r.home, nil
	case len(partial) == len(r.buf):
		size := min(needed, 8*len(r.buf))
		if len(r.home) == 0 {
			size = max(size, leastBorrowed)
		}
		r.borrowed = borrow(size)
		into = *r.borrowed
	case r.start == 0:
		return
	}
	r.buf, r.start, r.end = into, 0, copy(into, partial)
	if borrowed != nil && borrowed != r.borrowed {
		giveBack(borrowed)
	}
}

// Shrink gives back a borrowed buffer that holds little, for a stream that may now be quiet for long.
// It ends the life of the last batch.
func (r *Reader) Shrink() {
	if partial := r.buf[r.start:r.end]; r.borrowed != nil && len(partial) < len(r.buf)/32 {
		r.buf, r.start, r.end = append([]byte(nil), partial...), 0, len(partial)
		giveBack(r.borrowed)
		r.borrowed = nil
	}
}

// leastBorrowed is what a Reader with no buffer of its own starts with.
const leastBorrowed = 4 << 10

// spares holds buffers for long frames, by the power of two that is their size.
var spares [32]sync.Pool

func sizeClass(size int) int { return bits.Len(uint(size - 1)) }

func giveBack(spare *[]byte) { spares[sizeClass(len(*spare))].Put(spare) }

func borrow(size int) *[]byte {
	if spare, ok := spares[sizeClass(size)].Get().(*[]byte); ok {
		return spare
	}
	return new(make([]byte, 1<<sizeClass(size)))
}
