package restore

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"log/slog"
	"slices"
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
			(&Keeper{Vault: restored, Blobs: store, Logger: slog.New(slog.DiscardHandler)}).destroyOnceStopped(ctx, ident.Hash{1})
			if earlier.Admit(t.Context(), order) == nil {
				t.Error("the key outlasts its cluster")
			}
			if Marks(store, earlier).CheckUnretired(t.Context(), directoryGroup) == nil {
				t.Error("the key of a cluster that may still serve is destroyed")
			}
		})
	}
}

func TestARestoreDestroysNoKeyWhileTheEarlierDirectoryMovesItsMark(t *testing.T) {
	store := must.Get(blob.Open(t.TempDir()))
	synctest.Test(t, func(t *testing.T) {
		earlier, restored := custody.NewVault(custody.Secret{1}, ident.Hash{1}), custody.NewVault(custody.Secret{1}, ident.Hash{2})
		earlier.UseStore(store)
		restored.UseStore(store)
		secret := keys.JobSecret{7}
		order := &job.Order{ID: secret.ID(), WrappedSecret: must.Get(earlier.Wrap(t.Context(), secret))}
		marks := Marks(store, earlier)
		key := "marks/" + marks.Name + "/0"
		elect := func(term byte) {
			mark := make([]byte, 49)
			mark[0], mark[8], mark[16] = 1, term, 1 // the format, the fence and the leader's boot
			mac := hmac.New(sha256.New, marks.Key[:])
			mac.Write(slices.Concat(mark, []byte(key)))
			_, version, _ := store.Load(t.Context(), key)
			must.Get(store.Swap(t.Context(), key, version, mac.Sum(mark)))
		}
		elect(1)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go (&Keeper{Vault: restored, Blobs: store, Logger: slog.New(slog.DiscardHandler)}).destroyOnceStopped(ctx, ident.Hash{1})
		for term := byte(2); term < 20; term++ {
			time.Sleep(4 * time.Second)
			if synctest.Wait(); earlier.Admit(ctx, order) != nil {
				t.Fatal("a running cluster's key is destroyed")
			}
			elect(term)
		}
		if time.Sleep(time.Minute); earlier.Admit(ctx, order) == nil {
			t.Error("the key outlasts its cluster")
		}
	})
}
