package escrow

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// unanswered is a store that takes a new blob, and whose answer never arrives.
type unanswered struct{ blob.Store }

func (u unanswered) Create(ctx context.Context, key string, data []byte) error {
	return errors.Join(u.Store.Create(ctx, key, data), errCutOff)
}

// unreached is a store that a new blob never gets to.
type unreached struct{ blob.Store }

func (unreached) Create(context.Context, string, []byte) error { return errCutOff }

// cutOff has the first ledger die in a write to a store.
func (s *site) cutOff(store blob.Store) {
	writer := s.ledgers[0]
	config := writer.running.Load().config
	config.Store = store
	writer.stop()
	if err := must.Get(Open(config)).Insist(s.Context(), key, []byte(text)); !errors.Is(err, errCutOff) {
		s.Fatalf("a job could be bound on a claim whose write gave %v", err)
	}
}

func (s *site) expectNoIntent() {
	for _, l := range s.ledgers {
		if store := l.running.Load(); store != nil && slices.ContainsFunc(store.own(), holding.isIntent) {
			s.Errorf("ledger %d still has an intent", l.node.ID)
		}
	}
}

func TestAClaimThatWasCutOffIsWrittenAgain(t *testing.T) {
	for _, writerReturns := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 3)
			s.cutOff(unanswered{s.store})
			s.expect(s.store, text)
			if writerReturns {
				s.lose()
				s.ledgers[0].start()
				time.Sleep(time.Minute)
			}
			for range 2 {
				s.lose()
				time.Sleep(time.Minute)
				s.expect(s.store, text)
			}
			s.expectNoIntent()
		})
	}
}

func TestAnIntentIsNotReadAndReplacesNoOtherClustersClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		s.cutOff(unreached{s.store})
		for _, l := range s.ledgers[1:] {
			if _, err := l.running.Load().Stat(t.Context(), key); !errors.Is(err, blob.ErrNotFound) {
				t.Errorf("a read gives %v", err)
			}
			for info, err := range l.running.Load().List(t.Context(), "kept/") {
				t.Errorf("%s is listed: %v", info.Key, err)
			}
		}
		s.put(s.store, key, "the winner")
		s.ledgers[0].start()
		time.Sleep(2 * Hold)
		s.expect(s.store, "the winner")
		s.expectNoIntent()
	})
}

func TestAnIntentWritesNothingThatIsDeletedOrAfterItsClusterHasEnded(t *testing.T) {
	for _, end := range []func(*site){func(s *site) { s.deleted.Store(key, true) }, func(s *site) { s.ended.Store(true) }} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 3)
			s.cutOff(unreached{s.store})
			end(s)
			s.ledgers[0].start()
			time.Sleep(2 * Hold)
			if _, err := s.store.Stat(t.Context(), key); !errors.Is(err, blob.ErrNotFound) {
				t.Errorf("the store gives %v", err)
			}
		})
	}
}

func TestAWriteThatEndsLeavesNoIntentThoughItsDiskIsFull(t *testing.T) {
	for _, free := range []int64{0, 1 << 40} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 3)
			writer := s.ledgers[0].running.Load()
			writer.shelf.freeBytes = func(string) (int64, error) { return free, nil }
			s.check(writer.Insist(t.Context(), key, []byte(text)))
			s.holders(2)
			s.expectNoIntent()
		})
	}
}

func TestKnownAListThatWasCutOffIsWrittenAgain(t *testing.T) {
	var missing bool
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		writer := s.ledgers[0]
		config := writer.running.Load().config
		config.Store = unanswered{s.store}
		writer.stop()
		if err := must.Get(Open(config)).Ensure(t.Context(), key, []byte(text)); !errors.Is(err, errCutOff) {
			t.Fatalf("a job could be bound on a list whose write gave %v", err)
		}
		s.lose()
		writer.start()
		time.Sleep(2 * Hold)
		_, err := s.store.Stat(t.Context(), key)
		missing = errors.Is(err, blob.ErrNotFound)
	})
	knownbugs.Expect(t, "cut-off-list-is-not-written-again", missing, "the list was looked for after the last read")
}
