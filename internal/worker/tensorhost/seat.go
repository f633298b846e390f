package tensorhost

import (
	"github.com/edsrzf/mmap-go"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
)

// A seat is one workspace: its floats, and then its caches. It takes memory only where it is written.
type seat struct {
	shape  workspace.Shape
	bytes  mmap.MMap
	floats []float32
	// differs marks the pages that may differ from those of the start. For the start itself, that is from zeros.
	differs []bool
	// written counts the numbers that the document's list has written so far, and fetched has what it has fetched.
	written int
	fetched []float32
}

const seatPage, hugePage = 4 << 10, 2 << 20

// newSeat returns one of zeros.
func newSeat(shape workspace.Shape) (*seat, error) {
	pages := count(int(shape.Bytes()), hugePage) * hugePage / seatPage
	bytes, err := mmap.MapRegion(nil, pages*seatPage, mmap.COPY, mmap.ANON, 0)
	if err != nil {
		return nil, err
	}
	preferHugePages(bytes)
	return &seat{shape: shape, bytes: bytes, floats: vector.View[float32]([]byte(bytes))[:shape.Floats], differs: make([]bool, pages)}, nil
}

func (s *seat) free() { _ = s.bytes.Unmap() } // It fails only for what is not mapped.

// renew leaves no trace of the last document.
func (s *seat) renew(start *seat) {
	for i, differs := range s.differs {
		switch page := s.bytes[i*seatPage:][:seatPage]; {
		case differs && start.differs[i]:
			copy(page, start.bytes[i*seatPage:])
		case differs:
			clear(page)
		}
	}
	clear(s.differs)
}

func (s *seat) mark(part []byte) {
	at := int(address(part) - address(s.bytes))
	for page := at / seatPage; page*seatPage < at+len(part); page++ {
		s.differs[page] = true
	}
}

// rows returns rows to be read, and changed ones to be written.
func (s *seat) rows(r workspace.Rows) tensor.Rows {
	if r.Count == 0 {
		return tensor.Rows{}
	}
	return tensor.Rows{Data: s.floats[r.At:], Count: int(r.Count), Width: int(r.Width), Pitch: int(r.Pitch)}
}

func (s *seat) changed(r workspace.Rows) tensor.Rows {
	rows := s.rows(r)
	s.mark(vector.View[byte](extent(rows)))
	return rows
}

func (s *seat) cache(number uint32) cache {
	size := s.shape.CacheBytes()
	return cacheOf(s.shape, s.bytes[s.shape.Bytes()-uint64(s.shape.Caches-number)*size:][:size])
}
