package jobdir

import (
	"context"
	"path"
)

// A Depositor keeps a folder's files in the cluster. Names are relative to the folder, with slashes.
type Depositor interface {
	// Add tells it of a new file.
	Add(name string)
	// Await returns once the cluster has these files, which were added.
	Await(ctx context.Context, names ...string) error
}

// File is the part's name for a Depositor.
func (p *Part) File() string { return path.Join(PartsDir, PartName(p.number)) }

// AwaitDeposit comes before packs are dealt, so that no result lacks its documents' IDs. It takes their parts' Files.
func (k *Packing) AwaitDeposit(ctx context.Context, files ...string) error {
	if k.Depositor == nil {
		return nil
	}
	return k.Depositor.Await(ctx, files...)
}

// deposit comes before a pack leaves. The outline holds any profile to the same contents, unless its digest is a program's
// word. Then only the part does, so the cluster must have that first.
func (k *Packing) deposit(ctx context.Context, p *Part) error {
	if k.Depositor == nil {
		return nil
	}
	k.Depositor.Add(p.File())
	if k.job.HasRoll() || k.job.record.Fingerprint == [32]byte{} {
		return nil
	}
	return k.Depositor.Await(ctx, p.File())
}
