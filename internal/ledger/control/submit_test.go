package control

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"capline/internal/base/blob"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A stalledStore counts the reads that have begun, and finishes none.
type stalledStore struct {
	blob.Store
	size  int64
	reads atomic.Int32
}

func (s *stalledStore) Get(ctx context.Context, _ string) (io.ReadCloser, error) {
	s.reads.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s *stalledStore) Stat(context.Context, string) (blob.Info, error) {
	return blob.Info{Size: s.size}, nil
}

func TestTheLargestManifestsAreLoadedOneAtATimeOnASmallLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &stalledStore{size: pack.MaxManifestBytes}
		c := &caller{Server: New(Config{Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1}), Blobs: store, Memory: 1 << 30})}
		for token := range byte(10) {
			go func() {
				_, _ = c.checkUpload(dirlog.OnBehalfOf(t.Context(), ident.Hash{token}), ident.Job{1}, ident.Hash{1})
			}()
		}
		if synctest.Wait(); store.reads.Load() != 1 {
			t.Errorf("%d manifests are being loaded", store.reads.Load())
		}
	})
}

func TestAFloodOfSubmitsLoadsOnlyAFewManifestsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(stalledStore)
		c := &caller{Server: New(Config{Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1}), Blobs: store})}
		for range 10 * maxManifests {
			go func() { _, _ = c.checkUpload(t.Context(), ident.Job{1}, ident.Hash{1}) }()
		}
		if synctest.Wait(); store.reads.Load() != maxManifests {
			t.Errorf("%d manifests are being loaded", store.reads.Load())
		}
	})
}

func TestManyLightManifestsAreLoadedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &stalledStore{size: 2000}
		c := &caller{Server: New(Config{Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1}), Blobs: store})}
		for range 1000 {
			go func() { _, _ = c.checkUpload(t.Context(), ident.Job{1}, ident.Hash{1}) }()
		}
		if synctest.Wait(); store.reads.Load() != maxManifests*lightInManifest {
			t.Errorf("%d manifests are being loaded", store.reads.Load())
		}
	})
}
