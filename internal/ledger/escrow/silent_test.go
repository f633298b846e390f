package escrow

import (
	"testing"
	"time"
)

func TestAWriteDoesNotWaitForALedgerThatIsKnownToBeSilent(t *testing.T) {
	play(t, 3, func(s *site, writer *Store) {
		s.ledgers[2].frozen.Store(true)
		defer s.ledgers[2].frozen.Store(false)
		writer.ask(s.Context(), look, key)
		time.Sleep(2 * answerWithin)
		began := time.Now()
		if err := writer.Ensure(s.Context(), "kept/job/part", []byte(text)); err != nil || time.Since(began) >= stragglerWait {
			t.Errorf("the write took %v: %v", time.Since(began), err)
		}
	})
}
