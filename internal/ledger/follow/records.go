package follow

import (
	"context"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/lead"
	"capline/internal/policy"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// sizeTimeout is how long the finding of a job's usual record may make no headway.
const sizeTimeout = 20 * time.Second

// RecordBytes is the usual size of a job's groups as they are stored, going by one pack.
func RecordBytes(ctx context.Context, store blob.Store, key string, groups uint32) (uint64, error) {
	stored, err := store.Stat(ctx, key)
	return uint64(stored.Size) / uint64(max(1, groups)), err
}

// sizeRecords tells the policy that size, for a job whose upload did not. Without it machines that have room for the groups seem too small.
func (f *Feed) sizeRecords(ctx context.Context, sh lead.Shard, order *job.Order) error {
	if order.Terms.Function.IsBuiltIn() {
		return nil
	}
	ctx, cancel := headway.Within(ctx, sizeTimeout)
	defer cancel()
	manifest, err := pack.LoadManifest(ctx, f.Blobs, order.ID, order.Manifest)
	if err == nil && manifest.Rerun != nil {
		manifest, err = pack.LoadManifest(ctx, f.Blobs, manifest.Rerun.Job, manifest.Rerun.Manifest)
	}
	if err != nil || len(manifest.Packs) == 0 {
		return err
	}
	first := manifest.Layouts()[0]
	bytes, err := RecordBytes(ctx, f.Blobs, manifest.PackKey(0, first), first.Groups)
	if err != nil {
		return err
	}
	return sh.Do(ctx, nil, func(_ *kernel.Kernel, p *policy.Policy) { p.NoteRecords(order.ID, bytes) })
}

// sizeEarlierRecords does that for the jobs that a new leader finds without it, as an earlier release left them all.
func (f *Feed) sizeEarlierRecords(ctx context.Context, sh lead.Shard) {
	for pause := lead.ChoreRetry; ; pause = min(2*pause, lead.LongestPause) {
		var orders []*job.Order
		err := sh.Do(ctx, nil, func(k *kernel.Kernel, _ *policy.Policy) {
			for _, j := range k.Jobs() {
				if !j.Ended() && j.Counts().Stored > 0 && job.ReadNote(j.Note()).RecordBytes == 0 {
					orders = append(orders, j.Order())
				}
			}
		})
		failed := err != nil
		for i := 0; err == nil && i < len(orders); i++ {
			failed = f.sizeRecords(ctx, sh, orders[i]) != nil || failed
		}
		if !failed || !sleep.For(ctx, pause) {
			return
		}
	}
}
