package escrow

import (
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
)

func TestABlobWhoseRepeatHasOtherBytesIsCopied(t *testing.T) {
	var copies int
	play(t, 3, func(s *site, writer *Store) {
		s.put(s.store, "kept/part", "the first try, whose answer was lost")
		_ = writer.Create(s.Context(), "kept/part", []byte("sealed anew"))
		copies = len(writer.ask(s.Context(), census, "kept/part"))
	})
	knownbugs.Expect(t, "list-part-can-lack-copies", copies == 0, "a repeat sent other bytes")
}

func TestALostBlobIsCalledLostThoughTwoLedgersStayDead(t *testing.T) {
	var read error
	play(t, 5, func(s *site, writer *Store) {
		time.Sleep(2 * Hold)
		s.ledgers[3].stop()
		s.ledgers[4].stop()
		s.lose()
		_, read = writer.Get(s.Context(), key)
	})
	knownbugs.Expect(t, "lost-blob-waits-for-dead-ledgers", !IsLost(read), "its copies had gone before those ledgers died")
}
