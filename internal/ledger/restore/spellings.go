package restore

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
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A customer's lists are filed under its exact name. So that one whom a restore has lost finds them however it is
// spelt the next time, the blob store keeps the first spelling of each name, under the folded one.

const (
	spellingFormat   = "capline-spelling/1 "
	maxSpellingBytes = 64 << 10
	spellingsAtOnce  = 256
)

func (k *Keeper) spellings() string {
	return "archives/sent/" + ident.Hash(k.Vault.Root()).String() + "/spellings"
}

func (k *Keeper) spellingKey(name string) string {
	return path.Join(k.spellings(), k.Vault.DeriveName("spelling of "+words.Fold(name)).String())
}

// firstSpelling makes this one the name's first, unless it has one. Ledgers then have copies of it, also if an earlier write was cut off.
func (k *Keeper) firstSpelling(ctx context.Context, name string) (first string, _ error) {
	key := k.spellingKey(name)
	sealed, err := k.Vault.SealJSON(name, spellingFormat+key)
	if err == nil {
		err = k.Archives.Escrow.Insist(ctx, key, sealed)
	}
	if !errors.Is(err, blob.ErrExists) {
		return name, err
	}
	if first, err = k.readSpelling(ctx, key); err != nil {
		return "", err
	}
	return first, k.Archives.Escrow.Adopt(ctx, key)
}

func (k *Keeper) readSpelling(ctx context.Context, key string) (name string, _ error) {
	stored, err := k.Blobs.Get(ctx, key)
	if err != nil {
		return "", err
	}
	defer func() { _ = stored.Close() }()
	sealed, err := io.ReadAll(io.LimitReader(stored, maxSpellingBytes))
	if err != nil {
		return "", err
	}
	if err := k.Vault.OpenJSON(bytes.NewReader(sealed), spellingFormat+key, &name); err != nil {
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
	h.directory.Inspect(func(state *directory.State) { facts = state.RemadeCustomers(names) })
	return h.takeFacts(ctx, facts)
}

// Respell finds the first spelling of each new customer's name.
func (k *Keeper) Respell(ctx context.Context, d *dirlog.Log, invite *directory.Invite) (err error) {
	if invite.Role != directory.Customer {
		return nil
	}
	var fresh []string
	d.Inspect(func(state *directory.State) { fresh, err = state.NewNames(invite) })
	if err != nil {
		return err
	}
	firsts := make([]string, len(fresh))
	var asking errgroup.Group
	asking.SetLimit(spellingsAtOnce)
	for i, name := range fresh {
		asking.Go(func() (err error) {
			firsts[i], err = k.firstSpelling(ctx, name)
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
func (k *Keeper) keepSpellings(ctx context.Context, d *dirlog.Log) {
	for k.storeSpellings(ctx, d) != nil && sleep.For(ctx, lead.ChoreRetry) { // The status reports writes that fail.
	}
}

func (k *Keeper) storeSpellings(ctx context.Context, d *dirlog.Log) (err error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.SlowAnswerWithin)
	defer cancel()
	var names []string
	d.Inspect(func(state *directory.State) {
		for id := len(state.Accounts(directory.Customer)); id > 0; id-- {
			names = append(names, state.InvitedAs(uint32(id)))
		}
	})
	lacking := map[string]string{}
	for _, name := range names {
		lacking[k.spellingKey(name)] = name
	}
	for info, err := range k.Blobs.List(ctx, k.spellings()) {
		if err != nil {
			return err
		}
		delete(lacking, info.Key)
	}
	for _, name := range lacking {
		if err == nil {
			_, err = k.firstSpelling(ctx, name)
		}
	}
	return err
}
