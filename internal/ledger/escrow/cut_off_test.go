package escrow

import (
	"context"
	"errors"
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

func TestKnownAClaimThatWasCutOffIsWrittenAgain(t *testing.T) {
	var missing bool
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 3)
		writer := s.ledgers[0]
		config := writer.running.Load().config
		config.Store = unanswered{s.store}
		writer.stop()
		if err := must.Get(Open(config)).Create(t.Context(), key, []byte(text)); !errors.Is(err, errCutOff) {
			t.Fatalf("a job could be bound on a claim whose write gave %v", err)
		}
		s.expect(s.store, text)
		s.lose()
		writer.start()
		time.Sleep(2 * Hold)
		_, err := s.store.Stat(t.Context(), key)
		missing = errors.Is(err, blob.ErrNotFound)
	})
	knownbugs.Expect(t, "cut-off-claim-is-not-written-again", missing, "the claim was looked for after the last read")
}
