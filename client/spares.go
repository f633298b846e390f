package client

import "capline/internal/proto/pack"

const (
	// usualBytes is the size of the buffers that are reused: a full pack, and one more group of a usual size.
	usualBytes = pack.TargetBytes + 1<<20
	// workingPacks bounds the usual packs being worked on at once. Each is in memory twice, as plaintext and sealed.
	workingPacks = 12
	workingBytes = workingPacks * usualBytes
)

// spares are the buffers that one Seal or Submit reuses. A sync.Pool would keep one of each for every core.
type spares struct {
	batches chan *batch
	packs   chan []byte
}

func newSpares() *spares {
	return &spares{make(chan *batch, workingPacks), make(chan []byte, workingPacks)}
}

func (s *spares) batch(number int, first uint32) *batch {
	select {
	case b := <-s.batches:
		return &batch{number: number, first: first, plaintext: b.plaintext[:0], ends: b.ends[:0], ids: b.ids[:0]}
	default:
		return &batch{number: number, first: first, plaintext: make([]byte, 0, usualBytes)}
	}
}

func (s *spares) keepBatch(b *batch) {
	if cap(b.plaintext) <= usualBytes {
		offer(s.batches, b)
	}
}

// withPack lends use an empty buffer with room for size bytes.
func (s *spares) withPack(size uint32, use func([]byte) error) error {
	if size > usualBytes {
		return use(make([]byte, 0, size))
	}
	var buffer []byte
	select {
	case buffer = <-s.packs:
	default:
		buffer = make([]byte, 0, usualBytes)
	}
	defer offer(s.packs, buffer)
	return use(buffer)
}

func offer[T any](to chan<- T, spare T) {
	select {
	case to <- spare:
	default:
	}
}
