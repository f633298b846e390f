package control

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

func TestARestoreDestroysAnEarlierIncarnationsKeysOnlyOnceThatHasStopped(t *testing.T) {
	store := must.Get(blob.Open(t.TempDir()))
	synctest.Test(t, func(t *testing.T) {
		earlier, restored := custody.NewVault(custody.Secret{1}, ident.Hash{1}), custody.NewVault(custody.Secret{1}, ident.Hash{2})
		earlier.UseStore(store)
		restored.UseStore(store)
		secret := keys.JobSecret{7}
		order := &job.Order{ID: secret.ID(), WrappedSecret: must.Get(earlier.Wrap(t.Context(), secret))}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go New(Config{Vault: restored, Logger: slog.New(slog.DiscardHandler)}).destroyOnceStopped(ctx, ident.Hash{1})

		for range 20 {
			time.Sleep(stoppedAfter - 2*sweepKeysEvery)
			if earlier.AnswerChallenge(ctx) != nil || earlier.Admit(ctx, order) != nil {
				t.Fatal("a rehearsal destroyed a running cluster's key")
			}
		}
		if time.Sleep(time.Minute); earlier.Admit(ctx, order) == nil {
			t.Error("the key outlasts its cluster")
		}
	})
}
