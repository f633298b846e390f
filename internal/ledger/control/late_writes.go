package control

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A deletion is not done while anyone may still be writing a blob of the job: a placer a pack, or a shard an archive.

// lastPackAfter is how long after a job's manifest is removed a pack of it may still arrive.
const lastPackAfter = pack.StoreWithin + 5*time.Second

// mayBeUploading reports whether a placer may have a pack of a job to store. It asks the store, which knows after a restore too.
func (s *Server) mayBeUploading(ctx context.Context, j *directory.Job) bool {
	if a := j.Archive; j.Place.Gone() || j.Order.Rerun != nil || a != nil && a.Status != nil && a.Status.State == job.Finished {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, awaitWithin)
	defer cancel()
	manifest, err := s.loadManifest(ctx, j.Order.ID, j.Order.Manifest)
	if err != nil {
		_, err = s.Blobs.Stat(ctx, pack.Manifests.Key(j.Order.ID, j.Order.Manifest))
		return !errors.Is(err, blob.ErrNotFound)
	}
	missing := len(manifest.Packs)
	for _, err := range s.Blobs.List(ctx, pack.Prefix(j.Order.ID)+"/"+string(pack.Packs)) {
		if err != nil {
			return true
		}
		missing--
	}
	return missing > 0
}

func (s *Server) loadManifest(ctx context.Context, id ident.Job, hash ident.Hash) (*pack.Manifest, error) {
	if err := s.manifestRoom.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.manifestRoom.Release(1)
	return pack.LoadManifest(ctx, s.Blobs, id, hash)
}

// archivedRPC returns once a shard's leader is not archiving a job. It cannot begin again if the shard has dropped the job.
var archivedRPC = rpc[query, api.None]("/v1/control/await-archiving")

func (s *Server) serveArchived(ctx context.Context, q query) (api.None, error) {
	_, err := s.leadingShard(q.Shard)
	if ended, archiving := s.archiving.Load(q.Job); archiving && err == nil {
		select {
		case <-ended.(chan struct{}):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return api.None{}, err
}

// noteArchiving makes archivedRPC wait until done is called.
func (s *Server) noteArchiving(id ident.Job) (done func()) {
	ended := make(chan struct{})
	s.archiving.Store(id, ended)
	return func() {
		s.archiving.Delete(id)
		close(ended)
	}
}
