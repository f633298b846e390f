package replica

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

func oldHost(t *testing.T, verdict *error) (*cluster, *Host, *markCell) {
	c := newCluster(t, 1, 0, 0)
	old := must.Get(NewHost(Config{Node: 1, Dir: t.TempDir(), Dial: c.dial, Marks: c.marks, CheckUnmoved: func(context.Context) error { return *verdict }}))
	t.Cleanup(func() { _ = old.Close() })
	cell := old.markCell(1)
	c.await("the store's trial", func() bool { _, err := cell.Load(false); return err == nil })
	return c, old, cell
}

func TestAnOldHostCannotTakeTheLeadOfAGroupThatAMoveHasSpared(t *testing.T) {
	var verdict error
	_, _, cell := oldHost(t, &verdict)
	verdict = ErrMoved
	if _, err := cell.SwapHead("", wire.Mark{Fence: 2, Boot: 1}, stored.Run{}); err == nil {
		t.Error("its fence counts")
	}
}

func TestAnOldHostCannotWriteTheMarkOfAGroupThatAMoveHasUnseated(t *testing.T) {
	var verdict error
	c, old, cell := oldHost(t, &verdict)
	version := must.Get(cell.SwapHead("", wire.Mark{Fence: 2, Boot: 1}, stored.Run{})).Version

	verdict = ErrMoved
	must.Get(c.marks.Unseat(t.Context(), 1, 0))
	if _, err := cell.SwapHead(version, wire.Mark{Fence: 2, Boot: 1, Position: wire.Position{Term: 2, Index: 2}}, stored.Run{}); err == nil {
		t.Error("it commits from the version that it knew")
	}
	c.await("the old host to stop", func() bool {
		if _, err := cell.Load(false); err == nil {
			t.Fatal("it learns the new version")
		}
		return errors.Is(old.Err(), ErrMoved)
	})
}

func TestAConnectionFromAnOlderGenerationIsHeardNoMore(t *testing.T) {
	var h Host
	hears := func(generation uint32) bool {
		sent := bytes.NewReader(appendMessage(greeting{from: 1, to: 2, generation: generation}.encode(), &wire.Message{Report: new(wire.Report)}))
		_, err := h.readFrom(sent, must.Get(readGreeting(sent, 2)))
		return err == nil
	}
	before := hears(0)
	if h.NoteMove(1, Move{Addr: "new:1", Generation: 1}); !before || hears(0) || !hears(1) {
		t.Errorf("it hears the old host before: %v, and after: %v, and the new one: %v", before, hears(0), hears(1))
	}
}
