package archive

import (
	"context"
	"fmt"
	"slices"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// keepOwnersRPC returns once the directory is open, and the blob store has its log, and so every owner. It tells whether a job has an archive by then.
var keepOwnersRPC = rpc.Path[ident.Job, bool]("/v1/control/registered")

func (s *Store) serveKeepOwners(ctx context.Context, id ident.Job) (archived bool, _ error) {
	d, err := s.Directory.Leading()
	if err == nil {
		err = d.Barrier(ctx, func(*directory.State) {})
	}
	if err == nil {
		err = d.Await(ctx, func(*dirlog.View) bool { return d.Saving() })
	}
	if err == nil {
		d.Inspect(func(state *directory.State) {
			j, _ := state.Job(id)
			archived = j.Place == directory.Archived
		})
	}
	return archived, err
}

// keepOwners comes before an archive is written, since a restore takes in any that it finds. An archive
// has only the numbers of its owners. Its merges need no keeping, as it has them whole.
func (s *Store) keepOwners(ctx context.Context, id ident.Job) (archived bool, _ error) {
	archived, err := keepOwnersRPC.Call(ctx, s.Mesh, layout.Directory, id)
	if err != nil {
		return false, fmt.Errorf("the blob store may lack the job's owners: %w", err)
	}
	return archived, nil
}

// HighestOwner returns the highest number in a job's record.
func HighestOwner(j *kernel.Job) (highest ident.Enrollment) {
	for exposure := range j.Exposures() {
		highest = max(highest, exposure.Owner)
	}
	for _, merge := range j.Merges() {
		highest = max(highest, slices.Max(merge))
	}
	return highest
}
