package escrow

import (
	"os"
	"sync/atomic"
)

// A sync holds a thread of the system, and a process keeps its threads for good. A burst of jobs brings thousands of small copies together,
// so those take turns, but enough at once for a disk that is slow to answer. A large one waits for none, and holds none up.
const smallSyncsAtOnce, smallCopy = 256, 1 << 20

// syncs are those of one folder and its files.
type syncs struct {
	small      chan struct{}
	syncFolder func() error
	// Syncs of the folder are numbered as they begin. Whoever has the turn owns done, which is the last that succeeded.
	turn  chan struct{}
	begun atomic.Uint64
	done  uint64
}

func newSyncs(syncFolder func() error) *syncs {
	return &syncs{small: make(chan struct{}, smallSyncsAtOnce), syncFolder: syncFolder, turn: make(chan struct{}, 1)}
}

func (s *syncs) file(file *os.File, size int64) error {
	if size < smallCopy {
		s.small <- struct{}{}
		defer func() { <-s.small }()
	}
	return file.Sync()
}

// folder returns nil once a sync that began after the call has succeeded, which may be another caller's.
func (s *syncs) folder() error {
	before := s.begun.Load()
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	if s.done > before {
		return nil
	}
	number := s.begun.Add(1)
	err := s.syncFolder()
	if err == nil {
		s.done = number
	}
	return err
}
