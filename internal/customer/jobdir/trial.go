package jobdir

import (
	"bytes"
	"context"
	"errors"

	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// sampleFile keeps a few groups as they were uploaded, since a rerun has no other documents to try its function on.
const sampleFile = "sample"

// A sampledGroup is sealed under its own key.
type sampledGroup struct {
	Group  uint32 `json:"group"`
	Record []byte `json:"record"`
}

// A sampler takes groups of the first pack as they are sealed. The upload's secret order makes those a random choice.
type sampler struct {
	job    *Job
	sealed []sampledGroup
	opened function.Sample
	isFull bool
}

func (s *sampler) add(group uint32, record []byte) error {
	if s.isFull {
		return nil
	}
	one := sampledGroup{group, bytes.Clone(record)}
	docs, err := s.job.Tester().openSampled(one)
	s.isFull = !s.opened.Add(docs)
	if len(s.opened) > len(s.sealed) {
		s.sealed = append(s.sealed, one)
	}
	return err
}

// SampleEarly seals the first pack ahead of the upload, since a module is tried on its sample before the job opens.
func (k *Packing) SampleEarly(ctx context.Context) error {
	if k.source == nil || len(k.Packs) == 0 || k.job.record.Terms.Function.IsBuiltIn() {
		return nil
	}
	earlier, _ := k.job.Contents().LoadPart(0) // A damaged part is written again.
	_, _, err := k.seal(ctx, nil, k.layouts()[0], earlier)
	return err
}

func (j Tester) openSampled(one sampledGroup) ([][]byte, error) {
	plaintext, _, err := j.Keys().Group(one.Group).Open(nil, one.Record)
	if err != nil {
		return nil, damagedFile(j.Path(sampleFile))
	}
	return function.DecodeGroup(nil, plaintext)
}

// sample is empty if the folder has no sound one.
func (j Tester) sample() (sample function.Sample, _ error) {
	var sealed []sampledGroup
	if err := j.LoadValue(&sealed, sampleFile); err != nil && api.CodeOf(err) != api.Damaged {
		return nil, err
	}
	for _, one := range sealed {
		docs, err := j.openSampled(one)
		if err != nil {
			return nil, err
		}
		sample = append(sample, docs)
	}
	return sample, nil
}

// Try gives a module its trial on the sample of an upload, and then on any other groups that are at hand.
func (j Tester) Try(ctx context.Context, program function.Program, atHand function.Sample, tried func(documents int)) (function.Trial, error) {
	sample, err := j.sample()
	if err != nil {
		return function.Trial{}, err
	}
	return TryOn(ctx, program, append(sample, atHand...), tried)
}

// TryRoom is [function.TryRoom] on the sample of an upload.
func (j Tester) TryRoom(ctx context.Context, program function.Program) (fits, shown bool, _ error) {
	sample, err := j.sample()
	fits, shown = function.TryRoom(ctx, program, sample)
	return fits, shown, errors.Join(err, ctx.Err())
}

// TryOn refuses a module whose compiled code differs from an interpreter on a sample. tried, if set, is told on how many documents they agreed.
func TryOn(ctx context.Context, program function.Program, sample function.Sample, tried func(documents int)) (function.Trial, error) {
	trial, err := function.Try(ctx, program, sample)
	if errors.Is(err, function.ErrEnginesDiffer) || errors.Is(err, function.ErrBadOutput) {
		return trial, api.Errorf(api.Invalid, "%v", err)
	} else if err == nil && tried != nil {
		tried(trial.Documents)
	}
	return trial, err
}

// MostDocuments is how many documents a group may have, for its result to have room for the records that the function declares.
func (o Options) MostDocuments() (int, error) {
	_, program, err := o.load()
	return function.MostDocuments(program), err
}
