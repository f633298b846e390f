package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"capline/internal/ledger/replica/internal/wire"
)

// Sizes tunes a store.
type Sizes struct {
	// Segment is the size at which a new log segment is started.
	Segment int64
	// Cache is how much of the log's tail stays in memory.
	Cache int64
}

// State is what a folder held at boot.
type State struct {
	Snapshot Snapshot
	Log      *Log
	Hard     HardState
	Writer   *Writer
	// Lost says why the folder is known to lack data that it may once have held.
	// It is empty if nothing is known to be missing; the folder may still be old.
	Lost string
	// Marked says that the group is known to have a mark.
	Marked bool
	// Doubt is what NoteDoubt last recorded.
	Doubt wire.Doubt

	unusable []string
}

// Load reads a folder and readies it for writing. Damage is not an error: the
// files concerned are set aside, and State.Lost says so.
func Load(fs FS, sizes Sizes) (*State, error) {
	s, err := Read(fs, sizes)
	if err != nil {
		return nil, err
	}
	if s.Lost != "" {
		if err := createMarker(fs, lostMarker); err != nil {
			return nil, err
		}
	}
	names, err := fs.List()
	for _, name := range names {
		if slices.Contains(s.unusable, name) {
			err = errors.Join(err, fs.Rename(name, damagedPrefix+name))
		} else if strings.HasPrefix(name, partialPrefix) {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return s, errors.Join(err, fs.Sync())
}

// Read is Load without any change to the folder's contents.
func Read(fs FS, sizes Sizes) (*State, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	s := &State{
		Log:    &Log{fs: fs, cacheLimit: sizes.Cache},
		Writer: &Writer{fs: fs, segmentSize: sizes.Segment},
	}
	s.Log.Reset(wire.Position{})
	s.Marked, s.Doubt = slices.Contains(names, markedMarker), doubtIn(names)
	if slices.Contains(names, lostMarker) {
		s.Lost = "an earlier repair did not finish"
	}
	snapshots, segments := numbers(names, snapshotPrefix), numbers(names, segmentPrefix)
	if err := s.findSnapshot(fs, snapshots); err != nil {
		return nil, err
	}
	s.Log.snapshot = s.Snapshot
	var broken string
	for _, number := range segments {
		s.Writer.number = number
		if err := s.replay(fs, number, &broken); err != nil {
			return nil, fmt.Errorf("%s: %w", segmentName(number), err)
		}
	}
	s.joinLogToSnapshot(segments, broken)
	if len(snapshots) > 0 && slices.Max(snapshots) > s.Log.Last().Index {
		s.Lost = "its newest snapshot is damaged"
	}
	return s, nil
}

// findSnapshot picks the newest snapshot that is intact.
func (s *State) findSnapshot(fs FS, indexes []uint64) error {
	for _, index := range slices.Backward(indexes) {
		file, err := OpenSnapshot(fs, index)
		if err != nil {
			return err
		}
		s.Snapshot, err = file.Stream(io.Discard, nil)
		if err = errors.Join(err, file.Close()); !errors.Is(err, ErrDamaged) {
			return err
		}
		s.unusable = append(s.unusable, snapshotName(index))
	}
	return nil
}

// replay adds a segment to the log. It sets *broken if it had to skip intact
// frames, and clears it on reading a frame, since each states the whole position.
func (s *State) replay(fs FS, number uint64, broken *string) error {
	file, err := fs.Open(segmentName(number))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing was written
	size, err := file.Size()
	if err != nil {
		return err
	}
	frames := frameReader{source: bufio.NewReaderSize(io.NewSectionReader(file, 0, size), int(min(size, 64<<10)))}
	_, err = frames.format(segmentMagic)
	for err == nil {
		if err = s.replayFrame(&frames, number); err == nil {
			*broken = ""
		}
	}
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	rest := make([]byte, size-frames.offset)
	if _, err := io.ReadFull(io.NewSectionReader(file, frames.offset, size), rest); err != nil {
		return err
	}
	if hasLaterFrame(rest, frames.offset) {
		*broken = fmt.Sprintf("%s has %v", segmentName(number), err)
	}
	// A killed process may have left frames that were written but never synced.
	return file.Sync()
}

func (s *State) replayFrame(frames *frameReader, number uint64) error {
	at := Location{segment: number, offset: frames.offset}
	payload, err := frames.next()
	if err != nil {
		return err
	}
	frames.buf = nil // the entries point into it
	appends, err := decodeAppends(payload)
	if err != nil {
		return err
	}
	for _, a := range appends {
		if !s.Log.Has(a.Prev) {
			s.Log.Reset(a.Prev)
		}
		s.Log.Append(a)
		s.Hard = a.Hard
	}
	s.Log.Stored(appends, Written{Location: at, end: frames.offset})
	return nil
}

// hasLaterFrame tells damage from a torn write. rest starts at a bad frame, and
// a later one can exist only if the bad one was once complete and synced.
func hasLaterFrame(rest []byte, offset int64) bool {
	for i := 0; i+frameHeaderSize <= len(rest); i++ {
		if size, ok := payloadSize(rest[i:], offset+int64(i)); ok {
			if i > 0 {
				return true
			}
			i += frameHeaderSize + size - 1
		}
	}
	return false
}

// joinLogToSnapshot keeps the log only if it carries on from the snapshot.
func (s *State) joinLogToSnapshot(segments []uint64, broken string) {
	switch {
	case broken != "":
	case s.Snapshot.Index == 0 && len(segments)+len(s.unusable) == 0:
		broken = "its folder was empty"
	case s.Snapshot.Index == 0:
		broken = "it has no intact snapshot"
	case s.Log.First()-1 > s.Snapshot.Index:
		broken = fmt.Sprintf("its log lacks entries between %d and %d", s.Snapshot.Index, s.Log.First())
	}
	if broken != "" {
		s.Lost, s.Log.segments = broken, nil
		for _, number := range segments {
			s.unusable = append(s.unusable, segmentName(number))
		}
	}
	if broken != "" || !s.Log.Has(s.Snapshot.Position) {
		s.Log.Reset(s.Snapshot.Position)
	}
	// A follower could not check entries that have no digest. The snapshot replaces them.
	through := s.Log.First() - 1
	for through < s.Snapshot.Index && s.Log.Digest(through) == (wire.Digest{}) {
		through++
	}
	s.Log.forget(through)
	s.Hard.Commit = max(s.Snapshot.Index, min(s.Hard.Commit, s.Log.Last().Index))
	if s.Hard.Term < s.Snapshot.Term {
		s.Hard.Term, s.Hard.Vote = s.Snapshot.Term, 0
	}
}
