package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/base/headway"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// readBackPatience is short, since another ledger can be asked. The mesh itself notices a ledger that has frozen.
const readBackPatience = 10 * time.Second

// readBackRPC has a ledger read an archive to its end, through its own view of the blob store, and never from a copy.
var readBackRPC = rpc.Path[directory.Archive, api.None]("/v1/control/readback")

func (s *Store) serveReadBack(ctx context.Context, archive directory.Archive) (api.None, error) {
	return api.None{}, headway.Await(ctx, readBackPatience, func(ctx context.Context) error {
		return s.streamFrom(ctx, s.Escrow.Store.Get, &archive, func(io.Reader) error { return nil })
	})
}

// readBackElsewhere succeeds once another ledger has read the archive. The writer's own reading proves little:
// it would find its archive in a folder that only it can see.
func (s *Store) readBackElsewhere(ctx context.Context, archive *directory.Archive) (failures error) {
	others := slices.DeleteFunc(slices.Clone(s.Mesh.Layout().Nodes), func(n layout.Node) bool { return n.ID == s.Node })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, node := range others {
		_, err := readBackRPC.CallAt(ctx, s.Mesh, node.Addr, *archive)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("ledger %d cannot read the archive: %w", node.ID, err))
	}
	return failures
}
