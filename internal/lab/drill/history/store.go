package history

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

const (
	fileHeader = "capline drill history 2\n"
	spillAt    = 256 << 10
)

// A Store keeps each job's log in a file of its own, so that jobs can be checked one at a time or side by side.
// It holds no file open, and is safe for concurrent use.
type Store struct {
	dir  string
	jobs []spill
}

type spill struct {
	mu      sync.Mutex
	pending []byte
	err     error
}

// NewStore makes an empty store for so many jobs in a new folder.
func NewStore(dir string, jobs int) (*Store, error) {
	s := &Store{dir, make([]spill, jobs)}
	for i := range s.jobs {
		s.jobs[i].pending = []byte(fileHeader)
	}
	return s, os.Mkdir(dir, 0o755)
}

// Add appends whole records to a job's log. A failure to write is reported by Load.
func (s *Store) Add(job int, records Log) {
	spill := &s.jobs[job]
	spill.mu.Lock()
	defer spill.mu.Unlock()
	spill.pending = append(spill.pending, records...)
	if len(spill.pending) >= spillAt {
		s.flush(job)
	}
}

func (s *Store) flush(job int) {
	spill := &s.jobs[job]
	file, err := os.OpenFile(s.path(job), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		_, err = file.Write(spill.pending)
		err = errors.Join(err, file.Close())
	}
	spill.pending = spill.pending[:0]
	if spill.err == nil {
		spill.err = err
	}
}

// Load returns all of a job's log.
func (s *Store) Load(job int) (Log, error) {
	spill := &s.jobs[job]
	spill.mu.Lock()
	defer spill.mu.Unlock()
	s.flush(job)
	if spill.err != nil {
		return nil, fmt.Errorf("saving the drill's history: %w", spill.err)
	}
	data, err := os.ReadFile(s.path(job))
	if err != nil {
		return nil, err
	}
	log, known := bytes.CutPrefix(data, []byte(fileHeader))
	if !known {
		return nil, fmt.Errorf("%s is not a drill history of version 2", s.path(job))
	}
	return log, nil
}

func (s *Store) path(job int) string { return filepath.Join(s.dir, fmt.Sprintf("job-%d", job)) }
