package sweep

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// Clusters may share a store, and one job's secret may be shown to several, but its blobs have no cluster in their names.
// So a job is claimed before it is opened or abandoned, with a blob that only the first can create. That holds the
// cluster's root if it is to open, since a rerun that was refused may be offered again after a restore, and the
// incarnation if it is to be abandoned, which shuts out all others. It stays for good: a deletion may be repeated at any time.

var errClaimed = api.Errorf(api.Conflict, "the job was offered to another cluster, or to this one before it was restored from a backup, "+
	"and running it here could let an owner read past its cap")

// claimKey goes by a hash, so that the claim does not name a job that has been deleted.
func claimKey(id ident.Job) string { return fmt.Sprintf("clusters/claims/%x", sha256.Sum256(id[:])) }

func (s *Sweeper) root() ident.Hash { return ident.Hash(s.Vault.Root()) }

func (s *Sweeper) claimant(ctx context.Context, id ident.Job) (holder ident.Hash, _ error) {
	if err := s.Blobs.ReadAt(ctx, claimKey(id), holder[:], 0); err != nil {
		return holder, fmt.Errorf("the blob store does not say whose job this is: %w", err)
	}
	return holder, nil
}

// checkClaim returns nil if a job is claimed by this cluster's root or by holder, blob.ErrNotFound if by nobody, and otherwise errClaimed.
func (s *Sweeper) checkClaim(ctx context.Context, id ident.Job, holder ident.Hash) error {
	if found, err := s.claimant(ctx, id); err != nil {
		return err
	} else if found != holder && found != s.root() {
		return errClaimed
	}
	return nil
}

func (s *Sweeper) claim(ctx context.Context, id ident.Job, holder ident.Hash, create func(context.Context, string, []byte) error) error {
	if err := create(ctx, claimKey(id), holder[:]); errors.Is(err, blob.ErrExists) {
		return s.checkClaim(ctx, id, holder)
	} else if err != nil {
		return fmt.Errorf("the blob store did not take the cluster's claim to the job: %w", err)
	}
	return nil
}

// CheckUnclaimed refuses a job that another cluster has claimed, or that this one has abandoned.
func (s *Sweeper) CheckUnclaimed(ctx context.Context, id ident.Job) error {
	if err := s.checkClaim(ctx, id, s.root()); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	return nil
}

// ClaimToOpen comes before a job is bound, and keeps every other cluster from it. A sweep that is cut off comes again, but a submit may not.
func (s *Sweeper) ClaimToOpen(ctx context.Context, id ident.Job) error {
	return s.claim(ctx, id, s.root(), s.Archives.Escrow.Insist)
}

// claimToAbandon returns errClaimed unless no other cluster, or incarnation, has a job or can get it.
// Those that have ended count as this one.
func (s *Sweeper) claimToAbandon(ctx context.Context, id ident.Job, ended ...ident.Hash) error {
	if err := s.checkManifestsAreOwn(ctx, id, ended...); err != nil {
		return err
	}
	return s.claim(ctx, id, s.Vault.Incarnation(), s.Blobs.Create)
}

// checkManifestsAreOwn finds a job that is on its way to another incarnation, or was opened by a release that made no claims.
func (s *Sweeper) checkManifestsAreOwn(ctx context.Context, id ident.Job, ended ...ident.Hash) error {
	for info, err := range s.Blobs.List(ctx, pack.Prefix(id)+"/"+string(pack.Manifests)) {
		if err != nil {
			return err
		}
		var hash ident.Hash
		if hash.UnmarshalText([]byte(path.Base(info.Key))) != nil {
			continue
		}
		manifest, err := s.LoadManifest(ctx, id, hash)
		if errors.Is(err, pack.ErrInvalid) || err == nil && manifest.Incarnation != s.Vault.Incarnation() && !slices.Contains(ended, manifest.Incarnation) {
			return errClaimed
		} else if err != nil {
			return err
		}
	}
	return nil
}
