package archive

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/lead"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A stuckShard has ended jobs, and lets none be archived.
type stuckShard struct {
	lead.Shard
	k      *kernel.Kernel
	listed atomic.Bool
	stuck  atomic.Int32
}

func (s *stuckShard) Do(ctx context.Context, _ []byte, read func(*kernel.Kernel, *policy.Policy)) error {
	if s.listed.Swap(true) {
		s.stuck.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}
	read(s.k, nil)
	return nil
}

// A slowStore takes a second for each deletion.
type slowStore struct {
	blob.Store
	deletions atomic.Int64
}

func (s *slowStore) DeletePrefix(context.Context, string) error {
	time.Sleep(time.Second)
	s.deletions.Add(1)
	return nil
}

func TestEndedJobsLoseTheirKeysSideBySideAndAgainWhileTheyStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 3 * archivesAtOnce
		sh, store, vault := &stuckShard{k: new(kernel.Kernel)}, new(slowStore), custody.NewVault(custody.Secret{1}, ident.Hash{1})
		vault.UseStore(store)
		for i := range uint64(jobs) {
			order := job.Order{ID: ident.Job{byte(i)}, Terms: job.Terms{Groups: 1, Cap: 1, Checks: 1, Weight: 1}}
			sh.k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{From: i, To: i + 1, Open: []job.Order{order}}).Cancel(order.ID, "unwanted"), false)
		}
		ended := make(chan struct{}, 1)
		ended <- struct{}{}
		go New(Config{Vault: vault, Logger: slog.New(slog.DiscardHandler)}).RunShard(t.Context(), sh, ended)
		for round, wait := range []time.Duration{4 * time.Second, destroyAgainEvery + time.Second} {
			if time.Sleep(wait); store.deletions.Load() != int64(round+1)*jobs {
				t.Fatalf("after round %d, %d keys were destroyed", round+1, store.deletions.Load())
			}
		}
	})
}

func TestMoreSmallArchivesAreWrittenAtOnceThanLargeOnes(t *testing.T) {
	for groups, want := range map[uint32]int32{1000: archivesAtOnce * smallInArchive, 1_000_000: archivesAtOnce} {
		synctest.Test(t, func(t *testing.T) {
			sh, vault := &stuckShard{k: new(kernel.Kernel)}, custody.NewVault(custody.Secret{1}, ident.Hash{1})
			vault.UseStore(new(slowStore))
			for i := range uint64(200) {
				order := job.Order{ID: ident.Job{byte(i)}, Terms: job.Terms{Groups: groups, Cap: 1, Checks: 1, Weight: 1}}
				sh.k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{From: i, To: i + 1, Open: []job.Order{order}}).Cancel(order.ID, "unwanted"), false)
			}
			ended := make(chan struct{}, 1)
			ended <- struct{}{}
			go New(Config{Vault: vault, Logger: slog.New(slog.DiscardHandler)}).RunShard(t.Context(), sh, ended)
			if synctest.Wait(); sh.stuck.Load() != want {
				t.Errorf("%d jobs of %d groups are being archived, want %d", sh.stuck.Load(), groups, want)
			}
			time.Sleep(destroyAgainEvery / 2) // The store's deletions must end within the test.
		})
	}
}
