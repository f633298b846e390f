package stored

import (
	"bytes"
	"errors"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/wire"
)

func logAfter(keys ...byte) (l Log) {
	l.Name = "cluster/incarnation"
	for _, key := range keys[:len(keys)-1] {
		l.Earlier = append(l.Earlier, [32]byte{key})
	}
	l.Key[0] = keys[len(keys)-1]
	return l
}

func TestARunningGroupBelievesNothingUnderAnEarlierKey(t *testing.T) {
	mark := wire.Mark{Fence: 3, Position: wire.Position{Index: 7, Term: 3}}
	earlier, present := logAfter(1).Head(nil), logAfter(1, 2).Head(nil)
	for _, format := range []byte{firstFormat, headFormat, releasedFormat, tombstoneFormat} {
		if cell, err := present.decode(earlier.encode(format, mark)); err != nil || cell.Sound || cell.Mark != (wire.Mark{}) {
			t.Errorf("format %d under the earlier key gives %+v, %v", format, cell, err)
		}
		if _, err := earlier.decode(present.encode(format, wire.Mark{})); format != firstFormat && !errors.Is(err, ErrLaterRelease) {
			t.Errorf("format %d under the later key gives %v", format, err)
		}
	}
	sealed := earlier.sealRun(Run{}, "place")
	if _, err := present.openRun(bytes.NewReader(sealed), int64(len(sealed)), "place"); !errors.Is(err, ErrDamaged) {
		t.Errorf("a piece under the earlier key gives %v", err)
	}
}

func TestRekeyTakesOnlyTheKeyBeforeAndLosesToAnotherRotation(t *testing.T) {
	store, mark := must.Get(blob.Open(t.TempDir())), wire.Mark{Fence: 3, Position: wire.Position{Index: 7, Term: 3}}
	must.Get(logAfter(1).Head(store).Swap(t.Context(), "", mark, Run{}))
	rekey := func(keys ...byte) (Cell, error) {
		l := logAfter(keys...)
		l.TrustEarlier = true
		return l.Head(store).Rekey(t.Context(), func(m wire.Mark) wire.Mark { return m })
	}
	if cell, err := rekey(1, 2, 3); err != nil || cell.Sound {
		t.Errorf("a mark from two keys before gives %+v, %v", cell, err)
	}
	for range 2 {
		if cell, err := rekey(1, 2); err != nil || !cell.Sound || cell.Mark != mark || cell.KeyGeneration != 1 {
			t.Errorf("the rotation gives %+v, %v", cell, err)
		}
	}
	if _, err := rekey(1, 9); !errors.Is(err, ErrOtherKey) {
		t.Errorf("another rotation gives %v", err)
	}
}
