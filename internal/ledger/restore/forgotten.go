package restore

import (
	"context"
	"path"
	"slices"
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

// findForgotten takes back the jobs that only a lost log knew, so that they can be read and deleted.
// An upload is the customer's who has its list, and a rerun goes with its upload.
func (h *heir) findForgotten(ctx context.Context) error {
	customers, err := h.uploaders(ctx)
	if err != nil {
		return err
	}
	orders, err := h.ordersInArchives(ctx)
	if err != nil {
		return err
	}
	archived := map[ident.Job]bool{}
	for _, order := range orders {
		archived[order.ID] = true
	}
	for id := range customers {
		if !archived[id] && !h.knows(id) {
			if orders, err = h.addUpload(ctx, orders, id); err != nil {
				return err
			}
		}
	}
	if orders, err = h.addOtherSlices(ctx, orders); err != nil {
		return err
	}
	// Only a whole upload has a list, and all slices of a run have the customer of the first.
	for _, order := range orders {
		if order.Slice.Index == 0 {
			customers[order.ID] = customers[order.Input()]
		}
	}
	for _, order := range orders { // findArchives gives each its latest.
		fact := directory.JobFact{Place: directory.Lost, Customer: customers[order.WholeID()], Order: order}
		if err := h.take(ctx, directory.Inherit{Facts: []directory.Fact{{Job: &fact}}}); err != nil {
			return err
		}
	}
	return nil
}

func (h *heir) knows(id ident.Job) (known bool) {
	h.directory.Inspect(func(state *directory.State) { known = state.Knows(id) })
	return known
}

// ordersInArchives returns those of the jobs and slices that the directory lacks, without their secrets.
func (h *heir) ordersInArchives(ctx context.Context) (orders []job.Order, _ error) {
	found := map[ident.Job]bool{}
	for info, err := range h.Blobs.List(ctx, "archives") {
		if err != nil {
			return nil, err
		}
		id, notJob := ident.ParseJob(path.Base(path.Dir(info.Key)))
		if notJob != nil || path.Dir(info.Key) != archive.Prefix(id) || found[id] || h.knows(id) {
			continue
		}
		err = h.Archives.Inspect(ctx, &directory.Archive{Job: id, Key: info.Key, Bytes: info.Size}, func(j *kernel.Job) {
			order := *j.Order()
			order.WrappedSecret = nil
			orders, found[id] = append(orders, order), true
		})
		if err != nil && api.CodeOf(err) != api.Damaged { // Another cluster's archive does not open.
			return nil, err
		}
	}
	return orders, nil
}

// addUpload adds the order of one that has no archive.
func (h *heir) addUpload(ctx context.Context, orders []job.Order, id ident.Job) ([]job.Order, error) {
	manifest, hash, err := h.spareOf(ctx, id, func(m *pack.Manifest, _ ident.Hash) bool { return m.Rerun == nil })
	if manifest != nil {
		orders = append(orders, orderOf(manifest, hash, nil))
	}
	return orders, err
}

// addOtherSlices completes each job of which the orders have a part, as far as its spare manifests are there.
func (h *heir) addOtherSlices(ctx context.Context, orders []job.Order) ([]job.Order, error) {
	has, completed := map[ident.Job]bool{}, map[ident.Job]bool{}
	for _, order := range orders {
		has[order.ID] = true
	}
	for _, found := range orders {
		whole := found.Slice.Job
		if found.Slice.IsZero() || completed[whole] {
			continue
		}
		completed[whole] = true
		first, hash, err := h.spareOf(ctx, whole, func(m *pack.Manifest, hash ident.Hash) bool {
			return hash == found.Manifest || slices.Contains(m.Later, pack.Source{Job: found.ID, Manifest: found.Manifest})
		})
		if err != nil {
			return nil, err
		} else if first == nil {
			continue
		}
		for _, slice := range append([]pack.Source{{Job: whole, Manifest: hash}}, first.Later...) {
			if has[slice.Job] || h.knows(slice.Job) {
				continue
			}
			manifest, _, err := h.spareOf(ctx, slice.Job, func(_ *pack.Manifest, hash ident.Hash) bool { return hash == slice.Manifest })
			if err != nil {
				return nil, err
			} else if manifest != nil {
				orders = append(orders, orderOf(manifest, slice.Manifest, &found))
			}
		}
	}
	return orders, nil
}

// orderOf stands for an order that is lost. A rerun's takes its place among the runs from another slice's.
func orderOf(manifest *pack.Manifest, hash ident.Hash, sibling *job.Order) job.Order {
	order := job.Order{ID: manifest.Job, Terms: manifest.Terms, Slice: manifest.Slice, Manifest: hash, InputBytes: manifest.InputBytes()}
	if manifest.Rerun != nil {
		order.Rerun = &job.Rerun{Input: manifest.Rerun.Job, Earlier: sibling.EarlierRuns(), Completes: manifest.Completes}
	}
	return order
}

// spareOf returns the first of a job's spare manifests that is wanted, or nil. Ledgers keep one from just before a job opens.
func (h *heir) spareOf(ctx context.Context, id ident.Job, wanted func(*pack.Manifest, ident.Hash) bool) (_ *pack.Manifest, hash ident.Hash, _ error) {
	for info, err := range h.Blobs.List(ctx, archive.SparePrefix(id)) {
		if err != nil {
			return nil, hash, err
		}
		if hash.UnmarshalText([]byte(path.Base(info.Key))) != nil {
			continue
		}
		stored := make([]byte, min(info.Size, pack.Manifests.MaxSize()))
		if err := h.Blobs.ReadAt(ctx, info.Key, stored, 0); err != nil {
			return nil, hash, err
		}
		if manifest, damage := pack.DecodeManifest(stored, hash); damage == nil && manifest.Job == id && wanted(manifest, hash) {
			return manifest, hash, nil
		}
	}
	return nil, hash, nil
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
			customers[id] = byShelf[shelf]
			if disputed && other != byShelf[shelf] {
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
	return vault.DeriveName("lists of " + invitedAs)
}
