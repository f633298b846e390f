package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

// entryWeight is what an entry counts for beyond its bytes, so that limits in
// bytes also bound the memory that many small entries take.
const entryWeight = 256

// Log is the index of a replica's log, with its newest entries. Older ones are
// read back from the segments. It runs ahead of the disk: see Stored.
type Log struct {
	fs    FS
	base  slot // the entry before the first
	first uint64
	slots []slot
	// snapshot supplies the digest at its position, for a log whose earlier entries are gone.
	snapshot Snapshot
	// changes are the memberships that entries of the log introduce.
	changes  []wire.Membership
	segments []segment

	cacheLimit int64
	cachedFrom uint64 // entries from this index on are in memory

	lastRead     Location
	lastReadData []Append
}

type slot struct {
	term   uint64
	digest wire.Digest
	weight int64 // of the log up to and including this entry
	at     Location
	entry  *pb.Entry
}

type segment struct {
	number, maxIndex uint64
	size             int64
}

func (l *Log) slot(index uint64) *slot {
	if index < l.first {
		return &l.base
	}
	return &l.slots[index-l.first]
}

// First returns the index of the first entry that the log holds or will hold.
func (l *Log) First() uint64 { return l.first }

// Last returns the log's position.
func (l *Log) Last() wire.Position {
	index := l.first + uint64(len(l.slots)) - 1
	return wire.Position{Term: l.slot(index).term, Index: index}
}

// Term returns the term at index, which may be the one before First.
func (l *Log) Term(index uint64) (term uint64, ok bool) {
	if index < l.first-1 || index > l.Last().Index {
		return 0, false
	}
	return l.slot(index).term, true
}

// Has reports whether the log passes through p.
func (l *Log) Has(p wire.Position) bool {
	term, ok := l.Term(p.Index)
	return ok && term == p.Term
}

// Digest returns the digest at index, or zero if it is unknown or outside the log.
func (l *Log) Digest(index uint64) wire.Digest {
	if _, held := l.Term(index); !held {
		return wire.Digest{}
	}
	return l.slot(index).digest
}

// WeightAfter measures the entries after index, roughly in bytes.
func (l *Log) WeightAfter(index uint64) int64 {
	last := l.Last().Index
	return l.slot(last).weight - l.slot(min(index, last)).weight
}

// Changes returns the memberships that the log's entries introduce, in order.
func (l *Log) Changes() []wire.Membership { return l.changes }

// DiskSize returns the total size of the segments.
func (l *Log) DiskSize() (size int64) {
	for _, s := range l.segments {
		size += s.size
	}
	return size
}

// Reset empties the log, to go on after p.
func (l *Log) Reset(p wire.Position) {
	l.base, l.first, l.cachedFrom = slot{term: p.Term}, p.Index+1, p.Index+1
	l.slots, l.changes = nil, nil
	l.adoptDigest()
}

// Install empties the log, to go on after a snapshot.
func (l *Log) Install(s Snapshot) {
	l.snapshot = s
	l.Reset(s.Position)
}

func (l *Log) adoptDigest() {
	if last := l.Last(); last == l.snapshot.Position {
		l.slot(last.Index).digest = l.snapshot.Digest
	}
}

// Append replaces what follows a.Prev, which the log must have, with a.Entries.
func (l *Log) Append(a Append) {
	keep := a.Prev.Index + 1 - l.first
	clear(l.slots[keep:])
	l.slots = l.slots[:keep]
	l.cachedFrom = min(l.cachedFrom, a.Prev.Index+1)
	l.changes = slices.DeleteFunc(l.changes, func(m wire.Membership) bool { return m.Index > a.Prev.Index })
	weight := l.slot(a.Prev.Index).weight
	for _, e := range a.Entries {
		weight += int64(len(e.GetData())) + entryWeight
		before := l.slot(e.GetIndex() - 1)
		l.slots = append(l.slots, slot{term: e.GetTerm(), digest: before.digest.Next(before.term, e), weight: weight, entry: e})
		l.adoptDigest()
		if e.GetType() != pb.EntryNormal {
			_, next, _ := wire.DecodeChange(e) // checked when it was decoded or proposed
			l.changes = append(l.changes, next)
		}
	}
}

// Stored notes where appends were written, which lets them leave memory.
func (l *Log) Stored(appends []Append, w Written) {
	if n := len(l.segments); n == 0 || l.segments[n-1].number != w.segment {
		l.segments = append(l.segments, segment{number: w.segment})
	}
	current := &l.segments[len(l.segments)-1]
	current.size = w.end
	last := l.Last().Index
	for _, a := range appends {
		for _, e := range a.Entries {
			current.maxIndex = max(current.maxIndex, e.GetIndex())
			if index := e.GetIndex(); index >= l.first && index <= last && l.slot(index).entry == e {
				l.slot(index).at = w.Location
			}
		}
	}
	for l.WeightAfter(l.cachedFrom-1) > l.cacheLimit && l.slot(l.cachedFrom).at != (Location{}) {
		l.slot(l.cachedFrom).entry = nil
		l.cachedFrom++
	}
}

// Entries returns the entries from lo up to but excluding hi, or as many as fit
// in maxSize, and at least one.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	const encodingOverhead = 32 // no less than Raft counts for an entry
	var entries []*pb.Entry
	var size uint64
	for index := lo; index < hi; index++ {
		s := l.slot(index)
		size += uint64(s.weight-l.slot(index-1).weight) - entryWeight + encodingOverhead
		if size > maxSize && index > lo {
			break
		}
		e := s.entry
		if e == nil {
			var err error
			if e, err = l.read(index, s); err != nil {
				return nil, fmt.Errorf("%s: %w", segmentName(s.at.segment), err)
			}
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func (l *Log) read(index uint64, s *slot) (*pb.Entry, error) {
	if l.lastRead != s.at {
		file, err := l.fs.Open(segmentName(s.at.segment))
		if err != nil {
			return nil, err
		}
		frames := frameReader{source: io.NewSectionReader(file, s.at.offset, frameHeaderSize+maxFrameSize), offset: s.at.offset}
		payload, err := frames.next()
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		appends, err := decodeAppends(payload)
		if err != nil {
			return nil, err
		}
		l.lastRead, l.lastReadData = s.at, appends
	}
	for _, a := range l.lastReadData {
		if i := index - a.Prev.Index - 1; i < uint64(len(a.Entries)) && a.Entries[i].GetTerm() == s.term {
			return a.Entries[i], nil
		}
	}
	return nil, fmt.Errorf("%w: entry %d is not where it was written", ErrDamaged, index)
}

// Compact forgets the oldest segments that hold nothing after index, and returns
// the number of the first segment still needed. The newest always stays, since
// it holds the term.
func (l *Log) Compact(index uint64) (keep uint64) {
	var through uint64
	for len(l.segments) > 1 && l.segments[0].maxIndex <= index {
		through = max(through, l.segments[0].maxIndex)
		l.segments = l.segments[1:]
	}
	l.forget(through)
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[0].number
}

func (l *Log) forget(through uint64) {
	if through < l.first {
		return
	}
	base := l.slot(through)
	l.base = slot{term: base.term, digest: base.digest, weight: base.weight}
	l.slots = slices.Clone(l.slots[through+1-l.first:])
	l.first, l.cachedFrom = through+1, max(l.cachedFrom, through+1)
	l.changes = slices.DeleteFunc(l.changes, func(m wire.Membership) bool { return m.Index <= through })
	l.lastRead, l.lastReadData = Location{}, nil
}
