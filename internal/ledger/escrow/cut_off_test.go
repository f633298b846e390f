package escrow

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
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

// A lastRequest is a store that takes one blob, or does not, and whose ledger then hears nothing more from it.
type lastRequest struct{ blob.Store }

func (lastRequest) Stat(context.Context, string) (blob.Info, error) { return blob.Info{}, errCutOff }

// cutOffList has the first ledger fail in the write of a list, and stop.
func (s *site) cutOffList(store blob.Store, list string) {
	writer := s.ledgers[0]
	config := writer.config
	config.Store = store
	writer.stop()
	if err := must.Get(Open(config)).Ensure(s.Context(), key, []byte(list)); !errors.Is(err, errCutOff) {
		s.Fatalf("a job could be bound on a list whose write gave %v", err)
	}
}

func TestAListThatWasCutOffIsWrittenAgain(t *testing.T) {
	for name, cutOff := range map[string]func(*site){
		"the answer is lost": func(s *site) { s.cutOffList(unanswered{s.store}, text) },
		"the store is gone":  func(s *site) { s.cutOffList(lastRequest{unanswered{s.store}}, text) },
		"a second try is refused": func(s *site) {
			s.cutOffList(unanswered{s.store}, text)
			s.lose() // The ledger must not run in between, or it may finish the first try.
			s.cutOffList(unreached{s.store}, text)
		},
		"a second try has other bytes": func(s *site) {
			s.put(s.store, key, text)
			s.cutOffList(lastRequest{unreached{s.store}}, "sealed anew")
			time.Sleep(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSite(t, 3)
				cutOff(s)
				s.lose()
				s.ledgers[0].start()
				time.Sleep(2 * Hold)
				s.expect(s.store, text)
				s.expectNoIntent()
			})
		})
	}
}

func TestAListThatTheStoreRefusedLeavesNoIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		s.cutOffList(unreached{s.store}, text)
		s.ledgers[0].start()
		s.expectNoIntent()
	})
}

// A meter counts the copies that a ledger sends.
type meter struct {
	http.RoundTripper
	copies atomic.Int32
}

func (m *meter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		m.copies.Add(1)
	}
	return m.RoundTripper.RoundTrip(r)
}

func TestAListCrossesToItsKeeperOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		writer, sent := s.ledgers[0].running.Load(), &meter{RoundTripper: s}
		writer.config.Client.Transport = sent
		s.check(writer.Ensure(t.Context(), key, []byte(text)))
		s.holders(2)
		s.expectNoIntent()
		if n := sent.copies.Load(); n != 1 {
			t.Errorf("it was sent %d times", n)
		}
	})
}
