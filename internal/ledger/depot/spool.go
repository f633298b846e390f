package depot

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/proto/ident"
)

// spoolBytes bounds the uploads on a ledger's disk, and ownerSpoolBytes one enrollment's.
const spoolBytes, ownerSpoolBytes int64 = 16 << 30, 256 << 20

// A spool is the folder of a ledger's uploads. Nothing in it is synced, or needed after a restart.
//
// Half of it is reserved, for whole uploads, which can then end however slow they are and however many others come.
// Uploads that find no reservation borrow the other half, for the bytes that they have sent, and when that is full the
// slowest is dropped. So owners who trickle can take the first half, but can keep the second only by outsending all others.
type spool struct {
	dir  string
	most int64
	free func(dir string) (int64, error)
	// added counts bytes before they are written, and removed once they are gone. Neither ever falls.
	added, removed atomic.Int64

	mu                 sync.Mutex
	half               int64
	reserved, borrowed int64
	borrowers          map[*room]struct{}
	byOwner            map[ident.Enrollment]int64
}

func newSpool(dir string) *spool {
	return &spool{dir: dir, most: spoolBytes, free: safefile.FreeBytes, borrowers: map[*room]struct{}{}, byOwner: map[ident.Enrollment]int64{}}
}

// A room is one upload's part of a spool.
type room struct {
	spool      *spool
	enrollment ident.Enrollment
	length     int64
	opened     time.Time
	// drop ends the upload, and so releases the room. It is called with no lock.
	drop func()

	// The spool's lock guards these.
	isReserved, isClosed bool
	borrowed, onDisk     int64
}

// measure returns how large a half may be now, and if the spool were empty. The two differ once something else has filled the disk.
// It leaves as much of the disk free as uploads may take, since a ledger whose log finds no room stops.
func (s *spool) measure() (now, ifEmpty int64) {
	removed := s.removed.Load() // Read first, so that an upload that ends meanwhile does not make the disk look smaller.
	free, err := s.free(s.dir)
	if err != nil {
		return s.most / 2, s.most / 2
	}
	ifEmpty = min(s.most, (free+s.added.Load()-removed)/2) / 2
	return min(ifEmpty, free/2), ifEmpty
}

// open returns nil if the upload must wait for others to end, and an error if the disk could not take it even then.
func (s *spool) open(e ident.Enrollment, length int64, drop func()) (*room, error) {
	if err := safefile.MkdirAll(s.dir); err != nil {
		return nil, err
	}
	half, ifEmpty := s.measure()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.half = half
	if length > ifEmpty {
		return nil, fmt.Errorf("a result of %d bytes needs four times that free in %s", length, s.dir)
	}
	if length > half || s.byOwner[e]+length > ownerSpoolBytes {
		return nil, nil
	}
	s.byOwner[e] += length
	return &room{spool: s, enrollment: e, length: length, opened: time.Now(), drop: drop}, nil
}

// try says why the disk would not take an upload now.
func (s *spool) try(length int64) error {
	r, err := s.open(0, length, func() {})
	if r == nil {
		return err
	}
	defer r.release()
	s.added.Add(length)
	defer s.removed.Add(length)
	path := filepath.Join(s.dir, "trial")
	defer func() { _ = os.Remove(path) }()
	return os.WriteFile(path, make([]byte, length), 0o600)
}

// share is how much one job's uploads may keep while they wait for the store.
func (s *spool) share() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.half / 4
}

// grow reports whether the upload may have so many bytes. If not, it has been dropped.
func (r *room) grow(size int64) bool {
	evicted, fits := r.take(size)
	for _, other := range evicted {
		other.drop()
	}
	return fits
}

func (r *room) take(size int64) (evicted []*room, fits bool) {
	s := r.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case r.isClosed, r.isReserved, r.borrowed == r.length:
	case s.reserved+r.length <= s.half:
		r.borrow(0)
		s.reserved, r.isReserved = s.reserved+r.length, true
	default:
		r.borrow(max(r.borrowed, size))
		for s.borrowed > s.half && len(s.borrowers) > 0 {
			slowest := s.slowestBorrower()
			slowest.close()
			evicted = append(evicted, slowest)
		}
		if r.borrowed == r.length { // It may now wait for the store, and nothing drops it.
			delete(s.borrowers, r)
		}
	}
	if !r.isClosed && size > r.onDisk {
		s.added.Add(size - r.onDisk)
		r.onDisk = size
	}
	return evicted, !r.isClosed
}

func (s *spool) slowestBorrower() (slowest *room) {
	now := time.Now()
	for r := range s.borrowers {
		if slowest == nil || r.pace(now) < slowest.pace(now) {
			slowest = r
		}
	}
	return slowest
}

// pace is in bytes a second. It allows a second for the first chunk, which had come before the room was opened.
func (r *room) pace(now time.Time) float64 {
	return float64(r.borrowed) / (1 + now.Sub(r.opened).Seconds())
}

func (r *room) borrow(size int64) {
	s := r.spool
	s.borrowed, r.borrowed = s.borrowed-r.borrowed+size, size
	if size > 0 {
		s.borrowers[r] = struct{}{}
	} else {
		delete(s.borrowers, r)
	}
}

func (r *room) close() {
	r.borrow(0)
	r.isClosed = true
}

func (r *room) release() {
	s := r.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	r.close()
	s.removed.Add(r.onDisk)
	if r.isReserved {
		s.reserved -= r.length
	}
	s.byOwner[r.enrollment] -= r.length
	if s.byOwner[r.enrollment] == 0 {
		delete(s.byOwner, r.enrollment)
	}
}
