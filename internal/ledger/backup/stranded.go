package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"capline/internal/base/headway"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A group is stranded if a rollback keeps it from having a leader. Its disks may then be the only copy of what it confirmed,
// as when the store has run on from an earlier state. So a backup does what a new leader would: it takes the furthest log, to its end.

func (f folder) downloadStranded(ctx context.Context, ledgers *mesh.Mesh, group ident.Shard, holders []layout.Node) error {
	number, logs := strconv.Itoa(int(group)), make([]replica.Reach, len(holders))
	for i, node := range holders {
		reply, err := ledgers.PostTo(ctx, node.Addr, mesh.LogReachPath+number, nil)
		if err == nil {
			err = json.Unmarshal(reply, &logs[i])
		}
		if err != nil {
			return fmt.Errorf("ledger %d does not say how far its log goes: %w", node.ID, err)
		}
	}
	stream, err := ledgers.Stream(ctx, holders[replica.Furthest(logs)].Addr, mesh.StrandedPath+number, nil)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	if group == layout.Directory {
		return saveWhole(f, group, headway.Reader(ctx, stream), migrate.NewDirectory())
	}
	return saveWhole(f, group, headway.Reader(ctx, stream), restore.NewShard())
}

func saveWhole[T any](f folder, group ident.Shard, from io.Reader, machine replica.Machine[T]) error {
	if err := replica.ReadWhole(from, machine); err != nil {
		return err
	}
	return f.save(group, machine.Snapshot())
}

// recordRollback gives the saved directory the verdict, so that a restore assumes the worst of the history that it lacks.
func (f folder) recordRollback() error {
	state := directory.New()
	if err := f.load(layout.Directory, state.Restore); err != nil {
		return err
	}
	state.Do(directory.Command{Rollback: new(struct{})})
	return f.save(layout.Directory, state.Snapshot())
}
