package follow

import (
	"context"
	"errors"
	"sync"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

const (
	// inheritBytes closes an entry of charges.
	inheritBytes = 512 << 10
	// MaxPartBytes bounds a part of them, which leaves room in the entry for the machines' turns.
	MaxPartBytes = replica.MaxCommand / 2
)

func awaitsCharges(j *kernel.Job) bool { return !j.Ended() && !j.Inherited() }

// feedCharges gives a shard's reruns the charges of the runs before them, while this node leads it.
// Each also gets the size of its records, as do the jobs that an earlier leader left without.
func (f *Feed) feedCharges(ctx context.Context, sh lead.Shard, waiting <-chan struct{}) {
	var sizing sync.WaitGroup
	defer sizing.Wait()
	sizing.Go(func() { f.sizeEarlierRecords(ctx, sh) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-waiting:
		}
		ids, _ := lead.JobsThat(ctx, sh, awaitsCharges) // The signal comes again.
		// A rerun deals nothing until it has its charges, and those are whole only if no shard has lost a later run.
		mustered := sync.OnceValue(func() error { return f.awaitMusters(ctx, sh, whileWarm) })
		var failed bool
		for _, id := range ids {
			err := mustered()
			if err == nil {
				err = f.feed(ctx, sh, id)
			}
			if err != nil && ctx.Err() == nil {
				f.Logger.Warn("cannot give a rerun the charges of its earlier runs, and will keep trying", "job", id, "error", err)
				failed = true
			}
		}
		if failed {
			sleep.For(ctx, lead.ChoreRetry)
		}
	}
}

// feedTimeout is how long a try may make no headway. One that fails may leave the next less to do: the kernel passes over the parts that it has.
const feedTimeout = 2 * time.Minute

func (f *Feed) feed(ctx context.Context, sh lead.Shard, id ident.Job) error {
	ctx, cancel := headway.Within(ctx, feedTimeout)
	defer cancel()
	var order *job.Order // nil once the job needs no more
	look := func(k *kernel.Kernel, _ *policy.Policy) {
		order = nil
		if j := k.Job(id); j != nil && awaitsCharges(j) {
			order = j.Order()
		}
	}
	if err := sh.Do(ctx, nil, look); err != nil || order == nil {
		return err
	}
	manifest, err := pack.LoadManifest(ctx, archive.WithSpare(f.Blobs, id, order.Manifest), id, order.Manifest)
	if err != nil {
		return err
	}
	if err := f.sizeRecords(ctx, sh, order); err != nil {
		f.Logger.Warn("cannot tell the size of a rerun's groups, so it takes machines with room for them uncompressed", "job", id, "error", err)
	}
	var steps kernel.Entry
	var parts uint32
	_, err = f.Archives.ChargesFor(ctx, manifest, order.Rerun.After, func(part []byte) (err error) {
		if steps, parts = steps.Inherit(id, parts, part), parts+1; len(steps) >= inheritBytes {
			steps, err = nil, sh.Do(ctx, steps, nil)
		}
		return err
	})
	if err == nil {
		err = sh.Do(ctx, steps, look)
	}
	if err == nil && order != nil {
		err = errors.New("they do not match the digest in its order")
	}
	return err
}
