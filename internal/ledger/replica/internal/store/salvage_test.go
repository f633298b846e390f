package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"
)

func TestASalvageKeepsAllBeforeAFlippedBitAndSaysSo(t *testing.T) {
	f := sample(t)
	var furthest uint64
	for _, name := range f.names {
		if !strings.HasPrefix(name, segmentPrefix) {
			continue
		}
		for at, data := 0, f.data[name]; at < len(data); at++ {
			data[at] ^= 1
			s := must(ReadSound(f, tinySizes))
			last := s.Log.Last().Index
			if checkEntries(t, s); last < furthest || s.Lost == "" && last < lastIndex-1 {
				t.Fatalf("byte %d of %s leaves a log up to %d, after one up to %d, and lost because %q", at, name, last, furthest, s.Lost)
			}
			data[at], furthest = data[at]^1, last
		}
	}
	if furthest != lastIndex-1 {
		t.Errorf("damage to the last entry leaves a log up to %d", furthest)
	}
}

// A badSector is a folder in which one byte of one file cannot be read.
type badSector struct {
	FS
	name string
	at   int64
}

type badFile struct {
	File
	at int64
}

func (b badSector) Open(name string) (File, error) {
	file, err := b.FS.Open(name)
	if name == b.name {
		file = badFile{file, b.at}
	}
	return file, err
}

func (b badFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset > b.at || offset+int64(len(p)) <= b.at {
		return b.File.ReadAt(p, offset)
	}
	n, _ := b.File.ReadAt(p[:b.at-offset], offset)
	return n, syscall.EIO
}

func TestASalvageKeepsAllBeforeABadSectorAndSaysSo(t *testing.T) {
	f := sample(t)
	for name, data := range f.data {
		for at := 0; at < len(data) && strings.HasPrefix(name, segmentPrefix); at++ {
			disk := badSector{f, name, int64(at)}
			if _, err := Read(disk, tinySizes); !errors.Is(err, syscall.EIO) {
				t.Fatalf("a replica reads past byte %d of %s with %v", at, name, err)
			}
			s := must(ReadSound(disk, tinySizes))
			checkEntries(t, s)
			data[at] ^= 1
			flipped, last := must(ReadSound(f, tinySizes)).Log.Last().Index, s.Log.Last().Index
			if data[at] ^= 1; last != flipped || s.Lost == "" && last < lastIndex {
				t.Fatalf("byte %d of %s leaves a log up to %d, and not %d, and lost because %q", at, name, last, flipped, s.Lost)
			}
		}
	}
}

func TestASalvageMissesTheLogOfAGroupThatHasRun(t *testing.T) {
	dir, _ := newFolder(t, tinySizes)
	if s := must(ReadSound(dir, tinySizes)); s.Lost != "" {
		t.Errorf("a group that never ran is lost because %q", s.Lost)
	}
	if err := NoteMarked(dir); err != nil || must(ReadSound(dir, tinySizes)).Lost == "" {
		t.Errorf("a group that has run needs no log: %v", err)
	}
}
