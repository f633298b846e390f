package escrow

import (
	"slices"
	"testing"
	"time"
)

func TestALostBlobIsCalledLostThoughTwoLedgersStayDead(t *testing.T) {
	play(t, 5, func(s *site, _ *Store) {
		holders := s.holders(2)
		s.put(holders[0].running.Load(), "kept/bulk/segment", text)
		time.Sleep(2 * Hold)
		var survivor *ledger
		for _, l := range s.ledgers {
			if l.stop(); !slices.Contains(holders, l) {
				l.start()
				survivor = l
			}
		}
		s.check(s.store.DeletePrefix(s.Context(), "kept/"))
		for name, lost := range map[string]bool{key: true, "kept/bulk/segment": true, "kept/never-released": false} {
			if _, read := survivor.running.Load().Get(s.Context(), name); IsLost(read) != lost {
				t.Errorf("a read of %s gives %v", name, read)
			}
		}
	})
}

func TestALostBlobIsCalledLostThoughOneLedgerIsDeadAndAnotherHasANewDisk(t *testing.T) {
	play(t, 3, func(s *site, writer *Store) {
		time.Sleep(2 * Hold)
		s.ledgers[2].stop()
		s.ledgers[1].replaceDisk()
		s.lose()
		if _, read := writer.Get(s.Context(), key); !IsLost(read) {
			t.Errorf("a read gives %v", read)
		}
	})
}

func TestABlobThatIsWrittenAgainAfterItsReleaseIsNotCalledLostWhileItsNewHoldersAreAway(t *testing.T) {
	play(t, 5, func(s *site, writer *Store) {
		time.Sleep(2 * Hold)
		s.lose()
		s.put(writer, key, text)
		holders := s.holders(2)
		for _, l := range holders {
			l.stop()
		}
		s.lose()
		survivor := s.ledgers[slices.IndexFunc(s.ledgers, func(l *ledger) bool { return !slices.Contains(holders, l) })]
		if _, read := survivor.running.Load().Get(s.Context(), key); read == nil || IsLost(read) {
			t.Errorf("a read gives %v", read)
		}
	})
}
