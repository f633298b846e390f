package escrow

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
)

// A write that is cut off between the store and its copies leaves a blob that nothing would write again. The copies cannot
// come first where the store decides between two writers, since the loser's would replace the winner's blob. An intent can.
// It is kept as a copy is, under a key of its own, but no reader sees it, and its holders only repeat the Create.
// To the store that is the first request arriving late, which any request may.

const intentSuffix = "~intent"

func (l label) isIntent() bool { return strings.HasSuffix(l.Key, intentSuffix) }

// Insist is Create for a small blob whose caller may never try again. If it is cut off, the ledgers finish it.
func (s *Store) Insist(ctx context.Context, key string, data []byte) error {
	again := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
	if err := s.keepWith(ctx, key+intentSuffix, bytes.NewReader(data), again); err != nil {
		return err
	}
	return s.fulfil(ctx, key, data)
}

// fulfil ends an intent once the store has decided.
func (s *Store) fulfil(ctx context.Context, key string, data []byte) error {
	err := s.Create(ctx, key, data)
	if err == nil || errors.Is(err, blob.ErrExists) {
		s.ask(context.WithoutCancel(ctx), drop, scope(key+intentSuffix))
	}
	return err
}

// carryOut finishes the call that left an intent.
func (s *Store) carryOut(ctx context.Context, intent label) error {
	key := strings.TrimSuffix(intent.Key, intentSuffix)
	unwanted, err := s.unwanted(ctx, key)
	if unwanted[key] {
		s.answer(question{drop, scope(intent.Key)})
	}
	if err != nil || unwanted[key] {
		return err
	}
	body, err := s.shelf.open(ctx, intent.Key)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(body)
	if err = errors.Join(err, body.Close()); err != nil {
		return err
	}
	return headway.Await(ctx, patience, func(ctx context.Context) error { return s.fulfil(ctx, key, data) })
}
