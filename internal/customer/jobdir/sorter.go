package jobdir

import (
	"bufio"
	"encoding/binary"
	"os"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/safefile"
)

const (
	// Entries are dealt into at most so many buckets of neighbouring places, and each bucket is written chunkBytes at a time.
	mostBuckets, chunkBytes = 256, 32 << 10
	leastBucketPlaces       = 4096
	// An entry of more than inlineBytes is worth a read of its own, and its bucket has only where it lies.
	inlineBytes = 256
)

// A sorter is a reorder for one goroutine that reads in the order of the places. It reads a bucket of small entries at a time,
// where a reorder would make a system call for each.
type sorter struct {
	file    *os.File
	Discard func()
	writer  *bufio.Writer
	end     int64

	places  uint32
	buckets []bucket
	// loaded has the records of the bucket with this number, and starts where each place's is, plus one.
	number int
	loaded []byte
	starts []uint32
}

// A bucket has a record for each entry: its place in the bucket, its length, and its bytes or their offset in the file.
type bucket struct {
	written []stretch
	pending []byte
}

type stretch struct{ start, length int64 }

func newSorter(dir string, groups uint32) (*sorter, error) {
	file, discard, err := safefile.Scratch(dir)
	if err != nil {
		return nil, scratchError(err)
	}
	places := max(leastBucketPlaces, groups/mostBuckets+1)
	return &sorter{file: file, Discard: discard, writer: bufio.NewWriterSize(file, 1<<20), places: places, buckets: make([]bucket, groups/places+1), number: -1}, nil
}

func (s *sorter) write(data []byte) (stretch, error) {
	at := stretch{s.end, int64(len(data))}
	s.end += at.length
	_, err := s.writer.Write(data)
	return at, scratchError(err)
}

// put replaces any earlier entry for the place.
func (s *sorter) put(place uint32, entry []byte) (err error) {
	b := &s.buckets[place/s.places]
	b.pending = binary.AppendUvarint(binary.AppendUvarint(b.pending, uint64(place%s.places)), uint64(len(entry)))
	if len(entry) <= inlineBytes {
		b.pending = append(b.pending, entry...)
	} else {
		b.pending = binary.BigEndian.AppendUint64(b.pending, uint64(s.end))
		_, err = s.write(entry)
	}
	if err == nil && len(b.pending) >= chunkBytes {
		var at stretch
		at, err = s.write(b.pending)
		b.written, b.pending = append(b.written, at), b.pending[:0]
	}
	return err
}

// turn comes after the last put and before the first get.
func (s *sorter) turn() error { return scratchError(s.writer.Flush()) }

func (s *sorter) read(dst []byte, at stretch) ([]byte, error) {
	dst = slices.Grow(dst, int(at.length))
	_, err := s.file.ReadAt(dst[len(dst):len(dst)+int(at.length)], at.start)
	return dst[:len(dst)+int(at.length)], scratchError(err)
}

func (s *sorter) load(number int) (err error) {
	s.number, s.loaded = -1, s.loaded[:0]
	for _, at := range s.buckets[number].written {
		s.loaded, err = s.read(s.loaded, at)
		if err != nil {
			return err
		}
	}
	s.loaded, s.starts = append(s.loaded, s.buckets[number].pending...), append(s.starts[:0], make([]uint32, s.places)...)
	for start := 0; start < len(s.loaded); {
		place, _, _, size := recordAt(s.loaded[start:])
		if size == 0 || place >= uint64(s.places) {
			return scratchError(codec.ErrMalformed)
		}
		s.starts[place], start = uint32(start+1), start+size
	}
	s.number = number
	return nil
}

// recordAt returns the place and the length of an entry, what its record has of it, and that record's size, or zero if it is cut short.
func recordAt(records []byte) (place, length uint64, stored []byte, size int) {
	place, first := binary.Uvarint(records)
	length, second := binary.Uvarint(records[max(0, first):])
	if size = first + second + 8; length <= inlineBytes {
		size = first + second + int(length)
	}
	if first <= 0 || second <= 0 || size > len(records) {
		return 0, 0, nil, 0
	}
	return place, length, records[first+second : size], size
}

// Get reads the entry of a place over buffer. It is empty if none was put.
func (s *sorter) Get(buffer []byte, place uint32) ([]byte, error) {
	if number := int(place / s.places); number != s.number {
		if err := s.load(number); err != nil {
			return nil, err
		}
	}
	start := s.starts[place%s.places]
	if start == 0 {
		return buffer[:0], nil
	}
	_, length, stored, _ := recordAt(s.loaded[start-1:])
	if length <= inlineBytes {
		return append(buffer[:0], stored...), nil
	}
	return s.read(buffer[:0], stretch{int64(binary.BigEndian.Uint64(stored)), int64(length)})
}
