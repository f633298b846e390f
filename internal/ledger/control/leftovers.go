package control

import (
	"context"
	"errors"
	"strings"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// A store may carry out a write long after its sender has given up or died, so no wait rules out a blob that lands
// after its job's deletion. The sweep for those goes by the store alone, and so has nothing for a new leader to forget.

// The pause after a sweep is sweepDuty times as long as it took, within these bounds, which spares a large store.
const (
	sweepDuty                   = 30
	shortestPause, longestPause = 20 * time.Second, time.Hour
)

// sweepLeftovers removes the blobs of deleted jobs, for as long as this node leads.
func (s *Server) sweepLeftovers(ctx context.Context, d *localDirectory) {
	s.sweep(ctx, "cannot look for what is left of deleted jobs, and will keep trying", func() error { return s.sweepLeftoversOnce(ctx, d) })
}

// sweep repeats a pass over the store until ctx ends, and logs the first of each run of failures.
func (s *Server) sweep(ctx context.Context, failure string, pass func() error) {
	for pause, failing := sweepKeysEvery, false; sleep.For(ctx, pause); {
		began := time.Now()
		err := pass()
		if pause = shortestPause; err == nil {
			pause = pauseAfter(time.Since(began), shortestPause)
		} else if !failing && ctx.Err() == nil {
			s.Logger.Warn(failure, "error", err)
		}
		failing = err != nil
	}
}

func pauseAfter(pass, least time.Duration) time.Duration {
	return min(max(sweepDuty*pass, least), longestPause)
}

func (s *Server) sweepLeftoversOnce(ctx context.Context, d *localDirectory) (failures error) {
	deleted := map[ident.Job]bool{}
	d.inspect(func(state *directory.State) {
		for j := range state.AllJobs() {
			if j.Place == directory.Deleted {
				deleted[j.Order.ID] = true
			}
		}
	})
	for _, folder := range []string{"jobs/", "archives/"} {
		if len(deleted) == 0 {
			break
		}
		for key, err := range s.Blobs.Traces(ctx, folder) {
			failures = errors.Join(failures, err)
			var id ident.Job
			for _, prefix := range []string{folder, "charges/", "manifests/"} {
				key = strings.TrimPrefix(key, prefix)
			}
			name, _, _ := strings.Cut(key, "/")
			if id.UnmarshalText([]byte(name)) == nil && deleted[id] {
				delete(deleted, id)
				failures = errors.Join(failures, s.removeLeftovers(ctx, id))
			}
		}
	}
	return failures
}

// removeLeftovers spares a job that an earlier release abandoned here, and that has gone to another cluster since.
func (s *Server) removeLeftovers(ctx context.Context, id ident.Job) error {
	err := s.checkClaim(ctx, id, s.Vault.Incarnation())
	if errors.Is(err, blob.ErrNotFound) {
		err = s.checkManifestsAreOwn(ctx, id)
	}
	if errors.Is(err, errClaimed) {
		return nil
	} else if err != nil {
		return err
	}
	s.Logger.Info("removing blobs that reached the store after their job was deleted", "job", id)
	_, err = s.removeBlobs(ctx, id)
	return err
}
