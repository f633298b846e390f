package store

import (
	"strings"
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

func TestASalvageMissesTheLogOfAGroupThatHasRun(t *testing.T) {
	dir, _ := newFolder(t, tinySizes)
	if s := must(ReadSound(dir, tinySizes)); s.Lost != "" {
		t.Errorf("a group that never ran is lost because %q", s.Lost)
	}
	if err := NoteMarked(dir); err != nil || must(ReadSound(dir, tinySizes)).Lost == "" {
		t.Errorf("a group that has run needs no log: %v", err)
	}
}
