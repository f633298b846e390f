package archive

import (
	"context"
	"slices"
	"strings"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/migrate/register"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// Irreplaceable lists the folders whose last writes the ledgers keep copies of. It must never cover keys/, whose
// blobs are destroyed by deleting their one copy. The customer has the input under jobs/, and the logs have the marks.
// Nothing writes register/ any more, but the copies that an earlier release left of it are written back.
var Irreplaceable = []string{"archives/", "register/", "clusters/claims/"}

// unwantedRPC returns those of some keys whose blobs the cluster has done with.
var unwantedRPC = rpc.Path[[]string, []string]("/v1/control/unwanted")

// Unwanted is for escrow.Config. Its barrier reads the directory's mark, so it fails in an incarnation that has been ended.
func (s *Store) Unwanted(ctx context.Context, keys []string) ([]string, error) {
	return unwantedRPC.Call(ctx, s.Mesh, layout.Directory, keys)
}

func (s *Store) serveUnwanted(ctx context.Context, keys []string) (unwanted []string, err error) {
	d, err := s.Directory.Leading()
	if err != nil {
		return nil, err
	}
	var closed, begun bool
	err = d.Barrier(ctx, func(state *directory.State) {
		closed, begun = state.Closed(), state.HasBegun()
		for _, key := range keys {
			if isUnwanted(state, key) || isAbandonedList(state, s.Vault.Incarnation(), key) {
				unwanted = append(unwanted, key)
			}
		}
	})
	// A restored directory learns of deletions from the earlier history, so until then it can speak for nothing else.
	// And until it has ended the earlier incarnations, the store may be that of one which is running.
	if closed && (!begun || slices.ContainsFunc(keys, func(key string) bool { return !register.Holds(key) })) {
		return nil, d.ErrClosed()
	}
	return unwanted, err
}

func jobOf(key string) (id ident.Job, found bool) {
	found = slices.ContainsFunc(strings.Split(key, "/"), func(name string) bool { return id.UnmarshalText([]byte(name)) == nil })
	return id, found
}

// isUnwanted goes only by what can never change again, and wants every key that it does not know.
func isUnwanted(state *directory.State, key string) bool {
	id, found := jobOf(key)
	j, known := state.Job(id)
	switch {
	case !found || !known:
		return false
	case strings.HasPrefix(key, Prefix(id)):
		return j.Place.Gone() || j.Place == directory.Archived && j.Archive != nil && j.Archive.Key != key
	case strings.HasPrefix(key, ChargesPrefix(id)), strings.HasPrefix(key, SparePrefix(id)), strings.HasPrefix(key, job.SegmentsOf(id)):
		return j.Place.Gone()
	}
	_, _, isDeposit := DepositOfKey(key)
	return isDeposit && j.Place.Gone()
}

// isAbandonedList reports whether a key is in the list of an upload that can never open. Another incarnation may have opened its own.
func isAbandonedList(state *directory.State, own ident.Hash, key string) bool {
	id, found := jobOf(key)
	if !found || !strings.HasPrefix(key, ShelvesFolder) || !strings.Contains(key, "/"+own.String()+"/"+id.String()) {
		return false
	}
	j, known := state.Job(id)
	_, listed := state.ListOf(id)
	return known && j.Place.Gone() && j.Shard == 0 && !listed
}
