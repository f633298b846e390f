package jobdir

import (
	"cmp"
	"context"
	"fmt"

	"capline/internal/proto/api"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// RestoreSample reads a sample back from the cluster, if the folder of a whole upload has none or a damaged one.
func (j Tester) RestoreSample(ctx context.Context, caller *api.Caller) error {
	if sample, err := j.sample(); len(sample) > 0 && err == nil || j.record.Terms.Groups == 0 {
		return nil
	}
	data, err := fetchPack(ctx, caller, j.id, 0)
	if err != nil {
		return err
	}
	l, err := pack.Verify(data)
	if err != nil || l.First != 0 {
		return fmt.Errorf("reading a sample of the upload back: %w", cmp.Or(err, pack.ErrDamaged))
	}
	s := sampler{job: j.Job}
	for group := range l.Groups {
		entry, err := l.Entry(l.Offsets(group).Of(data))
		if err == nil {
			err = s.add(group, entry.Of(data)[:entry.RecordLen()])
		}
		if err != nil {
			return fmt.Errorf("reading group %d back: %w", group, err)
		}
	}
	return j.SaveValue(s.sealed, sampleFile)
}

// Examples is [function.Examples] for this run's function, on the sample of its upload.
func (j Tester) Examples(ctx context.Context, needsOne bool) ([]function.Record, error) {
	program, err := j.Code().Program(ctx)
	if err != nil {
		return nil, err
	}
	sample, _ := j.Input().Tester().sample() // A few words stand in for a damaged one.
	return function.Examples(ctx, program, sample, needsOne)
}
