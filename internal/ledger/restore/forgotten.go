package restore

import (
	"context"
	"path"
	"strings"

	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// findForgotten takes back the jobs that only a lost register knew, so that they can be read and deleted.
// An upload is the customer's who has its list, and a rerun goes with its upload.
func (h *heir) findForgotten(ctx context.Context) error {
	customers, err := h.uploaders(ctx)
	if err != nil {
		return err
	}
	for info, err := range h.Blobs.List(ctx, "archives") {
		if err != nil {
			return err
		}
		id, notJob := ident.ParseJob(path.Base(path.Dir(info.Key)))
		var known bool
		if h.directory.Inspect(func(state *directory.State) { known = state.Knows(id) }); known || notJob != nil || path.Dir(info.Key) != archive.Prefix(id) {
			continue
		}
		fact := directory.JobFact{Place: directory.Lost} // findArchives gives it its latest.
		err = h.Archives.Inspect(ctx, &directory.Archive{Job: id, Key: info.Key, Bytes: info.Size}, func(j *kernel.Job) { fact.Order = *j.Order() })
		if fact.Customer, fact.Order.WrappedSecret = customers[fact.Order.Input()], nil; err == nil {
			err = h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Job: &fact}}})
		}
		if err != nil && api.CodeOf(err) != api.Damaged { // Another cluster's archive does not open.
			return err
		}
	}
	for id, customer := range customers {
		if err := h.takeUpload(ctx, id, customer); err != nil {
			return err
		}
	}
	return nil
}

// takeUpload makes an upload Lost if it has no archive. Ledgers keep a spare of its manifest from just before it opens.
func (h *heir) takeUpload(ctx context.Context, id ident.Job, customer ident.Hash) error {
	var known bool
	if h.directory.Inspect(func(state *directory.State) { known = state.Knows(id) }); known {
		return nil
	}
	for info, err := range h.Blobs.List(ctx, archive.SparePrefix(id)) {
		if err != nil {
			return err
		}
		var hash ident.Hash
		if hash.UnmarshalText([]byte(path.Base(info.Key))) != nil {
			continue
		}
		stored := make([]byte, min(info.Size, pack.Manifests.MaxSize()))
		if err := h.Blobs.ReadAt(ctx, info.Key, stored, 0); err != nil {
			return err
		}
		if manifest, damage := pack.DecodeManifest(stored, hash); damage == nil && manifest.Rerun == nil {
			order := job.Order{ID: id, Terms: manifest.Terms, Manifest: hash, InputBytes: manifest.InputBytes()}
			return h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Job: &directory.JobFact{Place: directory.Lost, Customer: customer, Order: order}}}})
		}
	}
	return nil
}

// uploaders names, as facts do, the customer of each upload that the directory or a list in the store has.
func (h *heir) uploaders(ctx context.Context) (map[ident.Job]ident.Hash, error) {
	customers, byShelf := map[ident.Job]ident.Hash{}, map[string]ident.Hash{}
	h.directory.Inspect(func(state *directory.State) {
		for i := range state.Accounts(directory.Customer) {
			byShelf[ShelfName(h.Vault, state.InvitedAs(uint32(i+1))).String()] = state.CustomerHash(uint32(i + 1))
		}
	})
	shelves := "archives/sent/" + ident.Hash(h.Vault.Root()).String() + "/"
	for info, err := range h.Blobs.List(ctx, shelves) {
		if err != nil {
			return nil, err
		}
		shelf, _, isHead := strings.Cut(strings.TrimPrefix(info.Key, shelves), "/heads/")
		if id, notJob := ident.ParseJob(path.Base(info.Key)); isHead && notJob == nil {
			other, disputed := customers[id]
			if customers[id] = byShelf[shelf]; disputed && other != byShelf[shelf] {
				customers[id] = ident.Hash{} // Anybody can file a list under a job's ID, so it is nobody's.
			}
		}
	}
	h.directory.Inspect(func(state *directory.State) {
		for j := range state.AllJobs() {
			customers[j.Order.ID] = state.CustomerHash(j.Customer)
		}
	})
	return customers, nil
}

// ShelfName is what a customer's lists are filed under. It goes by the name, so that one whom a restore has lost finds them again.
func ShelfName(vault *custody.Vault, invitedAs string) ident.Hash {
	return api.Secret(vault.Derive("lists of " + invitedAs)).Hash()
}
