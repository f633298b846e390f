package escrow

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/proto/ident"
)

// A write that is cut off between the store and its copies leaves a blob that nothing would write again. The copies cannot
// come first where the store decides between two writers, since the loser's would replace the winner's blob. An intent can.
// It is kept as a copy is, under a key of its own, but no reader sees it, and its holders only repeat the Create.
// To the store that is the first request arriving late, which any request may.

// The key of an intent is its blob's and one of these. The longer is for Ensure.
const intentSuffix, ensuringSuffix = "~intent", "~any" + intentSuffix

func (l label) isIntent() bool { return strings.HasSuffix(l.Key, intentSuffix) }

// intended returns the key of an intent's blob.
func intended(intent string) string {
	return strings.TrimSuffix(strings.TrimSuffix(intent, ensuringSuffix), intentSuffix)
}

// Insist is Create for a small blob whose caller may never try again. If it is cut off, the ledgers finish it.
func (s *Store) Insist(ctx context.Context, key string, data []byte) error {
	if err := s.intend(ctx, key+intentSuffix, data); err != nil {
		return err
	}
	return s.fulfil(ctx, key+intentSuffix, data)
}

// Ensure is Insist for a caller to whom an earlier value is as good as its own, and who would not have a blob appear that the store refused.
// So the ledgers do not finish a write that fails, if the store then says that it lacks the blob.
func (s *Store) Ensure(ctx context.Context, key string, data []byte) error {
	intent := key + ensuringSuffix
	isFirst := len(s.ask(ctx, look, scope(intent))) == 0
	err := s.intend(ctx, intent, data)
	if err == nil {
		err = s.fulfil(ctx, intent, data)
	}
	if err != nil && isFirst {
		s.withdrawIfRefused(context.WithoutCancel(ctx), intent)
	}
	return err
}

func (s *Store) intend(ctx context.Context, intent string, data []byte) error {
	again := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
	return s.keepWith(ctx, intent, bytes.NewReader(data), again)
}

func (s *Store) withdrawIfRefused(ctx context.Context, intent string) {
	err := headway.Await(ctx, answerWithin, func(ctx context.Context) error {
		_, err := s.Store.Stat(ctx, intended(intent))
		return err
	})
	if errors.Is(err, blob.ErrNotFound) {
		s.ask(ctx, drop, scope(intent))
	}
}

// fulfil ends an intent once the store has decided.
func (s *Store) fulfil(ctx context.Context, intent string, data []byte) error {
	write := s.create
	if strings.HasSuffix(intent, ensuringSuffix) {
		write = s.ensure
	}
	err := write(ctx, intended(intent), data, intent)
	if err == nil || errors.Is(err, blob.ErrExists) {
		s.ask(context.WithoutCancel(ctx), drop, scope(intent))
	}
	return err
}

// confirm has an intent's holders make the copies of what the store has taken, so that the bytes do not cross the network twice.
// It reports whether those suffice.
func (s *Store) confirm(ctx context.Context, intent string, data []byte) bool {
	return s.suffice(holders(s.pose(ctx, question{Verb: confirm, Scope: scope(intent), Digest: sha256.Sum256(data)}).held))
}

// copyIntent answers confirm. If it fails, the asker sends a copy instead.
func (s *Store) copyIntent(intent string, digest ident.Hash) (a answer) {
	body, err := s.shelf.open(s.open, intent)
	if err != nil {
		return a
	}
	defer func() { _ = body.Close() }()
	if l := (label{Key: intended(intent), Digest: digest}); s.takeCopy(s.open, l, body) == nil {
		a.Held = []holding{{label: l}}
	}
	return a
}

// carryOut finishes the call that left an intent.
func (s *Store) carryOut(ctx context.Context, intent label) error {
	key := intended(intent.Key)
	unwanted, err := s.unwanted(ctx, key)
	if unwanted[key] {
		s.answer(question{Verb: drop, Scope: scope(intent.Key)})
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
	return headway.Await(ctx, patience, func(ctx context.Context) error { return s.fulfil(ctx, intent.Key, data) })
}
