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
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

// A deletion is not done while anyone may still be writing a blob of the job: a placer a pack, or a shard an archive or charges.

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

// archivedRPC returns once a shard's leader is writing neither a job's archive nor its charges. It cannot begin again if the shard has dropped the job.
// A leader that is still writing after purgeRetry says so, which lets the caller wait longer for one that is silent.
var archivedRPC = rpc[query, api.None]("/v1/control/await-archiving")

func (s *Server) serveArchived(ctx context.Context, q query) (api.None, error) {
	if _, err := s.leadingShard(q.Shard); err != nil {
		return api.None{}, err
	}
	giveUp := time.After(purgeRetry)
	for key, id := range s.archiving.Range {
		if w := key.(*writing); id == q.Job {
			if time.Since(w.began) >= storePatience { // A write that is cut off may land later, so only a long one is.
				w.cut()
			}
			select {
			case <-w.ended:
			case <-giveUp:
				return api.None{}, api.Errorf(api.Unavailable, "job %s is still being written", id)
			case <-ctx.Done():
				return api.None{}, ctx.Err()
			}
		}
	}
	return api.None{}, nil
}

// A writing is that of a job's archive or charges.
type writing struct {
	began time.Time
	cut   context.CancelFunc
	ended chan struct{}
}

// noteArchiving makes archivedRPC wait until done is called. That call may end the context, since a write may otherwise take hours.
func (s *Server) noteArchiving(ctx context.Context, id ident.Job) (_ context.Context, done func()) {
	ctx, cut := context.WithCancel(ctx)
	w := &writing{time.Now(), cut, make(chan struct{})}
	s.archiving.Store(w, id)
	return ctx, func() {
		cut()
		s.archiving.Delete(w)
		close(w.ended)
	}
}

// checkUndeleted follows noteArchiving, so that a deletion either waits for the write or is seen here.
// The directory takes a record that it has already, and changes nothing, unless the job has been deleted.
func (s *Server) checkUndeleted(ctx context.Context, archive directory.Archive) error {
	if _, err := recordRPC.call(ctx, s.Mesh, layout.Directory, archive); api.CodeOf(err) != api.Conflict {
		return err
	}
	return api.Errorf(api.Unavailable, "job %s has just been deleted", archive.Job)
}

// removeLateCharges is for a deleted rerun, whose shard may have saved its charges after its documents were removed.
func (s *Server) removeLateCharges(ctx context.Context, d *localDirectory, run *directory.Job) error {
	var input directory.Job
	if d.inspect(func(state *directory.State) { input, _ = state.Job(run.Order.Input()) }); run.Order.Rerun == nil || !input.Place.Gone() {
		return nil
	}
	return s.Blobs.DeletePrefix(ctx, chargesPrefix(input.Order.ID))
}
