package escrow

import "sync/atomic"

// A folderSync lets copies that come together share the syncs of their folder. While those succeed, none waits for more than two.
type folderSync struct {
	sync func() error
	// Syncs are numbered as they begin. Whoever has the turn owns done, which is the last that succeeded.
	turn  chan struct{}
	begun atomic.Uint64
	done  uint64
}

func newFolderSync(sync func() error) *folderSync {
	return &folderSync{sync: sync, turn: make(chan struct{}, 1)}
}

// await returns nil once a sync that began after the call has succeeded, which may be another caller's.
func (s *folderSync) await() error {
	before := s.begun.Load()
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	if s.done > before {
		return nil
	}
	number := s.begun.Add(1)
	err := s.sync()
	if err == nil {
		s.done = number
	}
	return err
}
