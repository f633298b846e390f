package escrow

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
)

func (l *ledger) replaceDisk() {
	l.stop()
	l.site.check(errors.Join(os.RemoveAll(l.dir), os.RemoveAll(l.dir+"-released")))
	l.start()
}

func (s *site) awaitWhole() {
	s.Helper()
	for began := time.Now(); slices.ContainsFunc(s.ledgers, func(l *ledger) bool { return l.running.Load().Shortfall() != "" }); time.Sleep(time.Millisecond) {
		if time.Since(began) > sampleEvery {
			s.Fatal("the copies are not in place")
		}
	}
}

func TestFiveReplicasKeepACopyThroughTheLossOfTwoDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 5)
		s.replicas.Store(5)
		s.put(s.ledgers[0].running.Load(), key, text)
		for _, l := range s.holders(3)[:2] {
			l.stop()
		}
		s.lose()
		time.Sleep(time.Minute)
		s.expect(s.store, text)
	})
}

func TestDisksThatAreReplacedInTurnLoseNoCopy(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		for _, l := range s.ledgers {
			l.replaceDisk()
			s.awaitWhole()
		}
		s.lose()
		s.expect(s.ledgers[0].running.Load(), text)
	})
}

func TestAnEmptiedLedgerIsNotReadyWhileACopyCannotBePassedOn(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		s.ended.Store(true)
		s.ledgers[0].replaceDisk()
		if time.Sleep(time.Minute); s.ledgers[0].running.Load().Refilled() {
			s.Error("it is ready with one copy left")
		}
	})
}

func TestAnEmptiedHoldersWordDoesNotShowThatABlobIsLost(t *testing.T) {
	play(t, 5, func(s *site, _ *Store) {
		s.holders(2)[1].frozen.Store(true)
		s.ledgers[0].replaceDisk()
		s.lose()
		if _, err := s.ledgers[0].running.Load().Get(s.Context(), key); err == nil || IsLost(err) {
			s.Errorf("the read gives %v", err)
		}
	})
}

func TestACopyThatIsDamagedAnywhereIsReplacedAtTheStart(t *testing.T) {
	size := len(label{Key: key}.line()) + len(text)
	for _, at := range []int{0, 13, 14, 20, 50, 60, size - 1, -1, -size} {
		play(t, 2, func(s *site, writer *Store) {
			s.ledgers[0].stop()
			path := writer.shelf.path(key)
			sound := must.Get(os.ReadFile(path))
			damaged := slices.Clone(sound)[:size+min(0, at)]
			if at >= 0 {
				damaged[at] ^= 2
			}
			s.check(os.WriteFile(path, damaged, 0o600))
			s.ledgers[0].start()
			if s.awaitWhole(); !slices.Equal(must.Get(os.ReadFile(path)), sound) {
				s.Errorf("damage at %d stays", at)
			}
		})
	}
}

func TestABlobThatIsZeroedIsSoonWrittenAgain(t *testing.T) {
	play(t, 3, func(s *site, _ *Store) {
		s.put(s.store, key, string(make([]byte, len(text))))
		time.Sleep(2 * sampleEvery)
		synctest.Wait()
		s.expect(s.store, text)
	})
}

func TestABlobGoesInOneRequestOrItsKeyIsNotedFirst(t *testing.T) {
	play(t, 3, func(s *site, writer *Store) {
		errNoted := errors.New("noted")
		writer.config.BeforeParts = func(context.Context, string) error { return errNoted }
		s.put(writer, "kept/small", text)
		if err := writer.Put(s.Context(), "kept/large", bytes.NewReader(make([]byte, blob.MaxWhole+1)), blob.UnknownSize); !errors.Is(err, errNoted) {
			s.Errorf("a large write gave %v", err)
		}
	})
}
