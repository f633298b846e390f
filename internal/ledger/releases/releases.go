// Package releases keeps the program that the operator has published for workers in the blob store, and hands it out.
// It has no key: each worker checks the signature by itself.
package releases

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/release"
)

const (
	// Pieces leave through so many lanes, each at most one in laneTime, which makes 50 MiB a second. A fleet that
	// updates must not take the leader from its other calls, so a worker that finds no lane is told to come again.
	lanes, laneTime = 16, 160 * time.Millisecond
	mostArchives    = 64
	mostPieces      = release.MaxArchive / api.ReleasePieceBytes
)

// A Shelf is one ledger's way to the release.
type Shelf struct {
	store  blob.Store
	folder string
	lanes  *semaphore.Weighted
}

// New takes the bare store, since a release that is lost can be published again.
func New(store blob.Store, cluster pki.Root) *Shelf {
	return &Shelf{store, "archives/releases/" + ident.Hash(cluster).String(), semaphore.NewWeighted(lanes)}
}

func (s *Shelf) offerKey() string { return s.folder + "/offered" }

func (s *Shelf) piecesOf(archive ident.Hash) string { return s.folder + "/pieces/" + archive.String() }

func (s *Shelf) keyOf(piece api.ReleasePiece) string {
	return fmt.Sprint(s.piecesOf(piece.Archive), "/", piece.Index)
}

func (s *Shelf) put(ctx context.Context, key string, content []byte) error {
	return s.store.Put(ctx, key, bytes.NewReader(content), int64(len(content)))
}

func (s *Shelf) get(ctx context.Context, key, ifMissing string) ([]byte, error) {
	body, err := s.store.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, api.Errorf(api.NotFound, "%s", ifMissing)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	return io.ReadAll(io.LimitReader(body, api.MaxCall))
}

// PutPiece serves api.PutReleasePiece.
func (s *Shelf) PutPiece(ctx context.Context, piece api.ReleasePiece) error {
	if len(piece.Bytes) == 0 || len(piece.Bytes) > api.ReleasePieceBytes || piece.Index >= mostPieces {
		return api.Errorf(api.Invalid, "an archive has at most %d pieces, of 1 to %d bytes", mostPieces, api.ReleasePieceBytes)
	}
	return s.put(ctx, s.keyOf(piece), piece.Bytes)
}

// Publish serves api.PublishRelease. It removes the pieces of all other releases.
func (s *Shelf) Publish(ctx context.Context, offer api.Published) error {
	if max(len(offer.Sums), len(offer.Signature), len(offer.Note)) > release.MaxSigned || len(offer.Sizes) > mostArchives {
		return api.Errorf(api.Invalid, "a release has at most %d archives, and %d bytes in each file beside them", mostArchives, release.MaxSigned)
	}
	stored := map[string]int64{}
	for info, err := range s.store.List(ctx, s.folder+"/pieces") {
		if err != nil {
			return err
		}
		stored[path.Dir(info.Key)] += info.Size
	}
	for archive, size := range offer.Sizes {
		if stored[s.piecesOf(archive)] != size {
			return api.Errorf(api.Conflict, "the blob store lacks a part of the release, as when another is published at the same time: publish it again")
		}
		delete(stored, s.piecesOf(archive))
	}
	err := s.put(ctx, s.offerKey(), must.Get(json.Marshal(offer)))
	for other := range stored {
		if err == nil {
			err = s.store.DeletePrefix(ctx, other)
		}
	}
	return err
}

// Offer serves api.GetRelease.
func (s *Shelf) Offer(ctx context.Context) (offer api.Published, _ error) {
	text, err := s.get(ctx, s.offerKey(), "the operator has published no release")
	if err == nil && json.Unmarshal(text, &offer) != nil {
		err = api.Errorf(api.Damaged, "the blob store has damaged the release: the operator must publish it again")
	}
	return offer, err
}

// Piece serves api.GetReleasePiece.
func (s *Shelf) Piece(ctx context.Context, piece api.ReleasePiece) (_ api.ReleasePiece, err error) {
	piece.Bytes = nil
	if !s.lanes.TryAcquire(1) {
		return piece, nil
	}
	freeAt := time.Now().Add(laneTime)
	defer func() { time.AfterFunc(time.Until(freeAt), func() { s.lanes.Release(1) }) }()
	piece.Bytes, err = s.get(ctx, s.keyOf(piece), "the cluster no longer has that release")
	if err == nil && len(piece.Bytes) == 0 {
		err = api.Errorf(api.Damaged, "the blob store has damaged the release: the operator must publish it again")
	}
	return piece, err
}
