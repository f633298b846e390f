package control

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/base/words"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A customer's lists are filed under its exact name. So that one whom a restore has lost finds them however it is
// spelt the next time, the blob store keeps the first spelling of each name, under the folded one.

const (
	spellingFormat   = "capline-spelling/1 "
	maxSpellingBytes = 64 << 10
)

func (s *Server) spellings() string {
	return "archives/sent/" + ident.Hash(s.Vault.Root()).String() + "/spellings"
}

func (s *Server) spellingKey(name string) string {
	return path.Join(s.spellings(), api.Secret(s.Vault.Derive("spelling of "+words.Fold(name))).Hash().String())
}

// firstSpelling makes this one the name's first, unless it has one.
func (s *Server) firstSpelling(ctx context.Context, name string) (first string, _ error) {
	key := s.spellingKey(name)
	sealed, err := s.Vault.SealJSON(name, spellingFormat+key)
	if err == nil {
		err = s.Blobs.Create(ctx, key, sealed)
	}
	if !errors.Is(err, blob.ErrExists) {
		return name, err
	}
	return s.readSpelling(ctx, key)
}

func (s *Server) readSpelling(ctx context.Context, key string) (name string, _ error) {
	stored, err := s.Blobs.Get(ctx, key)
	if err != nil {
		return "", err
	}
	defer func() { _ = stored.Close() }()
	sealed, err := io.ReadAll(io.LimitReader(stored, maxSpellingBytes))
	if err != nil {
		return "", err
	}
	if err := s.Vault.OpenJSON(bytes.NewReader(sealed), spellingFormat+key, &name); err != nil {
		return "", api.Errorf(api.Damaged, "cannot read %s (%v): if it is damaged, remove it", key, err)
	}
	return name, nil
}

// remakeCustomers makes an account for each customer of whom only the blob store still has the name.
func (h *heir) remakeCustomers(ctx context.Context) error {
	var names []string
	for info, err := range h.Blobs.List(ctx, h.spellings()) {
		if err != nil {
			return err
		}
		switch name, err := h.readSpelling(ctx, info.Key); {
		case api.CodeOf(err) == api.Damaged:
			h.Logger.Warn("the restored cluster passes over a customer's name", "error", err)
		case err != nil:
			return err
		default:
			names = append(names, name)
		}
	}
	var facts []directory.Fact
	h.directory.inspect(func(state *directory.State) { facts = state.RemadeCustomers(names) })
	return h.takeFacts(ctx, facts)
}

// respell finds the first spelling of each new customer's name.
func (c *caller) respell(ctx context.Context, invite *directory.Invite) (err error) {
	if invite.Role != directory.Customer {
		return nil
	}
	var fresh []string
	if c.directory.inspect(func(state *directory.State) { fresh, err = state.NewNames(invite) }); err != nil {
		return err
	}
	firsts := make([]string, len(fresh))
	var asking errgroup.Group
	asking.SetLimit(fanOut)
	for i, name := range fresh {
		asking.Go(func() (err error) {
			firsts[i], err = c.firstSpelling(ctx, name)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return api.Errorf(api.Unavailable, "nobody was invited, since the blob store cannot say what was sent under these names before: %v", err)
	}
	invite.FiledAs = map[string]string{}
	for i, first := range firsts {
		if first != fresh[i] {
			invite.FiledAs[fresh[i]] = first
		}
	}
	return nil
}

// keepSpellings stores those of the customers whom `capline init` or an earlier release made.
func (s *Server) keepSpellings(ctx context.Context, d *localDirectory) {
	for s.storeSpellings(ctx, d) != nil && sleep.For(ctx, sweepKeysEvery) { // The status reports writes that fail.
	}
}

func (s *Server) storeSpellings(ctx context.Context, d *localDirectory) (err error) {
	ctx, cancel := context.WithTimeout(ctx, slowAnswerWithin)
	defer cancel()
	var names []string
	d.inspect(func(state *directory.State) {
		for id := len(state.Accounts(directory.Customer)); id > 0; id-- {
			names = append(names, state.InvitedAs(uint32(id)))
		}
	})
	lacking := map[string]string{}
	for _, name := range names {
		lacking[s.spellingKey(name)] = name
	}
	for info, err := range s.Blobs.List(ctx, s.spellings()) {
		if err != nil {
			return err
		}
		delete(lacking, info.Key)
	}
	for _, name := range lacking {
		if err == nil {
			_, err = s.firstSpelling(ctx, name)
		}
	}
	return err
}
