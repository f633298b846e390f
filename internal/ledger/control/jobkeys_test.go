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

func TestARestoreDestroysAnEarlierIncarnationsKeysAsSoonAsThatHasStopped(t *testing.T) {
	for _, ended := range []bool{false, true} {
		store := must.Get(blob.Open(t.TempDir()))
		synctest.Test(t, func(t *testing.T) {
			earlier, restored := custody.NewVault(custody.Secret{1}, ident.Hash{1}), custody.NewVault(custody.Secret{1}, ident.Hash{2})
			earlier.UseStore(store)
			restored.UseStore(store)
			secret := keys.JobSecret{7}
			order := &job.Order{ID: secret.ID(), WrappedSecret: must.Get(earlier.Wrap(t.Context(), secret))}
			if ended {
				must.Get(0, Marks(store, earlier).Retire(t.Context(), directoryGroup))
			}
			// A leader that lasts a second.
			ctx, stop := context.WithTimeout(t.Context(), time.Second)
			defer stop()
			New(Config{Vault: restored, Blobs: store, Logger: slog.New(slog.DiscardHandler)}).destroyOnceStopped(ctx, ident.Hash{1})
			if earlier.Admit(t.Context(), order) == nil {
				t.Error("the key outlasts its cluster")
			}
			if Marks(store, earlier).CheckUnretired(t.Context(), directoryGroup) == nil {
				t.Error("the key of a cluster that may still serve is destroyed")
			}
		})
	}
}
